package io.seatlog.cli;

import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option --trust-disk. Two consecutive starts cannot use it, so it cannot stay in a unit file or a script. */
final class DiskConfirmation {
    private static final String RECORD_FILE = "trust-disk-used";

    @Option(
            names = "--trust-disk",
            description =
                    "For this start only, confirm that the disk was not rolled back, so that the replica votes"
                            + " after a reboot without waiting for its peers. A wrong confirmation can lose acknowledged commands.")
    boolean isGiven;

    void requireFirstUse(Path dataDirectory) {
        if (Files.exists(dataDirectory.resolve(RECORD_FILE))) {
            throw new IllegalArgumentException("--trust-disk holds for one start, and the previous start in "
                    + dataDirectory
                    + " used it too. Remove it from the command; to confirm the disk again, first delete "
                    + dataDirectory.resolve(RECORD_FILE));
        }
    }

    void recordStart(Path dataDirectory) throws IOException {
        Path record = dataDirectory.resolve(RECORD_FILE);
        if (isGiven) {
            DurableFiles.createFile(record, "");
        } else {
            // If it came back after a power loss, it would block the confirmation that is then needed.
            DurableFiles.deleteIfExists(record);
        }
    }
}
