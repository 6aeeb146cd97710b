package io.seatlog.storage;

import java.util.regex.Pattern;

/** The names of the files that this module owns. All other files in a directory are ignored. */
final class StorageFiles {
    static final String WAL_PREFIX = "wal-";
    static final String SEGMENT_PREFIX = WAL_PREFIX + "segment-";
    static final String SNAPSHOT_PREFIX = "snapshot-";
    static final String SNAPSHOT_DATA = SNAPSHOT_PREFIX + "data";

    private static final Pattern NAME =
            Pattern.compile("(wal|snapshot)-manifest-[01]|wal-segment-(0|[1-9][0-9]{0,8})|snapshot-data");

    private StorageFiles() {}

    static boolean isStorageFile(String name) {
        return NAME.matcher(name).matches();
    }
}
