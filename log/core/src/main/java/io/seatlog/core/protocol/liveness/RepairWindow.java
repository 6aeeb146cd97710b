package io.seatlog.core.protocol.liveness;

import io.seatlog.core.model.Proposal;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Limits the retransmissions, recovery messages and answers to pulls that are in transit to one peer, since heartbeats
 * queue behind them. Bytes leave the window once the peer echoes a later heartbeat, so the link itself sets the rate.
 */
public final class RepairWindow {
    /** About the size of a message on one instance, without its batch. */
    public static final int INSTANCE_HEADER_BYTES = 64;

    /** A storm of 100,000 small instances fits the initial window, and a smaller window still limits it. */
    private static final int HEADER_DIVISOR = 32;

    private static final long INITIAL_BYTES = 256 << 10;
    private static final long MIN_BYTES = 4 << 10;
    private static final long MAX_BYTES = 4 << 20;

    /** The window shrinks if it delays a heartbeat by more than this, and grows below half of it. */
    private static final long MAX_QUEUEING_MICROS = 100_000;

    /** After this time without a measurement, the size says nothing about the link. */
    private static final long RESET_MICROS = 10_000_000;

    private static final int MAX_ENTRY_COUNT = 256;

    /** @param inTransitBytes the content of the window, this entry included */
    private record Entry(long sentAt, long byteCount, long inTransitBytes) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long limitBytes = INITIAL_BYTES;
    private long inTransitBytes;
    private long resizedAt;

    /** Since when the window has not been empty. */
    private long usedSince;

    /** The round trip of the last heartbeat that waited behind nothing in the window. */
    private long baseRoundTripMicros;

    /** Returns the share of the window that messages with these sizes take. */
    public static long computeCost(long batchBytes, long headerBytes) {
        return batchBytes + Math.ceilDiv(headerBytes, HEADER_DIVISOR);
    }

    /** While this is positive, a message of any size may be sent. */
    public long getAvailableBytes() {
        return Math.max(0, limitBytes - inTransitBytes);
    }

    /** Returns the limit of an answer that cannot wait for the window. */
    public long getAnswerLimit() {
        return Math.max(getAvailableBytes(), limitBytes / 8);
    }

    /** Adds a request about one instance, which carries {@code payload} unless that is null. */
    public void addRequest(@Nullable Proposal payload, long now) {
        addBytes(computeCost(payload == null ? 0 : payload.batch().getByteCount(), INSTANCE_HEADER_BYTES), now);
    }

    public void addBytes(long byteCount, long now) {
        usedSince = entries.isEmpty() ? now : usedSince;
        inTransitBytes += byteCount;
        boolean isMerged = !entries.isEmpty() && (entries.getLast().sentAt == now || entries.size() == MAX_ENTRY_COUNT);
        entries.add(new Entry(now, byteCount + (isMerged ? entries.removeLast().byteCount : 0), inTransitBytes));
    }

    /**
     * Takes the echo of the heartbeat sent at {@code echoSentAt}.
     *
     * @param jitterMicros by how much slow syncs vary the round trip
     */
    void onEcho(long echoSentAt, long roundTripMicros, long jitterMicros, long now) {
        if (entries.isEmpty() || echoSentAt < usedSince) {
            baseRoundTripMicros = roundTripMicros;
        }
        long queueingMicros = roundTripMicros - baseRoundTripMicros - jitterMicros;
        boolean wasUsed = false;
        while (!entries.isEmpty() && entries.element().sentAt <= echoSentAt) {
            Entry entry = entries.remove();
            inTransitBytes -= entry.byteCount;
            wasUsed |= entry.sentAt >= resizedAt && entry.inTransitBytes >= limitBytes / 2;
        }
        if (wasUsed) {
            double factor = queueingMicros < MAX_QUEUEING_MICROS / 2
                    ? 2
                    : Math.clamp((double) MAX_QUEUEING_MICROS / queueingMicros, 0.125, 1);
            limitBytes = Math.clamp(Math.round(factor * limitBytes), MIN_BYTES, MAX_BYTES);
            resizedAt = now;
        } else if (now - resizedAt > RESET_MICROS && inTransitBytes == 0) {
            limitBytes = INITIAL_BYTES;
        }
    }
}
