package io.seatlog.storage;

import static io.seatlog.storage.StorageFiles.SNAPSHOT_DATA;

import com.google.common.collect.MapMaker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one snapshot, a list of immutable byte arrays, and replaces it atomically. One thread uses it, which may differ from
 * the log's. After a failed save every later save throws {@link StorageException}.
 *
 * <p>New parts go into free blocks of one data file, and a manifest then switches to them (journal/snapshot-layout.md).
 */
public final class SnapshotStore {
    // Old and new snapshot together need at most twice the size of one. Beyond three times, the file shrinks.
    private static final int MAX_SIZE_FACTOR = 3;
    private static final long SHRINK_STEP_BYTES = 4 << 20;
    private static final long MAX_SHRINK_BYTES_PER_SAVE = 256 << 20;

    private final Disk disk;
    private final Manifest manifest;
    private final FailureLatch failureLatch = new FailureLatch("the snapshot store");
    private boolean isManifestRead;
    private boolean isWritable;
    private List<StoredPart> storedParts = List.of();
    private Map<byte[], StoredPart> locations = createLocationMap();

    /** Creates a store for the snapshot of any owner. */
    public SnapshotStore(Disk disk) {
        this(disk, Manifest.ANY_OWNER);
    }

    /** @param owner identifies the user of the directory, and is stored in it */
    public SnapshotStore(Disk disk, long owner) {
        this.disk = disk;
        this.manifest = new Manifest(disk, StorageFiles.SNAPSHOT_PREFIX, owner);
    }

    /** {@link #read}, then {@link #startWriting}. */
    public @Nullable List<byte[]> load() {
        List<byte[]> parts = read();
        startWriting();
        return parts;
    }

    /**
     * Returns the parts of the last saved snapshot, or null if none was saved. Changes no file.
     *
     * @throws CorruptedStorageException if the snapshot is damaged, or the files are from two directories
     * @throws UnsupportedFormatException if a newer release wrote the snapshot
     * @throws IllegalStateException if a file has another owner
     */
    public @Nullable List<byte[]> read() {
        return read(_ -> {});
    }

    /** Like {@link #read()}. {@code sizeCheck} gets the bytes of all parts before any is in memory, and may throw. */
    public @Nullable List<byte[]> read(LongConsumer sizeCheck) {
        if (!readManifest()) {
            return null;
        }
        sizeCheck.accept(storedParts.stream().mapToLong(StoredPart::getLength).sum());
        List<byte[]> parts = PartReader.readParts(disk, storedParts);
        for (int index = 0; index < parts.size(); index++) {
            if (StoredPart.computeChecksum(parts.get(index))
                    != storedParts.get(index).checksum()) {
                throw describeDamage("has a wrong checksum in part " + index);
            }
            locations.put(parts.get(index), storedParts.get(index));
        }
        return parts;
    }

    /** Makes the stored snapshot durable, and stores the owner. Call it before the log's {@code startWriting}. */
    public void startWriting() {
        if (!isManifestRead) {
            readManifest();
        }
        if (!storedParts.isEmpty()) {
            // A copied file may be unsynced.
            disk.sync(SNAPSHOT_DATA);
        }
        manifest.repairCopies();
        manifest.storeOwner();
        isWritable = true;
    }

    /**
     * Replaces the snapshot, durably on return. An array that the previous {@code save} or {@link #load} also had, by
     * identity, is not written again, so arrays must never be modified.
     */
    public void save(List<byte[]> parts) {
        save(parts, () -> {});
    }

    /** Like {@link #save(List)}. {@code throttle} runs before each write of parts, and may block to delay it. */
    public void save(List<byte[]> parts, Runnable throttle) {
        save(parts, throttle, _ -> {});
    }

    /** {@code verifier} gets the index of each part that was written. If it throws, the previous snapshot stays. */
    public void save(List<byte[]> parts, Runnable throttle, IntConsumer verifier) {
        failureLatch.runGuarded(() -> replaceSnapshot(parts, false, throttle, verifier));
    }

