package io.seatlog.transport.datagram;

import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds a stream's source symbols, and delivers each once. It keeps their order until a gap times out. Later symbols
 * then overtake the gap, whose own symbols are delivered as they arrive.
 */
final class ReceiveWindow {
    private static final int RING_SYMBOLS = Datagram.WINDOW_SYMBOLS + Datagram.MAX_COVERED_COUNT;

    /** Symbol {@code endSequence} arrived at {@code startNanos}, ahead of its predecessor. */
    private record Gap(long endSequence, long startNanos) {}

    final SymbolPool pool = new SymbolPool();

    /** The window from {@code nextSequence}, and the delivered symbols before it that a repair may still cover. */
    private final byte[] @Nullable [] ring = new byte[RING_SYMBOLS][];

    private final Queue<Gap> gaps = new ArrayDeque<>();
    private final MessageAssembler assembler;
    private final long gapTimeoutNanos;
    private final WindowLimit limit;

    /** The first symbol that has neither arrived nor been abandoned. */
    private long nextSequence;

    /** The symbols before it are delivered or overtaken. */
    private long deliverySequence;

    private long endSequence;

    ReceiveWindow(MessageAssembler assembler, long gapTimeoutNanos, WindowLimit limit) {
        this.limit = limit;
        this.assembler = assembler;
        this.gapTimeoutNanos = gapTimeoutNanos;
    }

    long getNextSequence() {
        return nextSequence;
    }

    byte @Nullable [] findSymbol(long sequence) {
        return ring[Math.floorMod(sequence, RING_SYMBOLS)];
    }

    boolean isMissing(long sequence) {
        return sequence >= nextSequence && findSymbol(sequence) == null;
    }

    /** The oldest symbols always fit, since they free the window. The sender retransmits the others. */
    boolean hasRoom(long sequence) {
        return sequence - nextSequence < WindowLimit.MIN_BYTES / Datagram.MAX_BYTES || limit.hasRoom();
    }

    boolean hasMissingSymbol(long firstSequence, int count) {
        for (long sequence = Math.max(firstSequence, nextSequence); sequence < firstSequence + count; sequence++) {
            if (findSymbol(sequence) == null) {
                return true;
            }
        }
        return false;
    }

    /** Bit i is set if symbol {@code getNextSequence() + i} has arrived. */
    BitSet getReceivedBits() {
        BitSet received = new BitSet();
        for (int offset = 0; offset < Math.min(endSequence - nextSequence, Datagram.REPORTED_SYMBOLS); offset++) {
            received.set(offset, findSymbol(nextSequence + offset) != null);
        }
        return received;
    }

    /** {@code sequence} must be missing. */
    void addSymbol(long sequence, byte[] symbol, long nowNanos) throws ProtocolException {
        ring[Math.floorMod(sequence, RING_SYMBOLS)] = symbol;
        limit.addBytes(symbol.length);
        if (sequence < deliverySequence) {
            assembler.addSymbol(sequence, symbol);
        } else if (sequence > endSequence) {
            gaps.add(new Gap(sequence, nowNanos));
        }
        endSequence = Math.max(endSequence, sequence + 1);
    }

    void deliverSymbols(long nowNanos) throws ProtocolException {
        while (deliverySequence < endSequence
                && (findSymbol(deliverySequence) != null || nowNanos - gaps.element().startNanos >= gapTimeoutNanos)) {
            deliverNextSymbol();
        }
        while (nextSequence < deliverySequence && findSymbol(nextSequence) != null) {
            slideWindow();
        }
    }

    /** Stops waiting for the symbols that the sender no longer has. */
    void abandonSymbolsBefore(long sequence) throws ProtocolException {
        while (deliverySequence < Math.min(sequence, endSequence)) {
            deliverNextSymbol();
        }
        // Beyond this bound the ring is empty.
        while (nextSequence < Math.min(sequence, endSequence + Datagram.MAX_COVERED_COUNT)) {
            slideWindow();
        }
        nextSequence = sequence;
        deliverySequence = Math.max(deliverySequence, sequence);
        endSequence = Math.max(endSequence, sequence);
        assembler.dropAbandonedMessages(sequence);
    }

    private void deliverNextSymbol() throws ProtocolException {
        byte[] symbol = findSymbol(deliverySequence);
        if (symbol != null) {
            assembler.addSymbol(deliverySequence, symbol);
        }
        deliverySequence++;
        if (!gaps.isEmpty() && gaps.element().endSequence == deliverySequence) {
            gaps.remove();
        }
    }

    private void slideWindow() {
        byte[] symbol = findSymbol(nextSequence - Datagram.MAX_COVERED_COUNT);
        if (symbol != null) {
            limit.addBytes(-symbol.length);
            pool.releaseSymbol(symbol);
        }
        ring[Math.floorMod(nextSequence++ - Datagram.MAX_COVERED_COUNT, RING_SYMBOLS)] = null;
    }
}
