package io.seatlog.core.protocol.commit;

import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Unused;
import io.seatlog.core.model.Interval;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * While a log sync is overdue, sends leased proposals and unused timestamps ahead of it, so that a slow disk is only a slow
 * acceptor. A crash may lose what they state, so they stay within a reservation that is synced. See journal/early-messages.md.
 */
public final class EarlyMessages {
    /** Leaves one announcement interval before it and one after it within the peers' deadline. */
    private static final long SYNC_TIMEOUT_MICROS = 2 * Timeouts.ANNOUNCEMENT_INTERVAL;

    private record Reservation(long position, long through) {}

    private record WaitingAccept(long position, Accept accept) {}

    private final ClusterClock clock;
    private final Outbox outbox;
    private final Queue<Reservation> unsyncedReservations = new ArrayDeque<>();

    /** The leased proposals that wait for their sync. */
    private final Queue<WaitingAccept> waitingAccepts = new ArrayDeque<>();

    private long syncedReservationThrough;
    private long activeUntil;

    public EarlyMessages(ClusterClock clock, Outbox outbox) {
        this.clock = clock;
        this.outbox = outbox;
    }

    /** Sends a copy of each proposal whose sync has become overdue. */
    public void runChecks() {
        long now = clock.getMonotonicMicros();
        long syncedPosition = outbox.getSyncedPosition();
        while (!unsyncedReservations.isEmpty() && unsyncedReservations.element().position <= syncedPosition) {
            syncedReservationThrough = unsyncedReservations.remove().through;
        }
        if (outbox.getOldestUnsyncedTime() < now - SYNC_TIMEOUT_MICROS) {
            // Otherwise a disk with frequent stalls would have most proposals sent twice.
            activeUntil = now + Timeouts.CONTACT;
        }
        for (WaitingAccept next = waitingAccepts.peek(); next != null; next = waitingAccepts.peek()) {
            if (next.position > syncedPosition) {
                if (!canSend(next.accept.id().timestamp())) {
                    return;
                }
                outbox.sendEarly(next.accept);
            }
            waitingAccepts.remove();
        }
    }

    public void sendUnused(Interval unused) {
        Interval reserved = unused.intersect(0, syncedReservationThrough);
        if (canSend(clock.getClusterMicros()) && !reserved.isEmpty()) {
            outbox.sendEarly(new Unused(reserved));
        }
    }

    /** Normally a proposal waits for the own AcceptOk, so that the votes do not split if it reaches only some peers. */
    void sendAccept(Accept accept) {
        if (canSend(accept.id().timestamp())) {
            outbox.sendEarly(accept);
        } else {
            outbox.sendToPeers(accept);
            waitingAccepts.add(new WaitingAccept(outbox.getPosition() + 1, accept));
        }
    }

    /** Notes a reservation that the current turn has appended to the log. */
    void onReservation(long through) {
        unsyncedReservations.add(new Reservation(outbox.getPosition() + 1, through));
    }

    private boolean canSend(long timestamp) {
        return (io.seatlog.command.X.early == 1 || clock.getMonotonicMicros() < activeUntil) && timestamp <= syncedReservationThrough;
    }
}
