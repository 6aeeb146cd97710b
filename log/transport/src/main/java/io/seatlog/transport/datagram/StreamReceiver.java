package io.seatlog.transport.datagram;

import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Repairs and acknowledges the datagrams of a stream. It has no socket and no clock. */
final class StreamReceiver {
    private static final long LOSS_SAMPLE_NANOS = 100_000_000;
    private static final int MIN_HEAVY_LOSS_BYTES = 32 * Datagram.MAX_BYTES;
    private static final byte[] NO_SYMBOL = {};

    private final ReceiveWindow window;
    private final RepairDecoder decoder = new RepairDecoder();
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

    StreamReceiver(MessageAssembler assembler, StreamPolicy policy, long nowNanos) {
        this(assembler, policy, new WindowLimit(BufferBudget.UNLIMITED), nowNanos);
    }

    StreamReceiver(MessageAssembler assembler, StreamPolicy policy, WindowLimit limit, long nowNanos) {
        window = new ReceiveWindow(assembler, policy.gapTimeoutNanos(), limit);
        sampleStartNanos = nowNanos;
        acknowledgedNanos = nowNanos - Acknowledgment.INTERVAL_NANOS;
    }

    /** Returns an array for the symbol of the next datagram. */
    byte[] allocateSymbol(int length) {
        return window.pool.allocateSymbol(length);
    }

    /** Takes ownership of the symbol. Delivers the messages that are due, and returns a reply if one is due. */
    @Nullable
    Acknowledgment receiveDatagram(Datagram datagram, long nowNanos) throws ProtocolException {
        long sequence = datagram.sequence();
        if (datagram.firstSequence() > window.getNextSequence()) {
            window.abandonSymbolsBefore(datagram.firstSequence());
            decoder.dropEquationsBefore(datagram.firstSequence());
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
            receiveRepair(datagram, nowNanos);
            window.pool.releaseSymbol(datagram.symbol());
        } else if (datagram.symbol().length > 0 && window.isMissing(sequence) && window.hasRoom(sequence)) {
            window.addSymbol(sequence, datagram.symbol(), nowNanos);
            if (decoder.hasUnknown(sequence)) {
                addEquation(Map.of(sequence, 1), datagram.symbol(), nowNanos);
            }
        }
        window.deliverSymbols(nowNanos);
        if (nowNanos - acknowledgedNanos < Acknowledgment.INTERVAL_NANOS) {
            return null;
        }
        acknowledgedNanos = nowNanos;
        Acknowledgment reply = new Acknowledgment(
                nowNanos,
                receivedBytes,
                newestSendNanos,
                newestSentBytes,
                leastDelayNanos,
                window.getNextSequence(),
                window.getReceivedBits());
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

    private void receiveRepair(Datagram repair, long nowNanos) throws ProtocolException {
        int count = repair.coveredCount();
        if (hasHeavyLoss || !window.hasMissingSymbol(repair.sequence(), count)) {
            return;
        }
        int[] coefficients = GaloisField.getCoefficients(repair.sentBytes(), count + 1);
        byte[][] symbols = new byte[count + 1][];
        Map<Long, Integer> unknowns = new HashMap<>();
        for (int index = 0; index < count; index++) {
            long sequence = repair.sequence() + index;
            byte[] symbol = window.findSymbol(sequence);
            symbols[index] = symbol == null ? NO_SYMBOL : symbol;
            if (symbol == null && sequence < window.getNextSequence()) {
                // A delayed repair symbol, which covers an abandoned source symbol.
                return;
            } else if (symbol == null) {
                unknowns.put(sequence, coefficients[index]);
            }
        }
        // Subtracting the known symbols from the repair symbol leaves the sum of the unknown ones.
        coefficients[count] = 1;
        symbols[count] = repair.symbol();
        addEquation(unknowns, GaloisField.combineSymbols(coefficients, symbols), nowNanos);
    }

    private void addEquation(Map<Long, Integer> terms, byte[] sum, long nowNanos) throws ProtocolException {
        for (Map.Entry<Long, byte[]> solved : decoder.addEquation(terms, sum).entrySet()) {
            if (window.isMissing(solved.getKey()) && window.hasRoom(solved.getKey())) {
                window.addSymbol(solved.getKey(), solved.getValue(), nowNanos);
            }
        }
    }
}
