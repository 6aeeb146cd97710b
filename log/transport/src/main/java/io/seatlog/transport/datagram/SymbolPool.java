package io.seatlog.transport.datagram;

import java.util.ArrayDeque;
import java.util.Deque;

/** Reuses the arrays of full symbols, which would otherwise be as much garbage as the stream has traffic. For one thread. */
final class SymbolPool {
    /** One acknowledgment frees this many at about 16 MB/s. */
    private static final int MAX_FREE_COUNT = 256;

    private final Deque<byte[]> freeSymbols = new ArrayDeque<>();

    /** Returns an array with any content. */
    byte[] allocateSymbol(int length) {
        return length == Datagram.MAX_SYMBOL_BYTES && !freeSymbols.isEmpty() ? freeSymbols.pop() : new byte[length];
    }

    /** Nothing may use {@code symbol} afterwards. */
    void releaseSymbol(byte[] symbol) {
        if (symbol.length == Datagram.MAX_SYMBOL_BYTES && freeSymbols.size() < MAX_FREE_COUNT) {
            freeSymbols.push(symbol);
        }
    }
}
