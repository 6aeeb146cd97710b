package io.seatlog.storage;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The value of one manifest file. The header is fixed for all versions: CRC32C of the rest, magic, format version, body
 * length. The body is {@code owner}, {@code directoryId}, {@code sequence} and {@code content}; in version 1 it is only
 * {@code content}, and the other three are 0.
 *
 * @param directoryId random, and equal in all manifests from the creation of a directory until it is emptied
 * @param sequence increases with each write of the manifest
 */
record ManifestCopy(int version, long owner, long directoryId, long sequence, ByteBuffer content) {
    static final int FORMAT_VERSION = 3;

    private static final int MAGIC = 0x534c4f47; // "SLOG"
    private static final int HEADER_BYTES = 4 * Integer.BYTES;
    private static final int PREFIX_BYTES = 3 * Long.BYTES;

    /** Returns null if the existing file {@code name} is damaged or unreadable. */
    static @Nullable ManifestCopy readFile(Disk disk, String name) {
        long size = disk.getSize(name);
        if (size < HEADER_BYTES || size > Integer.MAX_VALUE) {
            return null;
        }
        byte[] bytes = new byte[(int) size];
        try {
            disk.read(name, 0, bytes, 0, bytes.length);
        } catch (CorruptedStorageException _) {
            return null;
        }
        ByteBuffer header = ByteBuffer.wrap(bytes);
        int checksum = header.getInt();
        int magic = header.getInt();
        int version = header.getInt();
        int length = header.getInt();
        if (magic != MAGIC || length < 0 || length > header.remaining() || checksum != computeChecksum(bytes, length)) {
            return null;
        }
        ByteBuffer body = ByteBuffer.wrap(Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + length));
        return switch (version) {
            case 1 -> new ManifestCopy(version, 0, 0, 0, body);
            case 2, FORMAT_VERSION ->
                new ManifestCopy(version, body.getLong(), body.getLong(), body.getLong(), body.slice());
            default -> throw new UnsupportedFormatException(disk + ": " + name, version, FORMAT_VERSION);
        };
    }

    void writeFile(Disk disk, String name) {
        int length = (version == 1 ? 0 : PREFIX_BYTES) + content.remaining();
        byte[] bytes = new byte[Blocks.roundUp(HEADER_BYTES + length, disk.getBlockBytes())];
        ByteBuffer target = ByteBuffer.wrap(bytes).position(Integer.BYTES);
        target.putInt(MAGIC).putInt(version).putInt(length);
        if (version != 1) {
            target.putLong(owner).putLong(directoryId).putLong(sequence);
        }
        target.put(content.duplicate()).putInt(0, computeChecksum(bytes, length));
        disk.write(name, 0, bytes, bytes.length);
        disk.sync(name);
    }

    private static int computeChecksum(byte[] bytes, int bodyLength) {
        return Hashing.crc32c()
                .hashBytes(bytes, Integer.BYTES, HEADER_BYTES - Integer.BYTES + bodyLength)
                .asInt();
    }
}
