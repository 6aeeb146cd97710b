package io.seatlog.storage;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small value that is replaced atomically without a file system metadata change. Two copies are overwritten one after
 * the other, so a crash tears at most one, and both are equal whenever a caller relies on the value.
 *
 * <p>Layout, fixed for all versions: CRC32C of the rest, magic, format version, content length, content.
 */
final class Manifest {
    static final int FORMAT_VERSION = 1;

    private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);
    private static final int MAGIC = 0x534c4f47; // "SLOG"
    private static final int HEADER_BYTES = 4 * Integer.BYTES;

    private final Disk disk;
    private final String filePrefix;
    private final String primaryName;
    private final String secondaryName;

    /** Every other file whose name starts with {@code filePrefix} must be created after {@link #open}. */
    Manifest(Disk disk, String filePrefix) {
        this.disk = disk;
        this.filePrefix = filePrefix;
        this.primaryName = filePrefix + "manifest-0";
        this.secondaryName = filePrefix + "manifest-1";
    }

    /** Returns the content, which is empty on a new disk, and makes it durable in both copies. */
    ByteBuffer open() {
        List<String> names = disk.listFiles();
        Quarantine.checkNotInterrupted(disk, names);
        byte[] primary = names.contains(primaryName) ? readCopy(primaryName) : null;
        byte[] secondary = names.contains(secondaryName) ? readCopy(secondaryName) : null;
        byte[] content = primary != null ? primary : secondary;
        if (content == null && names.stream().anyMatch(this::isDataFile)) {
            throw new CorruptedStorageException(
                    "%s: %s and %s are both damaged or missing".formatted(disk, primaryName, secondaryName));
        }
        disk.create(primaryName);
        disk.create(secondaryName);
        if (content == null) {
            content = new byte[0];
            write(content);
        } else {
            // After a process kill the valid copy may be unsynced.
            disk.sync(primary != null ? primaryName : secondaryName);
            String otherName = primary != null ? secondaryName : primaryName;
            if (Arrays.equals(primary, secondary)) {
                disk.sync(otherName);
            } else {
                LOG.info("{}: restoring {} from the other copy", disk, otherName);
                writeCopy(otherName, encode(FORMAT_VERSION, content));
            }
        }
        disk.syncDirectory();
        return ByteBuffer.wrap(content);
    }

    void write(byte[] content) {
        write(FORMAT_VERSION, content);
    }

    void write(int version, byte[] content) {
        byte[] bytes = encode(version, content);
        writeCopy(primaryName, bytes);
        writeCopy(secondaryName, bytes);
    }

    private boolean isDataFile(String name) {
        return name.startsWith(filePrefix)
                && StorageFiles.isStorageFile(name)
                && !name.equals(primaryName)
                && !name.equals(secondaryName);
    }

    private byte[] encode(int version, byte[] content) {
        byte[] bytes = new byte[Blocks.roundUp(HEADER_BYTES + content.length, disk.getBlockBytes())];
        ByteBuffer.wrap(bytes)
                .position(Integer.BYTES)
                .putInt(MAGIC)
                .putInt(version)
                .putInt(content.length)
                .put(content)
                .putInt(0, computeChecksum(bytes, content.length));
        return bytes;
    }

    private void writeCopy(String name, byte[] bytes) {
        disk.write(name, 0, bytes, bytes.length);
        disk.sync(name);
    }

    private byte @Nullable [] readCopy(String name) {
        long size = disk.getSize(name);
        if (size < HEADER_BYTES || size > Integer.MAX_VALUE) {
            return null;
        }
        byte[] bytes = new byte[(int) size];
        disk.read(name, 0, bytes, 0, bytes.length);
        ByteBuffer header = ByteBuffer.wrap(bytes);
        int checksum = header.getInt();
        int magic = header.getInt();
        int version = header.getInt();
        int length = header.getInt();
        if (magic != MAGIC || length < 0 || length > header.remaining() || checksum != computeChecksum(bytes, length)) {
            return null;
        }
        if (version != FORMAT_VERSION) {
            throw new UnsupportedFormatException(disk + ": " + name, version, FORMAT_VERSION);
        }
        return Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + length);
    }

    private static int computeChecksum(byte[] bytes, int contentLength) {
        return Hashing.crc32c()
                .hashBytes(bytes, Integer.BYTES, HEADER_BYTES - Integer.BYTES + contentLength)
                .asInt();
    }
}
