package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.api.ReplicaStatus;
import io.seatlog.cluster.AdminConnection;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "status", description = "Show the state of every replica. Exits with 4 if none accepts commands.")
final class StatusCommand extends ClientCommand {
    /** A paused replica should not delay the report on the others for the whole timeout. */
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Wait up to this long until every replica accepts commands and has warmed up;"
                    + " otherwise exit with 4. 0s checks once.")
    private @Nullable Duration maxWait;

    @Option(
            names = "--except",
            paramLabel = "NAME",
            description = "With --wait: do not require this replica, which is down or is changing its address.")
    private @Nullable String excludedName;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (excludedName != null) {
            checkArgument(maxWait != null, "--except %s requires --wait", excludedName);
            ReplicaConfig excluded = connection.loadConfig().getReplica(excludedName);
            checkArgument(
                    !connection.loadReplicas().equals(List.of(excluded)),
                    "--except %s leaves no replica to wait for",
                    excludedName);
        }
        long startNanos = System.nanoTime();
        List<ReplicaProbe> probes = ReplicaProbe.probeReplicas(connection, MAX_TIMEOUT);
        while (maxWait != null && !areAllWarm(probes) && System.nanoTime() - startNanos < maxWait.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            probes = ReplicaProbe.probeReplicas(connection, MAX_TIMEOUT);
        }
        long readyCount =
                probes.stream().filter(probe -> probe.status().getReady()).count();

        var table = new TextTable("REPLICA", "GRPC", "VERSION", "STATE", "EXECUTION LAG", "SUSPECTS");
        ObjectNode json = OutputOptions.createJsonObject().put("readyCount", readyCount);
        ArrayNode replicasJson = json.putArray("replicas");
        probes.forEach(probe -> addReplica(probe, table, replicasJson.addObject()));
        String notices = probes.stream()
                .flatMap(probe -> probe.status().getNoticesList().stream()
                        .map(notice -> probe.replica().name() + ": " + notice + "\n"))
                .collect(Collectors.joining());
        output.printResult(
                table + "\n" + notices + readyCount + " of " + probes.size() + " replicas accept commands", json);
        probes.stream()
                .filter(probe -> !probe.error().isEmpty())
                .forEach(probe -> output.printError(probe.describeState()));
        return (maxWait == null ? readyCount > 0 : areAllWarm(probes))
                ? ExitCode.OK
                : ReplicaProbe.selectExitCode(probes);
    }

    private boolean areAllWarm(List<ReplicaProbe> probes) {
        return probes.stream()
                .filter(probe -> !probe.replica().name().equals(excludedName))
                .map(ReplicaProbe::status)
                .allMatch(status -> status.getReady() && !AdminConnection.isWarmingUp(status));
    }

    private static void addReplica(ReplicaProbe probe, TextTable table, ObjectNode json) {
        ReplicaStatus status = probe.status();
        Long lagMicros = status.getMetricsMap().get("execution_lag_micros");
        table.addRow(
                probe.replica().name(),
                probe.getAddress(),
                status.getVersion(),
                status.getState() + (AdminConnection.isWarmingUp(status) ? " (warming up)" : ""),
                lagMicros == null ? "" : lagMicros / 1000 + " ms",
                String.join(", ", status.getSuspectedReplicasList()));
        json.put("name", probe.replica().name())
                .put("address", probe.getAddress())
                .put("ready", status.getReady())
                .put("state", status.getState());
        if (probe.error().isEmpty()) {
            json.put("version", status.getVersion());
        } else {
            json.put("error", probe.error());
        }
        status.getSuspectedReplicasList().forEach(json.putArray("suspectedReplicas")::add);
        status.getNoticesList().forEach(json.putArray("notices")::add);
        new TreeMap<>(status.getMetricsMap()).forEach(json.putObject("metrics")::put);
    }
}
