package io.seatlog.cli;

import com.google.common.collect.Comparators;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.AdminConnection;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "status", description = "Show the state of every replica. Exits with 4 if none accepts commands.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class StatusCommand implements Callable<Integer> {
    /** A paused replica should not delay the report on the others for the whole timeout. */
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(5);

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        List<ReplicaConfig> replicas = connection.loadReplicas();
        ClientCredentials credentials = connection.loadCredentials();
        Duration timeout = Comparators.min(connection.getTimeout(), MAX_TIMEOUT);
        List<ReplicaStatus> statuses = replicas.stream()
                .gather(Gatherers.mapConcurrent(replicas.size(), replica -> fetchStatus(replica, credentials, timeout)))
                .toList();
        long readyCount = statuses.stream().filter(ReplicaStatus::getReady).count();

        var table = new TextTable("REPLICA", "GRPC", "STATE", "EXECUTION LAG", "SUSPECTS");
        ObjectNode json = OutputOptions.createJsonObject().put("readyCount", readyCount);
        ArrayNode replicasJson = json.putArray("replicas");
        for (int index = 0; index < replicas.size(); index++) {
            addReplica(replicas.get(index), statuses.get(index), table, replicasJson.addObject());
        }
        output.printResult(table + "\n" + readyCount + " of " + replicas.size() + " replicas accept commands", json);
        return readyCount > 0 ? ExitCode.OK : ExitCode.REFUSED;
    }

    private static ReplicaStatus fetchStatus(ReplicaConfig replica, ClientCredentials credentials, Duration timeout) {
        try (var admin = new AdminConnection(replica, credentials)) {
            return admin.requireStatus(timeout);
        } catch (StatusRuntimeException exception) {
            boolean isRejected = ClientCredentials.isCredentialFailure(exception.getStatus());
            return ReplicaStatus.newBuilder()
                    .setState(isRejected ? "UNAUTHENTICATED" : "UNREACHABLE")
                    .build();
        }
    }

    private static void addReplica(ReplicaConfig replica, ReplicaStatus status, TextTable table, ObjectNode json) {
        String address = replica.host() + ":" + replica.grpcPort();
        Long lagMicros = status.getMetricsMap().get("execution_lag_micros");
        table.addRow(
                replica.name(),
                address,
                status.getState(),
                lagMicros == null ? "" : lagMicros / 1000 + " ms",
                String.join(", ", status.getSuspectedReplicasList()));
        json.put("name", replica.name())
                .put("address", address)
                .put("ready", status.getReady())
                .put("state", status.getState());
        status.getSuspectedReplicasList().forEach(json.putArray("suspectedReplicas")::add);
        new TreeMap<>(status.getMetricsMap()).forEach(json.putObject("metrics")::put);
    }
}
