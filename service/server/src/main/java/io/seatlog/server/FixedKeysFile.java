package io.seatlog.server;

import io.seatlog.config.ClusterConfig;
import io.seatlog.storage.DurableFiles;
import io.seatlog.storage.WrongOwnerException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The values that cannot change for a data directory, as text. Storage compares only their hash, so this file decides
 * nothing: it lets the error name the value that differs.
 */
public final class FixedKeysFile {
    public static final String FILE_NAME = "fixed-keys";
    private static final String NAME_PREFIX = "--name = ";
    private static final Logger LOGGER = LoggerFactory.getLogger(FixedKeysFile.class);

    private final Path dataDirectory;
    private final List<String> configuredLines = new ArrayList<>();

    FixedKeysFile(ClusterConfig config, String name, Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        configuredLines.add(NAME_PREFIX + name);
        configuredLines.addAll(config.listFixedKeys());
    }

    /** Call it once storage has accepted the configuration. */
    void saveValues() {
        if (readStoredLines(dataDirectory).equals(configuredLines)) {
            return;
        }
        try {
            DurableFiles.replaceFile(dataDirectory.resolve(FILE_NAME), String.join("\n", configuredLines) + "\n");
        } catch (IOException exception) {
            LOGGER.warn("Cannot write {} in {}: {}", FILE_NAME, dataDirectory, exception.toString());
        }
    }

    IllegalArgumentException createMismatchError(WrongOwnerException cause) {
        List<String> storedLines = readStoredLines(dataDirectory);
        List<String> oldLines = listMissingLines(storedLines, configuredLines);
        String difference = oldLines.isEmpty()
                ? "another value for one of: " + String.join(", ", configuredLines)
                : String.join(", ", oldLines) + ", but this start has "
                        + String.join(", ", listMissingLines(configuredLines, storedLines));
        return new IllegalArgumentException(
                dataDirectory + " belongs to another replica, cluster or configuration. It was created with "
                        + difference + ". Correct that or --data-dir; see docs/configuration.md#what-can-change",
                cause);
    }

    /** For the tools that read any replica's directory: names the stored values that differ from {@code config}. */
    public static Optional<String> describeDifference(ClusterConfig config, Path dataDirectory) {
        List<String> storedLines = readStoredLines(dataDirectory).stream()
                .filter(line -> !line.startsWith(NAME_PREFIX))
                .toList();
        List<String> oldLines = listMissingLines(storedLines, config.listFixedKeys());
        return oldLines.isEmpty()
                ? Optional.empty()
                : Optional.of(dataDirectory + " was created with " + String.join(", ", oldLines) + ", but --config has "
                        + String.join(", ", listMissingLines(config.listFixedKeys(), storedLines)));
    }

    private static List<String> listMissingLines(List<String> lines, List<String> otherLines) {
        return lines.stream().filter(line -> !otherLines.contains(line)).toList();
    }

    /** A directory that no start of 0.5.0 or later has opened lacks the file. */
    private static List<String> readStoredLines(Path dataDirectory) {
        try {
            return Files.readAllLines(dataDirectory.resolve(FILE_NAME));
        } catch (IOException _) {
            return List.of();
        }
    }
}
