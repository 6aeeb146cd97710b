package io.seatlog.config;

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

    public static void saveConfig(ClusterConfig config, Path file) throws IOException {
        Files.writeString(file, ConfigFormatter.formatConfig(config, file));
    }
}
