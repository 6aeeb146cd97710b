package io.seatlog.storage;

import static io.seatlog.storage.StorageFiles.SNAPSHOT_DATA;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import io.seatlog.command.CheckedParts;
import io.seatlog.command.PartVerifier;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks of a replica's snapshots, in one data file. New chunks go into free blocks, and a manifest then switches to them
 * (journal/snapshot-layout.md). After a failed write, every later one throws {@link StorageException}.
 */
public final class SnapshotStore implements ChunkStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStore.class);

    // Old and new snapshot together need at most twice the size of one. Beyond three times, the file shrinks.
    private static final int MAX_SIZE_FACTOR = 3;
    private static final long SHRINK_STEP_BYTES = 4 << 20;
    private static final long MAX_SHRINK_BYTES_PER_COMMIT = 256 << 20;
    private static final int BATCH_BYTES = 16 << 20;
    private static final int SAVE_BATCH_PART_COUNT = 256;
    private static final long MIN_BACKGROUND_BYTES = 32 << 20;
    private static final int VERIFICATION_BATCH_CHUNK_COUNT = 8;

    private final Disk disk;
    private final Manifest manifest;
    private final PartWriter writer;
    private final FailureLatch failureLatch = new FailureLatch("the snapshot store");
    private final Map<Chunk, StoredPart> locations = new ConcurrentHashMap<>();
    private final Set<Chunk> damagedChunks = ConcurrentHashMap.newKeySet();

    /** Blocks are freed under the write lock, so that no reader has their location. */
    private final ReadWriteLock blockLock = new ReentrantReadWriteLock();

    /** Weak keys compare by identity, and do not keep arrays in memory that the caller has replaced. */
    private final Map<byte[], Chunk> chunksByArray =
            new MapMaker().concurrencyLevel(1).weakKeys().makeMap();

    private @Nullable Roots openedRoots;
    private boolean isWritable;
    private boolean hasDataFile;

    /** Creates a store for the snapshot of any owner. */
    public SnapshotStore(Disk disk) {
        this(disk, Manifest.ANY_OWNER);
    }

    /** @param owner identifies the user of the directory, and is stored in it */
    public SnapshotStore(Disk disk, long owner) {
        this.disk = disk;
        manifest = new Manifest(disk, StorageFiles.SNAPSHOT_PREFIX, owner);
        writer = new PartWriter(disk);
    }

    /**
     * Reads the manifest, and verifies all chunks. Changes no file.
     *
     * @throws CorruptedStorageException if the snapshot is damaged, or the files are from two directories
     * @throws UnsupportedFormatException if a newer release wrote the snapshot
     * @throws IllegalStateException if a file has another owner
     */
    public Roots readRoots() {
        return readRoots(roots -> roots);
    }

    /**
     * Like {@link #readRoots()}, and returns the result of {@code reader}. A large snapshot is verified while that runs, and its
     * damage takes precedence over an exception of {@code reader}.
     */
    public <T> T readRoots(Function<Roots, T> reader) {
        Roots roots = openRoots();
        List<Chunk> snapshot = Objects.requireNonNullElse(roots.snapshot(), List.of());
        if (Chunk.sumBytes(snapshot) < MIN_BACKGROUND_BYTES) {
            readIntactChunks(snapshot, (_, _) -> {});
            checkIntact(snapshot);
            return reader.apply(roots);
        }
        var verification = CompletableFuture.runAsync(
                () -> Lists.partition(snapshot, VERIFICATION_BATCH_CHUNK_COUNT).parallelStream()
                        .forEach(batch -> readIntactChunks(batch, (_, _) -> {})));
        try {
            return reader.apply(roots);
        } finally {
            verification.join();
            checkIntact(snapshot);
        }
    }

    private void checkIntact(List<Chunk> snapshot) {
        for (int partIndex = 0; partIndex < snapshot.size(); partIndex++) {
            if (!hasChunk(snapshot.get(partIndex))) {
                throw describeWrongChecksum(partIndex);
            }
        }
    }

    /**
     * Returns the chunks of the snapshot without verifying them, so that the intact ones of a damaged directory can be read.
     * Returns none if the manifest is unusable.
     */
    public List<Chunk> listSalvageableChunks() {
        try {
            ByteBuffer content = manifest.readContent();
            if (manifest.getVersion() < ChunkIndex.FIRST_FORMAT_VERSION
                    || !disk.listFiles().contains(SNAPSHOT_DATA)) {
                return List.of();
            }
            ChunkIndex index = ChunkIndex.decodeIndex(content);
            locations.putAll(index.locations());
            return Objects.requireNonNullElse(index.roots().snapshot(), List.of());
        } catch (CorruptedStorageException | WrongOwnerException | UnsupportedFormatException _) {
            return List.of();
        }
    }

    /** Like {@link #readRoots}, but returns the contents of the snapshot's chunks, or null if there is no snapshot. */
    public @Nullable List<byte[]> read() {
        List<Chunk> snapshot = openRoots().snapshot();
        if (snapshot == null) {
            return null;
        }
        List<byte[]> contents = new ArrayList<>();
        readIntactChunks(snapshot, (_, content) -> contents.add(content));
        checkIntact(snapshot);
        return contents;
    }

    /** {@link #read}, then {@link #startWriting}. */
    public @Nullable List<byte[]> load() {
        List<byte[]> parts = read();
        startWriting();
        return parts;
    }

    /** Makes the stored snapshot durable, migrates it and stores the owner. Call it before the log's {@code startWriting}. */
    public void startWriting() {
        Roots roots = openedRoots == null ? readRoots() : openedRoots;
        if (!locations.isEmpty()) {
            // A copied file may be unsynced.
            disk.sync(SNAPSHOT_DATA);
            hasDataFile = true;
        }
        manifest.repairCopies();
        if (manifest.getVersion() < ChunkIndex.FIRST_FORMAT_VERSION) {
            manifest.write(new ChunkIndex(roots, locations).encodeIndex());
        }
        manifest.storeOwner();
        writer.retainParts(locations.values());
        isWritable = true;
    }

    /** Replaces the snapshot with {@code parts}, durably on return, and deletes all other chunks. */
    public void save(List<byte[]> parts) {
        save(parts, WritePace.UNTHROTTLED);
    }

    /** Like {@link #save(List)}. The parts are accessed once and in order, so they need not fit into the heap. */
    public void save(List<byte[]> parts, WritePace pace) {
        List<Chunk> chunks = new ArrayList<>();
        PartVerifier verifier = CheckedParts.getVerifier(parts);
        for (List<byte[]> batch : Lists.partition(parts, SAVE_BATCH_PART_COUNT)) {
            int start = chunks.size();
            chunks.addAll(writeChunks(new CheckedParts(batch, index -> verifier.verifyPart(start + index)), pace));
        }
        commitRoots(new Roots(chunks, List.of()), List.of(), pace);
    }

    @Override
    public boolean hasChunk(Chunk chunk) {
        return locations.containsKey(chunk) && !damagedChunks.contains(chunk);
    }

    @Override
    public @Nullable List<byte[]> readChunks(List<Chunk> chunks) {
        blockLock.readLock().lock();
        try {
            List<byte[]> contents = new ArrayList<>();
            if (chunks.stream().allMatch(this::hasChunk)) {
                readIntactChunks(chunks, (_, content) -> contents.add(content));
            }
            return contents.size() == chunks.size() ? contents : null;
        } finally {
            blockLock.readLock().unlock();
        }
    }

    @Override
    public List<Chunk> writeChunks(List<byte[]> contents, WritePace pace) {
        List<Chunk> chunks = new ArrayList<>(contents.size());
        failureLatch.runGuarded(() -> {
            prepareWrites();
            Map<Chunk, byte[]> newContents = new LinkedHashMap<>();
            var hashedIndexes = new BitSet();
            for (byte[] content : contents) {
                if (pace.isUrgent()) {
                    chunksByArray.remove(content);
                }
                Chunk chunk = chunksByArray.get(content);
                if (chunk == null || !hasChunk(chunk)) {
                    chunk = Chunk.identifyContent(content);
                    chunksByArray.put(content, chunk);
                    hashedIndexes.set(chunks.size());
                }
                chunks.add(chunk);
                if (!hasChunk(chunk)) {
                    newContents.put(chunk, content);
                }
            }
            storeContents(newContents, pace);
            hashedIndexes.stream().forEach(CheckedParts.getVerifier(contents)::verifyPart);
        });
        return chunks;
    }

    @Override
    public void commitRoots(Roots roots, Collection<Chunk> pinned, WritePace pace) {
        failureLatch.runGuarded(() -> {
            prepareWrites();
            Set<Chunk> retained = new HashSet<>(pinned);
            retained.addAll(Objects.requireNonNullElse(roots.snapshot(), List.of()));
            retained.addAll(roots.download());
            long maxFileBytes = MAX_SIZE_FACTOR
                    * retained.stream()
                            .mapToLong(chunk -> Blocks.roundUp(chunk.byteCount(), disk.getBlockBytes()))
                            .sum();
            moveChunksAbove(maxFileBytes, retained, pace);
            writer.syncParts();
            manifest.write(new ChunkIndex(roots, locations).encodeIndex());
            blockLock.writeLock().lock();
            try {
                locations.keySet().retainAll(retained);
                damagedChunks.retainAll(retained);
            } finally {
                blockLock.writeLock().unlock();
            }
            writer.retainParts(locations.values());
            shrinkDataFile(Math.max(maxFileBytes, findEnd(locations.values())));
        });
    }

    /** Does not verify the snapshot's chunks. */
    private Roots openRoots() {
        ByteBuffer content = manifest.readContent();
        Roots roots;
        if (manifest.getVersion() >= ChunkIndex.FIRST_FORMAT_VERSION || !content.hasRemaining()) {
            ChunkIndex index = ChunkIndex.decodeIndex(content);
            roots = index.roots();
            checkDataFile(index.locations().values());
            locations.putAll(index.locations());
            readIntactChunks(roots.download(), (_, _) -> {});
        } else {
            roots = new Roots(identifyParts(StoredPart.decodeAll(content)), List.of());
        }
        openedRoots = roots;
        return roots;
    }

    /** Migrates from format 1 or 2, whose parts have no names. They stay in their blocks. */
    private List<Chunk> identifyParts(List<StoredPart> parts) {
        checkDataFile(parts);
        List<Chunk> chunks = new ArrayList<>();
        readInBatches(parts, (partIndex, content) -> {
            if (content == null) {
                throw describeWrongChecksum(partIndex);
            }
            chunks.add(Chunk.identifyContent(content));
            locations.put(chunks.getLast(), parts.get(partIndex));
        });
        return chunks;
    }

    /** Passes on the content of each intact chunk, in order, and marks the others as damaged. */
    private void readIntactChunks(List<Chunk> chunks, BiConsumer<Chunk, byte[]> onContent) {
        List<StoredPart> parts = chunks.stream()
                .map(chunk -> Objects.requireNonNull(locations.get(chunk)))
                .toList();
        readInBatches(parts, (index, content) -> {
            if (content != null) {
                onContent.accept(chunks.get(index), content);
            } else if (damagedChunks.add(chunks.get(index))) {
                LOGGER.warn(
                        "{}: {} has a damaged chunk at {}",
                        disk,
                        SNAPSHOT_DATA,
                        parts.get(index).extents());
            }
        });
    }

    private interface PartConsumer {
        void acceptPart(int index, byte @Nullable [] content);
    }

    private void readInBatches(List<StoredPart> parts, PartConsumer consumer) {
        for (int start = 0, end = 0; start < parts.size(); start = end) {
            for (long byteCount = 0; end < parts.size() && byteCount < BATCH_BYTES; end++) {
                byteCount += parts.get(end).getLength();
            }
            List<byte @Nullable []> contents = PartReader.readParts(disk, parts.subList(start, end));
            for (int index = start; index < end; index++) {
                consumer.acceptPart(index, contents.get(index - start));
            }
        }
    }

    private void prepareWrites() {
        if (!isWritable) {
            startWriting();
        }
        if (!hasDataFile) {
            disk.create(SNAPSHOT_DATA);
            disk.syncDirectory();
            hasDataFile = true;
        }
    }

    private void storeContents(Map<Chunk, byte[]> contents, WritePace pace) {
        List<StoredPart> parts = writer.writeParts(List.copyOf(contents.values()), pace);
        int index = 0;
        for (Chunk chunk : contents.keySet()) {
            locations.put(chunk, parts.get(index++));
            damagedChunks.remove(chunk);
        }
    }

    /** Rewrites chunks near the end of a mostly free file, the last ones first, so that the file can shrink. */
    private void moveChunksAbove(long offset, Set<Chunk> retained, WritePace pace) {
        List<Chunk> candidates = locations.entrySet().stream()
                .filter(entry -> entry.getValue().getEnd() > offset && retained.contains(entry.getKey()))
                .sorted((first, second) -> Long.compare(
                        second.getValue().getEnd(), first.getValue().getEnd()))
                .map(Map.Entry::getKey)
                .toList();
        long movedBytes = 0;
        for (Chunk chunk : candidates) {
            readIntactChunks(List.of(chunk), (_, content) -> storeContents(Map.of(chunk, content), pace));
            movedBytes += chunk.byteCount();
            if (movedBytes >= MAX_SHRINK_BYTES_PER_COMMIT) {
                return;
            }
        }
    }

    private void shrinkDataFile(long targetBytes) {
        long size = disk.getSize(SNAPSHOT_DATA);
        long finalSize = Math.max(targetBytes, size - MAX_SHRINK_BYTES_PER_COMMIT);
        while (size > finalSize) {
            size = Math.max(finalSize, size - SHRINK_STEP_BYTES);
            disk.setSize(SNAPSHOT_DATA, size);
            disk.sync(SNAPSHOT_DATA);
        }
    }

    private void checkDataFile(Collection<StoredPart> parts) {
        if (parts.isEmpty()) {
            return;
        }
        if (!disk.listFiles().contains(SNAPSHOT_DATA)) {
            throw describeDamage("is missing");
        }
        if (disk.getSize(SNAPSHOT_DATA) < findEnd(parts)) {
            throw describeDamage(
                    "is truncated to %d of %d bytes".formatted(disk.getSize(SNAPSHOT_DATA), findEnd(parts)));
        }
    }

    private static long findEnd(Collection<StoredPart> parts) {
        return parts.stream().mapToLong(StoredPart::getEnd).max().orElse(0);
    }

    private CorruptedStorageException describeWrongChecksum(int partIndex) {
        return describeDamage("is unreadable or has a wrong checksum in part " + partIndex);
    }

    private CorruptedStorageException describeDamage(String problem) {
        return new CorruptedStorageException(disk + ": " + SNAPSHOT_DATA + " " + problem);
    }
}
