package io.seatlog.simulator;

import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.store.InstanceStore;
import io.seatlog.simulator.Violation.Property;
import java.lang.reflect.Field;

/** Checks that the heartbeats of one process report the truncation of its instance store, on which {@link StoreCredit} relies. */
final class TruncationReportChecker {
    private final int replica;
    private final InstanceStore store;

    TruncationReportChecker(int replica, ReplicaCore core) {
        this.replica = replica;
        // The heartbeat under test is the only public view of the truncation.
        try {
            Field field = ReplicaCore.class.getDeclaredField("store");
            field.setAccessible(true);
            store = (InstanceStore) field.get(core);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot read the field ReplicaCore.store", exception);
        }
    }

    /** Must run in the step that created {@code heartbeat}. */
    void checkHeartbeat(Heartbeat heartbeat) {
        if (heartbeat.truncatedThrough() != store.getTruncatedThrough()) {
            throw new Violation(
                    Property.BOUNDED_STATE,
                    "R%d reports truncatedThrough %d; expected %d, that of its instance store",
                    replica,
                    heartbeat.truncatedThrough(),
                    store.getTruncatedThrough());
        }
    }
}
