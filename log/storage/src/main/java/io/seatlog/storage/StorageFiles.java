package io.seatlog.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names of the files that this module owns. All other files in a directory are ignored. */
public final class StorageFiles {
    static final String WAL_PREFIX = "wal-";
    static final String SEGMENT_PREFIX = WAL_PREFIX + "segment-";
    static final String SNAPSHOT_PREFIX = "snapshot-";
    public static final String SNAPSHOT_DATA = SNAPSHOT_PREFIX + "data";

    private static final Pattern MANIFEST_NAME = Pattern.compile("(wal|snapshot)-manifest-[01]");
    private static final Pattern DATA_NAME = Pattern.compile("wal-segment-(0|[1-9][0-9]{0,8})|snapshot-data");

    private StorageFiles() {}

    /** Returns the names of the log and snapshot files, without those that {@link Quarantine} has renamed. */
    public static List<String> listStorageFiles(Disk disk) {
        return disk.listFiles().stream().filter(StorageFiles::isStorageFile).toList();
    }

    /** Returns the size of the log's files, with those that await reuse, or 0 if {@code directory} is absent. */
    public static long countLogBytes(Path directory) {
        File[] segments = directory.toFile().listFiles((_, name) -> name.startsWith(SEGMENT_PREFIX));
        return segments == null
                ? 0
                : Arrays.stream(segments).mapToLong(File::length).sum();
    }

    /** Returns the owners in the intact manifests. */
    public static Set<Long> readOwners(Disk disk) {
        return disk.listFiles().stream()
                .filter(StorageFiles::isManifest)
                .map(name -> ManifestCopy.readFile(disk, name))
                .filter(Objects::nonNull)
                .map(ManifestCopy::owner)
                .collect(Collectors.toSet());
    }

    static boolean isStorageFile(String name) {
        return isManifest(name) || DATA_NAME.matcher(name).matches();
    }

    static boolean isManifest(String name) {
        return MANIFEST_NAME.matcher(name).matches();
    }
}
