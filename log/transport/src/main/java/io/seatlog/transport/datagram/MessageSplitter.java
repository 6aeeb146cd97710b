package io.seatlog.transport.datagram;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Packs messages into source symbols that can be unpacked in any order. A symbol starts with its own length (2 bytes),
 * and for its first message the count of earlier symbols (2) and bytes (4). Each fragment follows the length of its
 * message (4), and ends with that message or with the symbol.
 */
final class MessageSplitter {
    static final int SYMBOL_HEADER_BYTES = 8;

    final SymbolPool pool = new SymbolPool();

    private final MessageSource source;
    private final ByteBuffer symbol = ByteBuffer.allocate(Datagram.MAX_SYMBOL_BYTES);
    private byte @Nullable [] message;
    private int offset;
    private int fragmentIndex;

    MessageSplitter(MessageSource source) {
        this.source = source;
    }

    boolean hasSymbol() {
        return peekMessage() != null;
    }

    byte[] takeSymbol() {
        symbol.clear().putShort((short) 0).putShort((short) fragmentIndex).putInt(offset);
        byte[] current;
        while (symbol.remaining() > Integer.BYTES && (current = peekMessage()) != null) {
            symbol.putInt(current.length);
            int length = Math.min(current.length - offset, symbol.remaining());
            symbol.put(current, offset, length);
            offset += length;
            fragmentIndex++;
            if (offset == current.length) {
                message = null;
                offset = 0;
                fragmentIndex = 0;
            }
        }
        byte[] copy = pool.allocateSymbol(symbol.position());
        symbol.putShort(0, (short) copy.length).get(0, copy);
        return copy;
    }

    private byte @Nullable [] peekMessage() {
        if (message == null) {
            message = source.pollMessage();
        }
        return message;
    }
}
