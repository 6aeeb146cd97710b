package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns datagrams back into the byte stream. It has no socket and no clock. */
final class StreamReceiver {
    private static final long ACKNOWLEDGMENT_INTERVAL_NANOS = 20_000_000;
    private static final long LOSS_SAMPLE_NANOS = 100_000_000;
    private static final int MIN_HEAVY_LOSS_BYTES = 32 * Datagram.MAX_BYTES;
    private static final int RING_SYMBOLS = Datagram.WINDOW_SYMBOLS + Datagram.MAX_COVERED_COUNT;
    private static final byte[] NO_SYMBOL = {};

    /** The window from {@code nextSequence}, and the delivered symbols before it that a repair may still cover. */
    private final byte[] @Nullable [] ring = new byte[RING_SYMBOLS][];

    private final RepairDecoder decoder = new RepairDecoder();
    private long nextSequence;
    private long endSequence;
    private long receivedBytes;
    private long newestSendNanos;
    private long newestSentBytes;
    private long acknowledgedNanos;
    private long leastDelayNanos = Long.MAX_VALUE;
    private long sampleStartNanos;
    private long sampleStartSentBytes;
    private long sampleStartReceivedBytes;

    /**
     * More is lost than repair symbols can replace, so they are ignored. Decoding costs most at such a loss, which would
     * keep a socket overflowing once it has overflowed.
     */
    private boolean hasHeavyLoss;

    StreamReceiver(long nowNanos) {
        sampleStartNanos = nowNanos;
        acknowledgedNanos = nowNanos - ACKNOWLEDGMENT_INTERVAL_NANOS;
    }

    /** Appends the stream bytes that are now in order to {@code output}, and returns a reply if one is due. */
    @Nullable
    Acknowledgment receiveDatagram(Datagram datagram, long nowNanos, ByteBuf output) throws ProtocolException {
        long sequence = datagram.sequence();
        long maxSequence = nextSequence + Datagram.WINDOW_SYMBOLS - Math.max(1, datagram.coveredCount());
        if (sequence < 0 || sequence > maxSequence) {
            throw new ProtocolException("datagram sequence is " + sequence + ", expected 0 to " + maxSequence);
        }
        receivedBytes += datagram.getWireBytes();
        // Reporting a reordered datagram instead of the newest would look like loss to the sender.
        if (datagram.sentBytes() > newestSentBytes) {
            newestSentBytes = datagram.sentBytes();
            newestSendNanos = datagram.sendNanos();
        }
        leastDelayNanos = Math.min(leastDelayNanos, nowNanos - datagram.sendNanos());
        updateLossSample(nowNanos);
        if (datagram.coveredCount() > 0) {
            receiveRepair(datagram);
        } else if (datagram.symbol().length > 0 && sequence >= nextSequence && getSymbol(sequence) == null) {
            storeSymbol(sequence, datagram.symbol());
            if (decoder.hasUnknown(sequence)) {
                decoder.addEquation(Map.of(sequence, 1), datagram.symbol()).forEach(this::storeSymbol);
            }
        }
        writeStreamBytes(output);
        if (nowNanos - acknowledgedNanos < ACKNOWLEDGMENT_INTERVAL_NANOS) {
            return null;
        }
        acknowledgedNanos = nowNanos;
        BitSet received = new BitSet();
        for (int offset = 0; offset < Math.min(endSequence - nextSequence, Datagram.REPORTED_SYMBOLS); offset++) {
            received.set(offset, getSymbol(nextSequence + offset) != null);
        }
        Acknowledgment reply = new Acknowledgment(
                newestSendNanos, newestSentBytes, nowNanos, leastDelayNanos, receivedBytes, nextSequence, received);
        leastDelayNanos = Long.MAX_VALUE;
        return reply;
    }

    private void updateLossSample(long nowNanos) {
        if (nowNanos - sampleStartNanos < LOSS_SAMPLE_NANOS) {
            return;
        }
        long sentBytes = newestSentBytes - sampleStartSentBytes;
        long lostBytes = sentBytes - (receivedBytes - sampleStartReceivedBytes);
        hasHeavyLoss = lostBytes > Math.max(sentBytes / 4, MIN_HEAVY_LOSS_BYTES);
        sampleStartNanos = nowNanos;
        sampleStartSentBytes = newestSentBytes;
        sampleStartReceivedBytes = receivedBytes;
    }

    private void receiveRepair(Datagram repair) {
        int count = repair.coveredCount();
        if (hasHeavyLoss || repair.sequence() + count <= nextSequence) {
            return;
        }
        int[] coefficients = GaloisField.getCoefficients(repair.sentBytes(), count + 1);
        byte[][] symbols = new byte[count + 1][];
        Map<Long, Integer> unknowns = new HashMap<>();
        for (int index = 0; index < count; index++) {
            byte[] symbol = getSymbol(repair.sequence() + index);
            symbols[index] = symbol == null ? NO_SYMBOL : symbol;
            if (symbol == null) {
                unknowns.put(repair.sequence() + index, coefficients[index]);
            }
        }
        if (!unknowns.isEmpty()) {
            // Subtracting the known symbols from the repair symbol leaves the sum of the unknown ones.
            coefficients[count] = 1;
            symbols[count] = repair.symbol();
            decoder.addEquation(unknowns, GaloisField.combineSymbols(coefficients, symbols))
                    .forEach(this::storeSymbol);
        }
    }

    private void writeStreamBytes(ByteBuf output) throws ProtocolException {
        for (byte[] symbol = getSymbol(nextSequence); symbol != null; symbol = getSymbol(nextSequence)) {
            int length = symbol.length < Short.BYTES ? 0 : (symbol[0] & 0xff) << 8 | (symbol[1] & 0xff);
            if (Short.BYTES + length > symbol.length) {
                throw new ProtocolException(
                        "symbol has " + symbol.length + " bytes, expected at least " + (Short.BYTES + length));
            }
            output.writeBytes(symbol, Short.BYTES, length);
            ring[Math.floorMod(nextSequence - Datagram.MAX_COVERED_COUNT, RING_SYMBOLS)] = null;
            nextSequence++;
        }
    }

    private byte @Nullable [] getSymbol(long sequence) {
        return ring[Math.floorMod(sequence, RING_SYMBOLS)];
    }

    private void storeSymbol(long sequence, byte[] symbol) {
        ring[Math.floorMod(sequence, RING_SYMBOLS)] = symbol;
        endSequence = Math.max(endSequence, sequence + 1);
    }
}
