package io.seatlog.simulator;

import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.simulator.Violation.Property;

/** Checks that the heartbeats of one process report the truncation of its instance store, on which {@link StoreCredit} relies. */
final class TruncationReportChecker {
    private final int replica;
    private final ReplicaCore core;

    TruncationReportChecker(int replica, ReplicaCore core) {
        this.replica = replica;
        this.core = core;
    }

    /** Must run in the step that created {@code heartbeat}. */
    void checkHeartbeat(Heartbeat heartbeat) {
        if (heartbeat.truncatedThrough() != core.getTruncatedThrough()) {
            throw new Violation(
                    Property.BOUNDED_STATE,
                    "R%d reports truncatedThrough %d; expected %d, that of its instance store",
                    replica,
                    heartbeat.truncatedThrough(),
                    core.getTruncatedThrough());
        }
    }
}
