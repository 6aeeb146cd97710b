package io.seatlog.transport;

import com.google.common.primitives.Bytes;
import io.seatlog.transport.TunnelSegment.Kind;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** One end of a reliable byte stream over {@link TunnelSegment}s, for a handshake and keepalives. Not thread-safe. */
final class Tunnel {
    static final long TICK_MILLIS = 250;
    private static final int MAX_SILENT_TICKS = 12;
    private static final int MAX_UNACKNOWLEDGED_BYTES = 64 << 10;

    private final long tunnelId;
    private final Consumer<TunnelSegment> output;
    private Kind kind;
    private byte[] unacknowledged = {};
    private long acknowledgedCount;
    private long receivedCount;
    private int silentTicks;

    /** @param kind OPEN at the connecting end, and REPLY at the other */
    Tunnel(long tunnelId, Kind kind, Consumer<TunnelSegment> output) {
        this.tunnelId = tunnelId;
        this.kind = kind;
        this.output = output;
    }

    boolean isOpening() {
        return kind == Kind.OPEN;
    }

    boolean isAccepted() {
        return kind == Kind.REPLY;
    }

    void writeBytes(byte[] bytes) {
        unacknowledged = Bytes.concat(unacknowledged, bytes);
        sendBytesFrom(unacknowledged.length - bytes.length);
    }

    /** Returns the bytes of {@code segment} that continue the stream. Those behind a gap are sent again. */
    byte[] receiveSegment(TunnelSegment segment) {
        silentTicks = 0;
        kind = isOpening() ? Kind.REQUEST : kind;
        long newCount = segment.receivedCount() - acknowledgedCount;
        if (newCount > 0 && newCount <= unacknowledged.length) {
            acknowledgedCount += newCount;
            unacknowledged = Arrays.copyOfRange(unacknowledged, (int) newCount, unacknowledged.length);
        }
        byte[] payload = segment.payload();
        int start = segment.offset() > receivedCount
                ? payload.length
                : (int) Math.min(receivedCount - segment.offset(), payload.length);
        receivedCount += payload.length - start;
        if (payload.length > 0 || segment.kind() == Kind.OPEN) {
            sendSegment(0, 0);
        }
        return Arrays.copyOfRange(payload, start, payload.length);
    }

    /** Returns false once the other end has failed. */
    boolean runTick() {
        if (isOpening()) {
            sendSegment(0, 0);
        }
        sendBytesFrom(0);
        return ++silentTicks <= MAX_SILENT_TICKS && unacknowledged.length <= MAX_UNACKNOWLEDGED_BYTES;
    }

    private void sendBytesFrom(int startIndex) {
        for (int start = startIndex; start < unacknowledged.length; start += TunnelSegment.MAX_PAYLOAD_BYTES) {
            sendSegment(start, Math.min(start + TunnelSegment.MAX_PAYLOAD_BYTES, unacknowledged.length));
        }
    }

    private void sendSegment(int start, int end) {
        output.accept(new TunnelSegment(
                ThreadLocalRandom.current().nextLong(),
                tunnelId,
                kind,
                acknowledgedCount + start,
                receivedCount,
                Arrays.copyOfRange(unacknowledged, start, end)));
    }
}
