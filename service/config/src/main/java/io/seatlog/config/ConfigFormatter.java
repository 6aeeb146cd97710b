package io.seatlog.config;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import tools.jackson.databind.node.StringNode;

/**
 * Writes {@code cluster.toml} for people to edit. Jackson's writer has no comments and puts all replicas on one line.
 * Validation leaves no character in a name or host that needs escaping.
 */
final class ConfigFormatter {
    private ConfigFormatter() {}

    static String formatConfig(ClusterConfig config, Path file) {
        var lines = new StringJoiner("\n", "", "\n");
        lines.add("cluster_id = \"" + config.clusterId() + "\"");
        config.backupChecksum().ifPresent(checksum -> lines.add("backup_checksum = \"" + checksum + "\""));
        config.epoch().ifPresent(epoch -> lines.add("epoch = " + epoch.number()));
        lines.add("# The cluster survives f crashes, and keeps its fast path with up to e.");
        lines.add("f = " + config.thresholds().maxFailures());
        lines.add("e = " + config.thresholds().maxFastPathFailures());
        config.settings().forEach((setting, value) -> {
            lines.add("# " + setting.getDescription());
            lines.add(setting.getKey() + " = " + (setting.hasChoices() ? '"' + setting.getChoice(value) + '"' : value));
        });
        for (ReplicaConfig replica : config.replicas()) {
            lines.add("\n[[replicas]]");
            config.epoch().ifPresent(_ -> lines.add("id = " + config.getMemberId(replica.name())));
            lines.add("name = \"" + replica.name() + "\"");
            lines.add("host = \"" + replica.host() + "\"");
            lines.add("peer_port = " + replica.peerPort());
            lines.add("grpc_port = " + replica.grpcPort());
            lines.add("http_port = " + replica.httpPort());
        }
        config.epoch().ifPresent(epoch -> appendFirstEpoch(lines, epoch));
        config.security().ifPresent(security -> appendSecurity(lines, security, file));
        config.emulation().ifPresent(emulation -> appendEmulation(lines, emulation, config.getFirstNames(), file));
        return lines.toString();
    }

    private static void appendFirstEpoch(StringJoiner lines, EpochConfig epoch) {
        lines.add("\n# The cluster as it was created. Its data directories depend on this table, so never edit it.");
        lines.add("[first_epoch]");
        lines.add("replicas = [\"" + String.join("\", \"", epoch.firstNames()) + "\"]");
        lines.add("f = " + epoch.firstThresholds().maxFailures());
        lines.add("e = " + epoch.firstThresholds().maxFastPathFailures());
    }

    private static void appendSecurity(StringJoiner lines, SecurityConfig security, Path file) {
        lines.add("\n# This table enables TLS and client tokens. The path is relative to this file.");
        lines.add("[security]");
        lines.add("directory = " + formatPath(security.directory(), file));
    }

    private static String formatPath(Path path, Path file) {
        Path relativePath =
                file.toAbsolutePath().resolveSibling(".").normalize().relativize(path.toAbsolutePath());
        // A JSON string is a valid TOML string.
        return StringNode.valueOf(relativePath.toString()).toString();
    }

    private static void appendEmulation(StringJoiner lines, EmulationConfig emulation, List<String> names, Path file) {
        lines.add("\n# This table enables WAN emulation and fault injection. Omit it in production.");
        lines.add("[emulation]");
        lines.add("loss_ratio = " + BigDecimal.valueOf(emulation.lossRatio()).toPlainString());
        lines.add("loss_burst_length = " + emulation.lossBurstLength());
        lines.add("jitter_ms = " + emulation.jitterMillis());
        emulation.peerTlsDirectory().ifPresent(path -> lines.add("peer_tls_directory = " + formatPath(path, file)));
        lines.add("\n[emulation.rtt_ms]");
        for (int row = 0; row < names.size() - 1; row++) {
            var cells = new StringJoiner(", ", names.get(row) + " = { ", " }");
            for (int column = row + 1; column < names.size(); column++) {
                cells.add(names.get(column) + " = " + emulation.rttMillis()[row][column]);
            }
            lines.add(cells.toString());
        }
    }
}
