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
        lines.add("# The cluster survives f crashes, and keeps its fast path with up to e.");
        lines.add("f = " + config.thresholds().maxFailures());
        lines.add("e = " + config.thresholds().maxFastPathFailures());
        config.settings().forEach((setting, value) -> {
            lines.add("# " + setting.getDescription());
            lines.add(setting.getKey() + " = " + (setting.hasChoices() ? '"' + setting.getChoice(value) + '"' : value));
        });
        for (ReplicaConfig replica : config.replicas()) {
            lines.add("\n[[replicas]]");
            lines.add("name = \"" + replica.name() + "\"");
            lines.add("host = \"" + replica.host() + "\"");
            lines.add("peer_port = " + replica.peerPort());
            lines.add("grpc_port = " + replica.grpcPort());
            lines.add("http_port = " + replica.httpPort());
        }
        config.security().ifPresent(security -> appendSecurity(lines, security, file));
        config.emulation().ifPresent(emulation -> appendEmulation(lines, emulation, config.getReplicaNames()));
        return lines.toString();
    }

    private static void appendSecurity(StringJoiner lines, SecurityConfig security, Path file) {
        Path directory = file.toAbsolutePath().resolveSibling(".").normalize().relativize(security.directory());
        lines.add("\n# This table enables TLS and client tokens. The path is relative to this file.");
        lines.add("[security]");
        // A JSON string is a valid TOML string.
        lines.add("directory = " + StringNode.valueOf(directory.toString()));
    }

    private static void appendEmulation(StringJoiner lines, EmulationConfig emulation, List<String> names) {
        lines.add("\n# This table enables WAN emulation and fault injection. Omit it in production.");
        lines.add("[emulation]");
        lines.add("loss_ratio = " + BigDecimal.valueOf(emulation.lossRatio()).toPlainString());
        lines.add("jitter_ms = " + emulation.jitterMillis());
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
