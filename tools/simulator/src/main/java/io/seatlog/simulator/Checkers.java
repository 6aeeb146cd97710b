package io.seatlog.simulator;

import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import java.util.ArrayList;
import java.util.List;

/** Shows the checkers everything that a replica makes durable or reveals. */
final class Checkers {
    final Coverage coverage = new Coverage();
    final ReserveRequests reserveRequests = new ReserveRequests();
    final ContactTimeout contactTimeout;
    final History history;
    final ConsensusChecker consensus;
    final ExecutionChecker executions;
    final ClusterTimeChecker times;
    final DiskLosses diskLosses;
    final SimulatedFeeds feeds;
    final BugInjector bugInjector;
    private final List<RejoinChecker> rejoinCheckers = new ArrayList<>();
    private final Context context;

    Checkers(Context context, PlantedBug bug) {
        this.context = context;
        times = new ClusterTimeChecker(context);
        contactTimeout = new ContactTimeout(context.scheduler());
        history = new History(context);
        consensus = new ConsensusChecker(context.scenario().thresholds());
        executions = new ExecutionChecker(context, history, bug);
        feeds = new SimulatedFeeds(context, coverage);
        diskLosses = new DiskLosses(context);
        bugInjector = new BugInjector(bug, context.scenario().getReplicaCount(), consensus, history);
        for (int index = 0; index < context.scenario().getReplicaCount(); index++) {
            rejoinCheckers.add(new RejoinChecker(index));
        }
    }

    void onStarted(int replica) {
        rejoinCheckers.get(replica).onStarted();
        times.onStarted(replica);
    }

    void onRecordSynced(int replica, Envelope record) {
        context.trace().printMessages(() -> "R" + replica + " syncs #" + record.position(), record.messages());
        record.messages().forEach(message -> consensus.checkMessage(replica, message));
        rejoinCheckers.get(replica).checkRecord(record);
        coverage.countLeasedProposals(replica, record.messages());
        diskLosses.onRecordSynced(replica, record);
        bugInjector.onRecordSynced(replica, record);
    }

    void onExecutorInput(int replica, ExecutorInput input) {
        consensus.checkExecutorInput(replica, input);
        bugInjector.onExecutorInput(replica, input);
    }

    void onEnvelopeSent(int sender, Envelope envelope) {
        envelope.messages().forEach(message -> consensus.checkMessage(sender, message));
        rejoinCheckers.get(sender).checkSentEnvelope(envelope);
        diskLosses.onEnvelopeSent(sender, envelope);
    }
}
