package io.seatlog.simulator;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts how often simulations reached each recovery branch, fault and protocol event. */
final class Coverage {
    enum Event {
        /** A proposal that is its own Accept. */
        LEASED_PROPOSAL,
        /** A replica began to send to a peer through others. */
        RELAYED_ROUTE,
        /** Progress was required of replicas that reach each other only through others. */
        PARTIAL_PARTITION,
        TRUSTED_DISK,
        /** Too few replicas could vote at the end of the faults, and no operator helped. */
        UNAIDED_RESTART,
        /** Two histories fitted the disks, and the cluster waited for the operator. */
        AMBIGUOUS_HISTORY,
        /** A sample in which a replica's instance store had reached its limit. */
        FULL_STORE,
        /** A start whose executor reads instances from the log, since they exceeded the instance store. */
        LONG_LOG,
        /** A saved checkpoint that continues an earlier one with a delta. */
        INCREMENTAL_CHECKPOINT,
        /** A saved checkpoint whose request IDs are in the log. */
        RESULT_LOG,
        /** A download that combines records from this replica or an earlier source with those of its source. */
        MIXED_CHECKPOINT
    }

    private static final List<Metric> METRICS = List.of(
            Metric.FAST_PATH_COMMANDS_TOTAL,
            Metric.SLOW_PATH_COMMANDS_TOTAL,
            Metric.JOINED_COMMANDS_TOTAL,
            Metric.RECOVERED_INSTANCES_TOTAL,
            Metric.SNAPSHOTS_SAVED_TOTAL,
            Metric.SNAPSHOTS_INSTALLED_TOTAL,
            Metric.DISCARDED_BACKLOGS_TOTAL);

    private final Map<Enum<?>, Long> counts = new LinkedHashMap<>();

    Coverage() {
        Stream.<List<? extends Enum<?>>>of(
                        List.of(RecoveryBranch.values()),
                        List.of(FaultKind.values()),
                        List.of(Outcome.values()),
                        METRICS,
                        List.of(Event.values()))
                .flatMap(List::stream)
                .forEach(event -> counts.put(event, 0L));
    }

    Map<Enum<?>, Long> getCounts() {
        return counts;
    }

    void addCount(Enum<?> event, long count) {
        counts.merge(event, count, Long::sum);
    }

    void countLeasedProposals(int replica, List<Message> records) {
        for (int index = 1; index < records.size(); index++) {
            if (records.get(index - 1) instanceof Payload(Proposal proposal)
                    && proposal.id().coordinator() == replica
                    && records.get(index).equals(new AcceptOk(proposal.id(), 0, proposal.initialDeps()))) {
                addCount(Event.LEASED_PROPOSAL, 1);
            }
        }
    }

    void addCounts(ReplicaCore core) {
        core.getRecoveryBranchCounts().forEach(this::addCount);
        Map<Metric, Long> metrics = core.getStatus().metrics();
        METRICS.forEach(metric -> addCount(metric, metrics.getOrDefault(metric, 0L)));
    }
}