    public void saveUrgently(List<byte[]> parts) {
        saveUrgently(parts, _ -> {});
    }

    /**
     * Like {@link #save}, but in larger steps: it finishes sooner, and delays log syncs on the same disk for longer. It may
     * be the last save, so it also rewrites an array that a fault has changed in memory.
     */
    public void saveUrgently(List<byte[]> parts, IntConsumer verifier) {
        failureLatch.runGuarded(() -> replaceSnapshot(parts, true, () -> {}, verifier));
    }

    private void replaceSnapshot(List<byte[]> parts, boolean isUrgent, Runnable throttle, IntConsumer verifier) {
        if (!isWritable) {
            startWriting();
        }
        if (storedParts.isEmpty()) {
            disk.create(SNAPSHOT_DATA);
            disk.syncDirectory();
        }
        long maxFileBytes = MAX_SIZE_FACTOR * sumPaddedBytes(parts.stream());
        // A part near the end of a mostly free file is rewritten, so that the file can shrink.
        locations.values().removeIf(location -> location.getEnd() > maxFileBytes);
        if (isUrgent) {
            locations
                    .entrySet()
                    .removeIf(entry -> StoredPart.computeChecksum(entry.getKey())
                            != entry.getValue().checksum());
        }
        long newBytes = sumPaddedBytes(parts.stream().filter(part -> !locations.containsKey(part)));
        var writer = new PartWriter(disk, storedParts, newBytes, isUrgent, throttle);
        List<StoredPart> newParts = new ArrayList<>(parts.size());
        Map<byte[], StoredPart> newLocations = createLocationMap();
        for (byte[] part : parts) {
            StoredPart location = locations.get(part);
            if (location == null) {
                location = writer.writePart(part);
                verifier.accept(newParts.size());
            }
            newParts.add(location);
            newLocations.put(part, location);
        }
        writer.flush();
        manifest.write(StoredPart.encodeAll(newParts));
        storedParts = newParts;
        locations = newLocations;
        shrinkDataFile(Math.max(maxFileBytes, getRequiredFileBytes()));
    }

    private long sumPaddedBytes(Stream<byte[]> parts) {
        return parts.mapToLong(part -> Blocks.roundUp(part.length, disk.getBlockBytes()))
                .sum();
    }

    private void shrinkDataFile(long targetBytes) {
        long size = disk.getSize(SNAPSHOT_DATA);
        long finalSize = Math.max(targetBytes, size - MAX_SHRINK_BYTES_PER_SAVE);
        while (size > finalSize) {
            size = Math.max(finalSize, size - SHRINK_STEP_BYTES);
            disk.setSize(SNAPSHOT_DATA, size);
            disk.sync(SNAPSHOT_DATA);
        }
    }

    /** Returns whether a snapshot exists. */
    private boolean readManifest() {
        ByteBuffer content = manifest.readContent();
        boolean exists = content.hasRemaining();
        storedParts = exists ? StoredPart.decodeAll(content) : List.of();
        locations = createLocationMap();
        if (exists && !disk.listFiles().contains(SNAPSHOT_DATA)) {
            throw describeDamage("is missing");
        }
        if (exists && disk.getSize(SNAPSHOT_DATA) < getRequiredFileBytes()) {
            throw describeDamage(
                    "is truncated to %d of %d bytes".formatted(disk.getSize(SNAPSHOT_DATA), getRequiredFileBytes()));
        }
        isManifestRead = true;
        return exists;
    }

    private long getRequiredFileBytes() {
        return storedParts.stream().mapToLong(StoredPart::getEnd).max().orElse(0);
    }

    private CorruptedStorageException describeDamage(String problem) {
        return new CorruptedStorageException(disk + ": " + SNAPSHOT_DATA + " " + problem);
    }

    // Weak keys compare by identity, and do not keep arrays in memory that the caller has replaced.
    private static Map<byte[], StoredPart> createLocationMap() {
        return new MapMaker().concurrencyLevel(1).weakKeys().makeMap();
    }
}
