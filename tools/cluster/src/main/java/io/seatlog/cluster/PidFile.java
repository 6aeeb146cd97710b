package io.seatlog.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.seatlog.config.FileErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** The file {@code pid} in a replica's directory. */
public final class PidFile {
    /** A process's start time is derived from the boot time, which is imprecise. */
    private static final Duration START_TIME_TOLERANCE = Duration.ofSeconds(10);

    private final Path file;
    private final String replicaName;

    public PidFile(Path replicaDirectory, String replicaName) {
        this.file = replicaDirectory.resolve("pid");
        this.replicaName = replicaName;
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
     * Returns the replica's process, if it runs. The file outlives the process, whose ID may be reused, so
     * the process must also be older than the file and have the replica's name on its command line.
     */
    public Optional<ProcessHandle> findProcess() {
        return findProcess(replicaName);
    }

    /** Whether the file names the running process of any replica. */
    public boolean isInUse() {
        return findProcess("").isPresent();
    }

    private Optional<ProcessHandle> findProcess(String expectedName) {
        try {
            long pid = Long.parseLong(Files.readString(file).strip());
            Instant latestStart = Files.getLastModifiedTime(file).toInstant().plus(START_TIME_TOLERANCE);
            return ProcessHandle.of(pid).filter(process -> {
                ProcessHandle.Info info = process.info();
                String commandLine = info.commandLine().orElse("");
                return info.startInstant().filter(latestStart::isAfter).isPresent()
                        && commandLine.contains("--name")
                        && commandLine.contains(expectedName);
            });
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }
}
