package io.seatlog.storage;

import java.util.List;

/**
 * A flat directory of files. Different threads may use different files concurrently. Every method throws
 * {@link StorageException} on an I/O error or a missing file.
 *
 * <p>Content and size are durable after {@link #sync}; creations, renames and deletions after {@link #syncDirectory}.
 */
public interface Disk {
    /** The alignment of writes: a power of two, at least 512. */
    int getBlockBytes();

    /** Returns all file names in ascending order. */
    List<String> listFiles();

    /** Creates an empty file, unless the file exists. */
    void create(String name);

    long getSize(String name);

    /** Truncates the file, or extends it with zeros. */
    void setSize(String name, long sizeBytes);

    /**
     * Reads exactly {@code length} bytes at {@code offset} of the file into {@code target} at {@code targetIndex}.
     *
     * @throws CorruptedStorageException if the file opens, but the device cannot read that range
     */
    void read(String name, long offset, byte[] target, int targetIndex, int length);

    /**
     * Writes the first {@code length} bytes of {@code source}, extending the file if necessary. {@code offset} and
     * {@code length} must be multiples of {@link #getBlockBytes}.
     */
    void write(String name, long offset, byte[] source, int length);

    void sync(String name);

    /** Renames atomically, replacing {@code targetName} if it exists. */
    void rename(String sourceName, String targetName);

    void delete(String name);

    void syncDirectory();

    /** Returns 64 random bits. A copy of the directory must not repeat them. */
    long generateId();
}
