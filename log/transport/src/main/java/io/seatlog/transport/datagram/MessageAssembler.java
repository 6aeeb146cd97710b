package io.seatlog.transport.datagram;

import static io.seatlog.transport.datagram.MessageSplitter.SYMBOL_HEADER_BYTES;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Unpacks the symbols of a {@link MessageSplitter}, and delivers each message once all its fragments have arrived. */
final class MessageAssembler {
    private static final class PartialMessage {
        final byte[] bytes;
        int filledBytes;
        long lastSequence;

        PartialMessage(int length) {
            bytes = new byte[length];
        }
    }

    private final int maxMessageBytes;
    private final Consumer<byte[]> output;
    private final Map<Long, PartialMessage> messagesByFirstSequence = new HashMap<>();

    MessageAssembler(int maxMessageBytes, Consumer<byte[]> output) {
        this.maxMessageBytes = maxMessageBytes;
        this.output = output;
    }

    /** Takes each {@code sequence} at most once. A repaired {@code symbol} may be padded. */
    void addSymbol(long sequence, byte[] symbol) throws ProtocolException {
        requireRange("size", symbol.length, SYMBOL_HEADER_BYTES, Datagram.MAX_SYMBOL_BYTES);
        ByteBuffer input = ByteBuffer.wrap(symbol);
        input.limit(requireRange("length", input.getShort(), SYMBOL_HEADER_BYTES, symbol.length));
        long firstSequence = sequence - input.getChar();
        int offset = input.getInt();
        while (input.remaining() >= Integer.BYTES) {
            int messageLength = requireRange("message length", input.getInt(), 0, maxMessageBytes);
            int length = Math.min(messageLength - requireRange("offset", offset, 0, messageLength), input.remaining());
            if (length == messageLength) {
                byte[] message = new byte[length];
                input.get(message);
                output.accept(message);
            } else {
                PartialMessage message =
                        messagesByFirstSequence.computeIfAbsent(firstSequence, _ -> new PartialMessage(messageLength));
                requireRange("message length", messageLength, message.bytes.length, message.bytes.length);
                input.get(message.bytes, offset, length);
                message.filledBytes += length;
                message.lastSequence = Math.max(message.lastSequence, sequence);
                if (message.filledBytes == messageLength) {
                    messagesByFirstSequence.remove(firstSequence);
                    output.accept(message.bytes);
                }
            }
            firstSequence = sequence;
            offset = 0;
        }
    }

    /** Frees the messages that cannot be completed, given that no symbol before {@code nextSequence} will be added. */
    void dropAbandonedMessages(long nextSequence) {
        messagesByFirstSequence.values().removeIf(message -> message.lastSequence + 1 < nextSequence);
    }

    private static int requireRange(String field, int value, int min, int max) throws ProtocolException {
        if (value < min || value > max) {
            throw new ProtocolException("symbol " + field + " is " + value + ", expected " + min + " to " + max);
        }
        return value;
    }
}
