package io.seatlog.applier;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Reads the chunks of the releases up to 0.4.0. They are {@link EntryChunks} without check values, and version 0 has
 * fingerprints of 4 bytes.
 */
final class UncheckedChunks {
    private UncheckedChunks() {}

    /** Returns the entries of {@code chunks} in the current format. */
    static List<byte[]> convertChunks(List<byte[]> chunks) {
        var arenas = new TreeMap<Long, EntryArena>();
        for (byte[] chunk : chunks) {
            try {
                ByteBuffer input = ByteBuffer.wrap(chunk);
                copyEntries(
                        chunk,
                        input,
                        arenas.computeIfAbsent(input.getLong() << Byte.SIZE >>> Byte.SIZE, EntryArena::new));
            } catch (BufferUnderflowException | IndexOutOfBoundsException exception) {
                throw new IllegalArgumentException(
                        "deduplication chunk of " + chunk.length + " bytes ends within an entry", exception);
            }
        }
        List<byte[]> converted = new ArrayList<>();
        arenas.values().forEach(arena -> arena.captureChunks(converted));
        return converted;
    }

    private static void copyEntries(byte[] chunk, ByteBuffer input, EntryArena arena) {
        boolean hasShortFingerprints = chunk[0] == 0;
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            long storedIdBits = ((input.get() & 0xFFL) << Character.SIZE) | input.getChar();
            long idLow = input.getLong();
            long fingerprint = hasShortFingerprints ? input.getInt() : input.getLong();
            int length = input.get() & 0xFF;
            int resultBytes = length < 0xFF ? length : input.getInt();
            int resultStart = input.position();
            input.position(resultStart + resultBytes);
            arena.appendEntry(storedIdBits, idLow, fingerprint, chunk, resultStart, resultBytes);
        }
    }
}
