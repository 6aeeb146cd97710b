package io.seatlog.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.seatlog.config.FileErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Pattern;

/** The file {@code pid} in a replica's directory. */
public final class PidFile {
    /** A process's start time is derived from the boot time, which is imprecise. */
    private static final Duration START_TIME_TOLERANCE = Duration.ofSeconds(10);

    private static final Pattern DATA_DIRECTORY_OPTION = Pattern.compile("\0--data-dir[=\0]([^\0]+)");

    private final Path file;
    private final Path replicaDirectory;

    public PidFile(Path replicaDirectory) {
        this.file = replicaDirectory.resolve("pid");
        this.replicaDirectory = replicaDirectory;
    }

    /** Replaces the file atomically, so that no reader sees it empty. */
    public void write(long pid) throws IOException {
        Path temporaryFile =
                file.resolveSibling("pid." + ProcessHandle.current().pid());
        try {
            Files.writeString(temporaryFile, pid + "\n");
            Files.move(temporaryFile, file, ATOMIC_MOVE);
        } catch (IOException exception) {
            // A supervisor that keeps restarting a replica on a full disk would otherwise leave a file each time.
            Files.deleteIfExists(temporaryFile);
            throw FileErrors.addPath(exception, file);
        }
    }

    /**
     * Returns the replica's process, if it runs. The file outlives the process, whose ID may be reused, and it may have been
     * copied. So the process must also be older than the file, and have this directory as its {@code --data-dir}.
     */
    public Optional<ProcessHandle> findProcess() {
        try {
            long pid = Long.parseLong(Files.readString(file).strip());
            Instant latestStart = Files.getLastModifiedTime(file).toInstant().plus(START_TIME_TOLERANCE);
            return ProcessHandle.of(pid)
                    .filter(process -> process.info()
                            .startInstant()
                            .filter(latestStart::isAfter)
                            .isPresent())
                    .filter(process -> findDataDirectory(process)
                            .filter(this::mayBeReplicaDirectory)
                            .isPresent());
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }

    private static Optional<Path> findDataDirectory(ProcessHandle process) {
        String arguments = String.join("\0", process.info().arguments().orElse(new String[0]));
        return DATA_DIRECTORY_OPTION
                .matcher(arguments)
                .results()
                .findFirst()
                .map(match -> Path.of("/proc/" + process.pid() + "/cwd").resolve(match.group(1)));
    }

    private boolean mayBeReplicaDirectory(Path dataDirectory) {
        try {
            return Files.isSameFile(dataDirectory, replicaDirectory);
        } catch (IOException _) {
            // The directory was renamed, or the path is relative on a system without /proc.
            return true;
        }
    }
}
