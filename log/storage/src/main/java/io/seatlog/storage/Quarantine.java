package io.seatlog.storage;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Renames damaged files, so that a replica can rejoin empty and an operator can still examine them. */
public final class Quarantine {
    // While this file exists nothing opens, because the files that remain could look like a valid older state.
    private static final String MARKER_FILE = "quarantine-in-progress";
    private static final Pattern DAMAGED_NAME = Pattern.compile("damaged-([0-9]{1,9})-.*");

    private Quarantine() {}

    /**
     * Renames all log and snapshot files, and returns their new prefix {@code damaged-N-}. No log or snapshot store may be
     * in use. After a crash in this method the disk is unchanged, is empty, or throws {@link CorruptedStorageException} on
     * opening until the method is called again.
     */
    public static String moveFilesAside(Disk disk) {
        List<String> names = disk.listFiles();
        int lastNumber = names.stream()
                .map(DAMAGED_NAME::matcher)
                .filter(Matcher::matches)
                .mapToInt(matcher -> Integer.parseInt(matcher.group(1)))
                .max()
                .orElse(0);
        String prefix = "damaged-" + (lastNumber + 1) + "-";
        disk.create(MARKER_FILE);
        disk.syncDirectory();
        names.stream().filter(StorageFiles::isStorageFile).forEach(name -> disk.rename(name, prefix + name));
        disk.syncDirectory();
        disk.delete(MARKER_FILE);
        disk.syncDirectory();
        return prefix;
    }

    /** Returns the files that {@link #moveFilesAside} has given {@code prefix}, under their earlier names and read-only. */
    public static Disk viewDamagedFiles(Disk disk, String prefix) {
        return new DamagedFiles(disk, prefix);
    }

    /** Whether {@link #moveFilesAside} has renamed any file that still exists. */
    public static boolean hasDamagedFiles(Disk disk) {
        return disk.listFiles().stream().anyMatch(DAMAGED_NAME.asMatchPredicate());
    }

    static void checkNotInterrupted(Disk disk, List<String> names) {
        if (names.contains(MARKER_FILE)) {
            throw new CorruptedStorageException(
                    disk + ": " + MARKER_FILE + " exists, so moving damaged files aside did not complete");
        }
    }
}
