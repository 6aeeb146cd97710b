package io.seatlog.config;

import io.seatlog.core.model.Thresholds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.dataformat.toml.TomlMapper;

/** Reads {@code cluster.toml}. */
final class ConfigParser {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final int MAX_SEARCHED_VALUE_LINES = 100;
    private static final TomlMapper MAPPER = new TomlMapper();

    private ConfigParser() {}

    static ClusterConfig parseFile(Path file) throws IOException {
        if (Files.size(file) > MAX_FILE_BYTES) {
            throw new IllegalArgumentException(
                    file + " has " + Files.size(file) + " bytes: expected at most " + MAX_FILE_BYTES);
        }
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replaceFirst("^\uFEFF", "");
        if (text.indexOf('\0') >= 0) {
            throw new IllegalArgumentException(file + " contains NUL bytes, as UTF-16 does: save it as UTF-8");
        }
        try {
            return parseCluster(new TomlTable(MAPPER.readTree(text), ""), file);
        } catch (JacksonException exception) {
            throw new IllegalArgumentException(file + ": " + describeSyntaxError(exception, text), exception);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
        }
    }

    private static String describeSyntaxError(JacksonException exception, String text) {
        TokenStreamLocation location = exception.getLocation();
        String cause = exception.getOriginalMessage();
        if (location == null || location.getLineNr() < 1) {
            return "invalid TOML: " + cause;
        }
        int lineNumber = "Duplicate key".equals(cause)
                ? findLastKeyLineNumber(text.substring(0, (int) location.getCharOffset()))
                : location.getLineNr();
        String line = text.lines().skip(lineNumber - 1).findFirst().orElse("");
        return "invalid TOML at line " + lineNumber + " (" + FileErrors.escapeInvisibleCharacters(line.strip()) + "): "
                + cause;
    }

    /** Jackson locates a duplicate key at the token after its value, where {@code precedingText} ends. */
    private static int findLastKeyLineNumber(String precedingText) {
        List<String> lines = precedingText.lines().map(String::strip).toList();
        int endIndex = lines.size();
        while (endIndex > 1
                && (lines.get(endIndex - 1).isEmpty() || lines.get(endIndex - 1).startsWith("#"))) {
            endIndex--;
        }
        // A value can span lines. Its key starts the shortest suffix that is valid by itself.
        for (int index = endIndex - 1; index >= Math.max(0, endIndex - MAX_SEARCHED_VALUE_LINES); index--) {
            if (isValidToml(String.join("\n", lines.subList(index, endIndex)))) {
                return index + 1;
            }
        }
        // No suffix is valid if the duplicate is inside an inline table.
        return endIndex;
    }

    private static boolean isValidToml(String text) {
        try {
            MAPPER.readTree(text);
            return true;
        } catch (JacksonException _) {
            return false;
        }
    }

    private static ClusterConfig parseCluster(TomlTable table, Path file) {
        Optional<String> clusterId = table.findString("cluster_id");
        Optional<String> backupChecksum = table.findString("backup_checksum");
        Optional<Integer> f = table.findInt("f");
        Optional<Integer> e = table.findInt("e");
        var settings = new EnumMap<Setting, Long>(Setting.class);
        for (Setting setting : Setting.values()) {
            Optional<Long> value = setting.hasChoices()
                    ? table.findString(setting.getKey()).map(setting::parseChoice)
                    : table.findLong(setting.getKey());
            value.ifPresent(number -> settings.put(setting, number));
        }
        List<TomlTable> replicaTables = table.findTables("replicas");
        Optional<TomlTable> emulationTable = table.findTable("emulation");
        Optional<TomlTable> securityTable = table.findTable("security");
        Optional<Long> epochNumber = table.findLong("epoch");
        Optional<TomlTable> firstEpochTable = table.findTable("first_epoch");
        table.rejectUnknownKeys();
        Optional<EpochConfig> epoch = epochNumber.isEmpty() && firstEpochTable.isEmpty()
                ? Optional.empty()
                : Optional.of(parseEpoch(
                        table.requireValue("epoch", epochNumber),
                        table.requireValue("first_epoch", firstEpochTable),
                        replicaTables));
        var config = new ClusterConfig(
                parseClusterId(table.requireValue("cluster_id", clusterId)),
                replicaTables.stream().map(ConfigParser::parseReplica).toList(),
                resolveThresholds(replicaTables.size(), f, e),
                settings,
                Optional.empty(),
                securityTable.map(security -> parseSecurity(security, file)),
                backupChecksum,
                epoch);
        return emulationTable
                .map(emulation -> config.withEmulation(parseEmulation(emulation, config.getFirstNames(), file)))
                .orElse(config);
    }

