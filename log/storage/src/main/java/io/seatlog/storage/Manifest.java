package io.seatlog.storage;

import static io.seatlog.storage.ManifestCopy.FORMAT_VERSION;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small value that is replaced atomically without a file system metadata change. Two copies are overwritten one after
 * the other, so a crash tears at most one, and both are equal whenever a caller relies on the value.
 *
 * <p>The manifests of the log and of the snapshot name their owner and their directory, and identify the content of all
 * other files. Reading either one checks both, so that files of two directories never open together.
 */
final class Manifest {
    /** Accepts the files of every owner, and keeps their owner. */
    static final long ANY_OWNER = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);

    private final Disk disk;
    private final String filePrefix;
    private final String primaryName;
    private final String secondaryName;
    private long owner;
    private long directoryId;
    private @Nullable ManifestCopy current;

    /** The copy that does not hold {@link #current}. */
    private @Nullable String staleName;

    /** Every other file whose name starts with {@code filePrefix} must be created after {@link #repairCopies}. */
    Manifest(Disk disk, String filePrefix, long owner) {
        this.disk = disk;
        this.filePrefix = filePrefix;
        this.primaryName = filePrefix + "manifest-0";
        this.secondaryName = filePrefix + "manifest-1";
        this.owner = owner;
    }

    /** Returns the content of the newer copy, which is empty on a new disk. Changes no file. */
    ByteBuffer readContent() {
        Map<String, ManifestCopy> copies = readAllCopies();
        ManifestCopy primary = copies.get(primaryName);
        ManifestCopy secondary = copies.get(secondaryName);
        boolean isPrimaryStale = primary == null || (secondary != null && secondary.sequence() > primary.sequence());
        current = isPrimaryStale ? secondary : primary;
        if (current == null) {
            if (StorageFiles.listStorageFiles(disk).stream().anyMatch(this::isDataFile)) {
                throw new CorruptedStorageException(
                        "%s: %s and %s are both damaged or missing".formatted(disk, primaryName, secondaryName));
            }
            return ByteBuffer.allocate(0);
        }
        // An owner migrates the snapshot manifest before that of the log.
        if (current.version() == 1
                && filePrefix.equals(StorageFiles.SNAPSHOT_PREFIX)
                && copies.values().stream().anyMatch(copy -> copy.owner() != ANY_OWNER)) {
            throw new CorruptedStorageException(disk + ": " + primaryName + " has an older format than the log");
        }
        staleName = isPrimaryStale ? primaryName : current.equals(secondary) ? null : secondaryName;
        return current.content().duplicate();
    }

    /** Returns the format version of the content that was last read or written. */
    int getVersion() {
        return current == null ? FORMAT_VERSION : current.version();
    }

    /** Makes the result of {@link #readContent} durable in both copies. */
    void repairCopies() {
        disk.create(primaryName);
        disk.create(secondaryName);
        if (current == null) {
            write(new byte[0]);
        } else {
            // After a process kill the valid copy may be unsynced.
            boolean isPrimaryStale = primaryName.equals(staleName);
            disk.sync(isPrimaryStale ? secondaryName : primaryName);
            if (staleName == null) {
                disk.sync(secondaryName);
            } else {
                LOG.info("{}: restoring {} from the other copy", disk, staleName);
                current.writeFile(disk, staleName);
            }
        }
        staleName = null;
        disk.syncDirectory();
    }

    /** Stores the owner with unchanged content, unless it is stored already. Requires {@link #repairCopies}. */
    void storeOwner() {
        if (current != null && current.owner() != owner) {
            writeCopies(current.content());
        }
    }

    void write(byte[] content) {
        writeCopies(ByteBuffer.wrap(content));
    }

    private void writeCopies(ByteBuffer content) {
        if (directoryId == 0) {
            // The other manifest may have been written since this one was read.
            readAllCopies();
        }
        while (directoryId == 0) {
            directoryId = disk.generateId();
        }
        long sequence = current == null ? 1 : current.sequence() + 1;
        current = new ManifestCopy(FORMAT_VERSION, owner, directoryId, sequence, content);
        current.writeFile(disk, primaryName);
        current.writeFile(disk, secondaryName);
    }

    /** Returns the valid copies of both manifests by file name, and adopts their owner and directory ID. */
    private Map<String, ManifestCopy> readAllCopies() {
        List<String> names = disk.listFiles();
        Quarantine.checkNotInterrupted(disk, names);
        Map<String, ManifestCopy> copies = new TreeMap<>();
        for (String name : names) {
            ManifestCopy copy = StorageFiles.isManifest(name) ? ManifestCopy.readFile(disk, name) : null;
            if (copy != null) {
                adoptOwner(name, copy.owner());
                copies.put(name, copy);
            }
        }
        copies.forEach((name, copy) -> adoptDirectoryId(name, copy.directoryId()));
        return copies;
    }

    private void adoptOwner(String name, long storedOwner) {
        owner = owner == ANY_OWNER ? storedOwner : owner;
        if (storedOwner != ANY_OWNER && storedOwner != owner) {
            throw new WrongOwnerException(disk + ": " + name, storedOwner, owner);
        }
    }

    private void adoptDirectoryId(String name, long storedId) {
        directoryId = directoryId == 0 ? storedId : directoryId;
        if (storedId != 0 && storedId != directoryId) {
            throw new CorruptedStorageException("%s: %s has the directory ID %x, but another manifest has %x"
                    .formatted(disk, name, storedId, directoryId));
        }
    }

    private boolean isDataFile(String name) {
        return name.startsWith(filePrefix) && !StorageFiles.isManifest(name);
    }
}
