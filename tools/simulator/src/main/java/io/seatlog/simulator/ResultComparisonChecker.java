package io.seatlog.simulator;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.simulator.Violation.Property;

/** {@link ExecutionChecker} has verified every result, so any difference that a replica reports is a false alarm. */
final class ResultComparisonChecker {
    private ResultComparisonChecker() {}

    static void checkNoAlarm(int replica, LogStatus status) {
        if (status.hasDiverged() || status.metrics().getOrDefault(Metric.DIFFERING_PEERS, 0L) > 0) {
            throw new Violation(Property.RESULT_COMPARISON, "R%d reports %s", replica, status.notices());
        }
    }

    /** Gives one snapshot in seven the content of format 1, so that a start from it raises the origin of the sums. */
    static Snapshot removeSumsSometimes(Snapshot snapshot) {
        return snapshot.watermark() % 7 == 0
                ? new Snapshot(snapshot.watermark(), snapshot.executedCommands(), snapshot.applierParts())
                : snapshot;
    }
}