    private static EpochConfig parseEpoch(long number, TomlTable firstEpoch, List<TomlTable> replicaTables) {
        Optional<List<String>> names = firstEpoch.findStrings("replicas");
        Optional<Integer> f = firstEpoch.findInt("f");
        Optional<Integer> e = firstEpoch.findInt("e");
        firstEpoch.rejectUnknownKeys();
        List<String> firstNames = firstEpoch.requireValue("replicas", names);
        return new EpochConfig(
                number,
                replicaTables.stream()
                        .map(table -> table.requireValue("id", table.findInt("id")))
                        .toList(),
                firstNames,
                new Thresholds(firstNames.size(), firstEpoch.requireValue("f", f), firstEpoch.requireValue("e", e)));
    }

    private static Thresholds resolveThresholds(int replicaCount, Optional<Integer> f, Optional<Integer> e) {
        if (replicaCount < 1 || replicaCount > Thresholds.MAX_REPLICA_COUNT) {
            throw new IllegalArgumentException(
                    "replicas has " + replicaCount + " entries: expected 1 to " + Thresholds.MAX_REPLICA_COUNT);
        }
        int maxFailures = f.orElse(Thresholds.createDefault(replicaCount).maxFailures());
        return e.isPresent()
                ? new Thresholds(replicaCount, maxFailures, e.get())
                : Thresholds.createDefault(replicaCount, maxFailures);
    }

    private static UUID parseClusterId(String text) {
        // UUID.fromString also accepts truncated groups, which would hide a typing error.
        if (!text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
            throw Checks.createError("cluster_id", text, "a UUID");
        }
        return UUID.fromString(text);
    }

    private static ReplicaConfig parseReplica(TomlTable table) {
        Optional<String> name = table.findString("name");
        String host = table.findString("host").orElse(ReplicaConfig.DEFAULT_HOST);
        Optional<Integer> peerPort = table.findInt("peer_port");
        Optional<Integer> grpcPort = table.findInt("grpc_port");
        Optional<Integer> httpPort = table.findInt("http_port");
        table.rejectUnknownKeys();
        return new ReplicaConfig(
                table.requireValue("name", name),
                host,
                table.requireValue("peer_port", peerPort),
                table.requireValue("grpc_port", grpcPort),
                table.requireValue("http_port", httpPort));
    }

    private static SecurityConfig parseSecurity(TomlTable table, Path file) {
        Optional<String> directory = table.findString("directory");
        table.rejectUnknownKeys();
        return new SecurityConfig(file.resolveSibling(table.requireValue("directory", directory)));
    }

    private static EmulationConfig parseEmulation(TomlTable table, List<String> names, Path file) {
        double lossRatio = table.findDouble("loss_ratio").orElse(0.0);
        double lossBurstLength = table.findDouble("loss_burst_length").orElse(1.0);
        int jitterMillis = table.findInt("jitter_ms").orElse(0);
        Optional<Path> peerTlsDirectory = table.findString("peer_tls_directory")
                .map(text -> file.toAbsolutePath().resolveSibling(text).normalize());
        Optional<TomlTable> rttTable = table.findTable("rtt_ms");
        table.rejectUnknownKeys();
        int[][] rttMillis = rttTable.map(matrix -> parseRttMatrix(matrix, names))
                .orElseGet(() -> new int[names.size()][names.size()]);
        return new EmulationConfig(rttMillis, lossRatio, lossBurstLength, jitterMillis, peerTlsDirectory);
    }

    /** Requires each pair in at least one direction. */
    private static int[][] parseRttMatrix(TomlTable table, List<String> names) {
        int count = names.size();
        Integer[][] givenMillis = new Integer[count][count];
        for (int row = 0; row < count; row++) {
            Optional<TomlTable> rowTable = table.findTable(names.get(row));
            if (rowTable.isPresent()) {
                givenMillis[row] = names.stream()
                        .map(name -> rowTable.get().findInt(name).orElse(null))
                        .toArray(Integer[]::new);
                rowTable.get().rejectUnknownKeys();
            }
        }
        table.rejectUnknownKeys();
        int[][] rttMillis = new int[count][count];
        for (int row = 0; row < count; row++) {
            for (int column = 0; column < count; column++) {
                Integer value = givenMillis[row][column] != null ? givenMillis[row][column] : givenMillis[column][row];
                if (value != null) {
                    rttMillis[row][column] = value;
                } else if (row != column) {
                    throw new IllegalArgumentException(
                            EmulationConfig.getRttKey(names.get(row), names.get(column)) + " is missing");
                }
            }
        }
        return rttMillis;
    }
}
