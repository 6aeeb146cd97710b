package io.seatlog.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An in-memory disk with injectable faults. The seed and the sequence of calls determine its behaviour. */
public final class SimulatedDisk implements Disk {
    /** A creation (no old name), a deletion (no new name) or a rename. */
    private record DirectoryChange(
            @Nullable String oldName, @Nullable String newName, SimulatedFile file) {
        void applyTo(Map<String, SimulatedFile> directory) {
            if (oldName != null) {
                directory.remove(oldName, file);
            }
            if (newName != null) {
                directory.values().remove(file);
                directory.put(newName, file);
            }
        }
    }

    private final SplittableRandom random;
    private final SplittableRandom idRandom;
    private final Map<String, SimulatedFile> files = new TreeMap<>();
    private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private long operationCount;
    private long failingOperation;
    private boolean failureCutsPower;
    private boolean poweredOff;
    private long readCount;
    private long writtenByteCount;

    public SimulatedDisk(long seed) {
        random = new SplittableRandom(seed);
        idRandom = new SplittableRandom(~seed);
    }

    /**
     * Simulates a power loss and a reboot: each unsynced change is independently kept, dropped or torn, and a scheduled
     * fault is cancelled. Discard the log and the snapshot store without closing them, and open new ones.
     */
    public synchronized void crash() {
        for (DirectoryChange change : unsyncedChanges) {
            if (random.nextBoolean()) {
                change.applyTo(durableFiles);
            }
        }
        unsyncedChanges.clear();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.crash(random));
        failingOperation = 0;
        poweredOff = false;
    }

    /**
     * Makes the {@code ordinal}-th next modifying operation (1 is the next) throw {@link StorageException}, once. A failed
     * write is partly applied, and a failed sync loses unsynced writes of the file at random.
     */
    public synchronized void scheduleFailure(int ordinal) {
        checkArgument(ordinal >= 1, "ordinal must be at least 1, but is %s", ordinal);
        failingOperation = operationCount + ordinal;
        failureCutsPower = false;
    }

    /** Like {@link #scheduleFailure}, but every later modifying operation throws too, until {@link #crash}. */
    public synchronized void scheduleCrash(int ordinal) {
        scheduleFailure(ordinal);
        failureCutsPower = true;
    }

    /** Returns an independent disk with the same files and unsynced changes, and no scheduled fault. */
    public synchronized SimulatedDisk copy() {
        var copy = new SimulatedDisk(random.nextLong());
        var fileCopies = new IdentityHashMap<SimulatedFile, SimulatedFile>();
        UnaryOperator<SimulatedFile> copyFile = file -> fileCopies.computeIfAbsent(file, SimulatedFile::copy);
        files.forEach((name, file) -> copy.files.put(name, copyFile.apply(file)));
        durableFiles.forEach((name, file) -> copy.durableFiles.put(name, copyFile.apply(file)));
        for (DirectoryChange change : unsyncedChanges) {
            copy.unsyncedChanges.add(
                    new DirectoryChange(change.oldName(), change.newName(), copyFile.apply(change.file())));
        }
        return copy;
    }

    public synchronized void flipBit(String name, long bitIndex) {
        checkRange(name, bitIndex / 8, 1);
        getFile(name).flipBit(bitIndex);
    }

    /**
     * Flips a random written bit of the disk, if there is one. A bit in unused space or in one copy of a manifest is
     * harmless, so opening the disk afterwards either throws {@link CorruptedStorageException} or loses nothing.
     */
    public synchronized void flipRandomBit() {
        long bitCount = files.values().stream()
                .mapToLong(file -> 8L * file.getWrittenBytes())
                .sum();
        long bitIndex = bitCount == 0 ? -1 : random.nextLong(bitCount);
        for (SimulatedFile file : files.values()) {
            long fileBitCount = 8L * file.getWrittenBytes();
            if (bitIndex >= 0 && bitIndex < fileBitCount) {
                file.flipBit(bitIndex);
            }
            bitIndex -= fileBitCount;
        }
    }

    /** Durably cuts the file to {@code sizeBytes}. */
    public synchronized void truncateFile(String name, long sizeBytes) {
        checkRange(name, 0, sizeBytes);
        getFile(name).setSize((int) sizeBytes);
        getFile(name).sync();
    }

    /** Returns the number of modifying operations so far, as {@link #scheduleFailure} counts them. */
    public synchronized long getOperationCount() {
        return operationCount;
    }

    public synchronized long getReadCount() {
        return readCount;
    }

    public synchronized long getWrittenByteCount() {
        return writtenByteCount;
    }

    /** Returns the sum of all file sizes. */
    public synchronized long getUsedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
    }

    @Override
    public int getBlockBytes() {
        return SimulatedFile.SECTOR_BYTES;
    }

    @Override
    public synchronized List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized void create(String name) {
        beginOperation("create", name, () -> {});
        if (!files.containsKey(name)) {
            changeDirectory(new DirectoryChange(null, name, new SimulatedFile()));
        }
    }

    @Override
    public synchronized long getSize(String name) {
        return getFile(name).getSize();
    }

    @Override
    public synchronized void setSize(String name, long sizeBytes) {
        beginOperation("resize", name, () -> {});
        getFile(name).setSize(Math.toIntExact(sizeBytes));
    }

    @Override
    public synchronized void read(String name, long offset, byte[] target, int targetIndex, int length) {
        readCount++;
        checkRange(name, offset, length);
        getFile(name).read((int) offset, target, targetIndex, length);
    }

    @Override
    public synchronized void write(String name, long offset, byte[] source, int length) {
        Blocks.checkAligned(offset, length, getBlockBytes());
        SimulatedFile file = getFile(name);
        int start = Math.toIntExact(offset);
        beginOperation("write", name, () -> {
            int sectorCount = random.nextInt(length / getBlockBytes() + 1);
            file.write(start, Arrays.copyOf(source, sectorCount * getBlockBytes()));
        });
        file.write(start, Arrays.copyOf(source, length));
        writtenByteCount += length;
    }

    @Override
    public synchronized void sync(String name) {
        SimulatedFile file = getFile(name);
        beginOperation("sync", name, () -> file.crash(random));
        file.sync();
    }

    @Override
    public synchronized void rename(String sourceName, String targetName) {
        beginOperation("rename", sourceName, () -> {});
        changeDirectory(new DirectoryChange(sourceName, targetName, getFile(sourceName)));
    }

    @Override
    public synchronized void delete(String name) {
        beginOperation("delete", name, () -> {});
        changeDirectory(new DirectoryChange(name, null, getFile(name)));
    }

    @Override
    public synchronized void syncDirectory() {
        beginOperation("sync", "the directory", () -> {});
        unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.clear();
    }

    @Override
    public synchronized long generateId() {
        return idRandom.nextLong();
    }

    @Override
    public String toString() {
        return "simulated disk";
    }

    private void beginOperation(String verb, String name, Runnable effectOfFailure) {
        if (poweredOff) {
            throw new StorageException("cannot " + verb + " " + name + ": simulated power loss");
        }
        if (++operationCount == failingOperation) {
            poweredOff = failureCutsPower;
            effectOfFailure.run();
            throw new StorageException("cannot " + verb + " " + name + ": simulated I/O error");
        }
    }

    private void changeDirectory(DirectoryChange change) {
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    private SimulatedFile getFile(String name) {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new StorageException("file " + name + " does not exist");
        }
        return file;
    }

    private void checkRange(String name, long offset, long length) {
        if (offset < 0 || length < 0 || offset + length > getSize(name)) {
            throw new StorageException("offset %d and length %d are outside %s, which has %d bytes"
                    .formatted(offset, length, name, getSize(name)));
        }
    }
}
