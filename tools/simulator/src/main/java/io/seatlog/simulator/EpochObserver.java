package io.seatlog.simulator;

import io.seatlog.command.EpochSupport;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Membership;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.storage.SimulatedDisk;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Shows the checkers everything that a replica of any epoch makes durable or reveals, and reports the steps of a seal. */
final class EpochObserver {
    /** What the simulation counts. The first four are the steps of a seal, at which it prefers to inject faults. */
    enum Event {
        SEAL_PROPOSED,
        SEAL_REACHED,
        START_APPENDED,
        START_SYNCED,
        FOUNDED,
        LEARNER_FOUNDED,
        STARTED_WITHOUT_FOUNDING,
        STARTED_WITHOUT_STATE,
        STARTED_BEFORE_EXECUTION,
        CHANGE_COMMITTED,
        CHANGE_REFUSED,
        CHANGE_LOST_RACE,
        CHANGE_UNKNOWN,
        OLD_BINARY_STOPPED,
        REMOVED_MEMBER_RETURNED
    }

    private record Report(long epochNumber, SimulatedDisk disk) {}

    final Coverage coverage = new Coverage();
    final History history;
    final ExecutionChecker executions;
    final EpochChecker epochs;
    final EpochBugInjector bugs;

    /** The hosts that may have lost records, and have not voted in the latest epoch since. */
    int lostMask;

    /** By host, the latest epoch whose start its present disk has recorded. */
    final long[] loggedEpochNumbers = new long[EpochCluster.MAX_HOST_COUNT];

    private final Context context;
    /** By host, the disk on which it has last logged that it is a voter, and has never rejoined its epoch. */
    private final Map<Integer, SimulatedDisk> founderDisks = new HashMap<>();
    /** By host, the last report of a final state. */
    private final Map<Integer, Report> reports = new HashMap<>();

    private BiConsumer<Integer, Event> stepListener = (_, _) -> {};
    private int reachedMask;

    EpochObserver(Context context, EpochBug bug) {
        this.context = context;
        history = new History(context);
        executions = new ExecutionChecker(context, history, PlantedBug.NONE);
        epochs = new EpochChecker(Membership.createFirst(0, context.scenario().thresholds(), EpochSupport.DEFAULT)
                .epoch());
        bugs = new EpochBugInjector(bug, epochs);
    }

    /** @param listener receives the ID of the member that has taken a step, and that step */
    void setStepListener(BiConsumer<Integer, Event> listener) {
        stepListener = listener;
    }

    void onRecordAppended(Machine host, Envelope record) {
        if (record.messages().getFirst() instanceof Message.EpochStarted) {
            reportStep(host, Event.START_APPENDED);
        }
    }

    void onRecordSynced(Machine host, Envelope record) {
        context.trace().printMessages(() -> "R" + host.index + " syncs #" + record.position(), record.messages());
        epochs.onRecordSynced(host.index, record);
        host.onRecordSynced(record);
        for (Message message : record.messages()) {
            if (message instanceof Message.Payload(Proposal proposal) && proposal.seal() != null) {
                reportStep(host, Event.SEAL_PROPOSED);
            } else if (message instanceof Message.Removed(Seal seal)) {
                loggedEpochNumbers[host.index] = seal.successor().number();
            }
        }
        if (record.messages().getFirst() instanceof Message.EpochStarted started) {
            boolean isFounder = record.messages().get(1) instanceof Message.MembershipState state
                    && state.diskState() == DiskState.CURRENT;
            coverage.addCount(isFounder ? Event.FOUNDED : Event.STARTED_WITHOUT_FOUNDING, 1);
            coverage.addCount(
                    Event.LEARNER_FOUNDED,
                    isFounder && started.seal().learnerNonces().containsKey(host.index) ? 1 : 0);
            loggedEpochNumbers[host.index] = record.epoch().number();
            checkStateIsKept(host, started);
            if (!isFounder && host.disk.equals(founderDisks.get(host.index))) {
                throw new Violation(
                        Violation.Property.FOUNDING,
                        "R%d must rejoin epoch %d, although its disk is current",
                        host.index,
                        record.epoch().number());
            }
            coverage.addCount(Event.STARTED_WITHOUT_STATE, started.hasState() ? 0 : 1);
            coverage.addCount(
                    Event.STARTED_BEFORE_EXECUTION, started.hasState() && (reachedMask >> host.index & 1) == 0 ? 1 : 0);
            reachedMask &= ~(1 << host.index);
            reportStep(host, Event.START_SYNCED);
        }
        recordFounder(host, record);
    }

    private void recordFounder(Machine host, Envelope record) {
        for (Message message : record.messages()) {
            if (message instanceof Message.MembershipState state) {
                boolean isFounder = state.diskState() == DiskState.CURRENT
                        && state.rejoinThrough() == 0
                        && epochs.listEpochs()
                                .get((int) record.epoch().number() - 1)
                                .hasMember(host.index);
                founderDisks.compute(host.index, (_, _) -> isFounder ? host.disk : null);
            }
        }
    }

    void onEnvelopeSent(Machine host, Envelope envelope) {
        epochs.onEnvelopeSent(host.index, envelope);
        if (envelope.epoch().number() == epochs.getLatestEpoch().number() && EpochChecker.isSentByVoter(envelope)) {
            lostMask &= ~(1 << host.index);
        }
        if (envelope.messages().stream().anyMatch(Message.SealReached.class::isInstance)) {
            reports.put(host.index, new Report(envelope.epoch().number(), host.disk));
            if ((reachedMask >> host.index & 1) == 0) {
                reachedMask |= 1 << host.index;
                reportStep(host, Event.SEAL_REACHED);
            }
        }
    }

    /** The retirement of an epoch counts each report as a copy of its final state. */
    private void checkStateIsKept(Machine host, Message.EpochStarted started) {
        long previousNumber = started.seal().successor().number() - 1;
        if (!started.hasState() && new Report(previousNumber, host.disk).equals(reports.get(host.index))) {
            throw new Violation(
                    Violation.Property.FOUNDING,
                    "R%d discards the final state of epoch %d, which it has reported",
                    host.index,
                    previousNumber);
        }
    }

    private void reportStep(Machine host, Event step) {
        coverage.addCount(step, 1);
        stepListener.accept(host.index, step);
    }
}
