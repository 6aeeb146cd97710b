package io.seatlog.config;

import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes {@code cluster.toml}. */
public final class ConfigFile {
    private ConfigFile() {}

    /** @throws IllegalArgumentException if the content is invalid; the message names the file, the key and the value */
    public static ClusterConfig loadConfig(Path file) throws IOException {
        return ConfigParser.parseFile(file);
    }

    /** Keeps the comments, unlike a load and a save. */
    public static void copyConfig(Path file, Path copy) throws IOException {
        DurableFiles.replaceFile(copy, Files.readString(file));
    }

    /** Creates or replaces {@code file}, atomically and durably. */
    public static void saveConfig(ClusterConfig config, Path file) throws IOException {
        DurableFiles.replaceFile(file, ConfigFormatter.formatConfig(config, file));
    }
}
