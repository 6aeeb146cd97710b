package io.seatlog.simulator;

import io.seatlog.command.Batch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import io.seatlog.command.StateMachine;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptedNop;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.ValidateOk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** Plants a bug by rewriting messages or breaking the driver's rules, so that production code needs no test hook. */
final class BugInjector {
    private final PlantedBug bug;
    private final ConsensusChecker consensus;
    private final History history;
    private final long[] syncedPositions;
    private final Map<UUID, byte[]> firstResults = new HashMap<>();

    /** Per replica and coordinator, the last promised ballot and the one before it. */
    private final long[][] promisedBallots;

    private final long[][] previousBallots;

    BugInjector(PlantedBug bug, int replicaCount, ConsensusChecker consensus, History history) {
        this.bug = bug;
        this.consensus = consensus;
        this.history = history;
        syncedPositions = new long[replicaCount];
        promisedBallots = new long[replicaCount][replicaCount];
        previousBallots = new long[replicaCount][replicaCount];
    }

    /** Whether the log skips the sync of {@code records}. */
    boolean skipsSync(int replica, List<Envelope> records) {
        return bug == PlantedBug.UNSYNCED_FAST_COMMIT
                && records.stream()
                        .flatMap(record -> record.messages().stream())
                        .allMatch(message ->
                                message instanceof Commit commit && commit.id().coordinator() == replica);
    }

    void onRecordSynced(int replica, Envelope record) {
        syncedPositions[replica] = record.position();
        for (Message message : record.messages()) {
            if (message instanceof Promise(int coordinator, long ballot, long _)
                    && ballot > promisedBallots[replica][coordinator]) {
                previousBallots[replica][coordinator] = promisedBallots[replica][coordinator];
                promisedBallots[replica][coordinator] = ballot;
            }
        }
    }

    void onExecutorInput(int replica, ExecutorInput input) {
        if (bug == PlantedBug.ACKNOWLEDGMENT_AT_COMMIT
                && input instanceof ExecutorInput.Committed committed
                && committed.id().coordinator() == replica) {
            Batch batch = consensus.getProposal(committed.id()).batch();
            for (int index = 0; index < batch.commandCount(); index++) {
                history.markAcknowledged(history.findRequest(batch, index));
            }
        }
    }

    Results rewriteResults(Batch commands, Results results) {
        if (bug != PlantedBug.JOIN_BY_ID_ALONE) {
            return results;
        }
        var rewritten = new ResultsBuilder();
        var reader = new ByteReader();
        for (int entry = 0; entry < results.getCount(); entry++) {
            UUID id = history.findRequest(commands, results.getCommandIndex(entry)).id;
            Outcome outcome = results.getOutcome(entry);
            byte[] result = results.readResult(entry, reader).readBytes(reader.getRemaining());
            if (outcome == Outcome.EXECUTED) {
                firstResults.put(id, result);
            } else if (outcome == Outcome.REQUEST_ID_CONFLICT && firstResults.containsKey(id)) {
                outcome = Outcome.DUPLICATE;
                result = firstResults.get(id);
            }
            rewritten.addEntry(results.getCommandIndex(entry), outcome).writeBytes(result, 0, result.length);
        }
        return rewritten.buildResults();
    }

    StateMachine wrapStateMachine(StateMachine stateMachine) {
        return MistimedStateMachine.plantBug(bug, stateMachine);
    }

    RecordLog rewriteRecords(RecordLog records) {
        return bug == PlantedBug.LOST_DELTA && records.deltas().size() > 1
                ? new RecordLog(
                        records.partitionCount(),
                        records.images(),
                        records.deltas().subList(0, records.deltas().size() - 1))
                : records;
    }

    Snapshot rewriteSnapshot(Snapshot snapshot) {
        return bug == PlantedBug.LOST_PARTIAL_SUMS
                ? new Snapshot(
                        snapshot.watermark(),
                        snapshot.executedCommands(),
                        snapshot.resultSums(),
                        new TreeMap<>(),
                        snapshot.applierParts())
                : snapshot;
    }

    Envelope rewriteEnvelope(int sender, Envelope envelope) {
        if (bug == PlantedBug.NONE) {
            return envelope;
        }
        // The position of an unsynced record would expose its loss as a rollback, which masks the bug.
        long position = bug == PlantedBug.UNSYNCED_FAST_COMMIT
                ? Math.min(envelope.position(), syncedPositions[sender])
                : envelope.position();
        List<Message> messages = envelope.messages().stream()
                .map(message -> rewriteMessage(sender, message))
                .toList();
        return new Envelope(envelope.incarnation(), position, messages);
    }

    private Message rewriteMessage(int sender, Message message) {
        return switch (message) {
            case ValidateOk ok
            when bug == PlantedBug.SKIPPED_VALIDATION -> new ValidateOk(ok.id(), ok.ballot(), false, List.of(), false);
            case RecoverOk ok
            when bug == PlantedBug.ONE_BALLOT_FIELD ->
                raiseAcceptedBallots(ok, previousBallots[sender][ok.coordinator()]);
            case Heartbeat heartbeat when bug == PlantedBug.BROKEN_LEASE -> extendLease(heartbeat);
            default -> message;
        };
    }

    private static Heartbeat extendLease(Heartbeat heartbeat) {
        Announcement announcement = heartbeat.announcement();
        return new Heartbeat(
                heartbeat.clock(),
                announcement == null
                        ? null
                        : new Announcement(announcement.unused(), announcement.leaseFrom(), heartbeat.requestedLimit()),
                heartbeat.hasQuorum(),
                heartbeat.stuckMask(),
                heartbeat.load(),
                heartbeat.table(),
                heartbeat.backlog(),
                heartbeat.truncatedThrough(),
                heartbeat.knownThrough(),
                heartbeat.decidedThrough(),
                heartbeat.requestedLimit(),
                heartbeat.storedLimit(),
                heartbeat.incarnations(),
                heartbeat.diskState(),
                heartbeat.isWarm());
    }

    private static RecoverOk raiseAcceptedBallots(RecoverOk ok, long promisedBallot) {
        List<InstanceReport> reports = ok.instances().stream()
                .map(report -> new InstanceReport(
                        report.id(),
                        report.proposal(),
                        report.hasMatchingVote(),
                        Math.max(report.acceptedBallot(), promisedBallot),
                        report.acceptedDeps(),
                        report.committedDeps()))
                .toList();
        List<AcceptedNop> nops = ok.acceptedNops().stream()
                .map(nop -> new AcceptedNop(nop.interval(), Math.max(nop.ballot(), promisedBallot)))
                .toList();
        return new RecoverOk(
                ok.coordinator(),
                ok.ballot(),
                ok.through(),
                reports,
                ok.committedNops(),
                nops,
                ok.incarnations(),
                ok.diskState());
    }
}
