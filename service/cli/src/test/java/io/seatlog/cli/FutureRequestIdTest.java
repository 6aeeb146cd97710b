package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.seatlog.api.Command;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatState;
import io.seatlog.client.SeatCommand;
import io.seatlog.config.ReplicaConfig;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FutureRequestIdTest {
    private static final Instant REQUEST_TIME = Instant.parse("3000-01-01T00:00:00Z");
    private static final UUID REQUEST_ID = new UUID(REQUEST_TIME.toEpochMilli() << 16 | 0x7000, Long.MIN_VALUE);
    private static final String PROBLEM_PATTERN =
            " has the time " + REQUEST_TIME + "; expected at most 10 s after the cluster's time 2\\d{3}-\\S+Z";

    @Test
    void everyInterfaceNamesBothTimes(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            // The client library uses the stream.
            assertThatThrownBy(cluster.client.submit(REQUEST_ID, SeatCommand.hold(42, Duration.ofHours(1), 1))::get)
                    .cause()
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageMatching("request_id" + PROBLEM_PATTERN);
            checkUnaryCall(cluster.config.replicas().getFirst());
            checkHttpCall(cluster);

            CliResult result =
                    CliResult.runCommand("hold", "--config", directory, "--request-id", REQUEST_ID, "--owner", 42, 1);
            assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
            assertThat(result.errors()).containsPattern(PROBLEM_PATTERN);

            assertThat(cluster.client.getSeat(1).join().getState()).isEqualTo(SeatState.FREE);
        }
    }

    private static void checkUnaryCall(ReplicaConfig replica) {
        Command command = Command.newBuilder()
                .setRequestId(REQUEST_ID.toString())
                .setOperation(Operation.HOLD)
                .addSeats(1)
                .setOwner(42)
                .setTtlMs(3_600_000)
                .build();
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        replica.host(), replica.grpcPort(), InsecureChannelCredentials.create())
                .build();
        try {
            assertThatThrownBy(() -> SeatLogGrpc.newBlockingStub(channel).submit(command))
                    .hasMessageMatching("INVALID_ARGUMENT: request_id" + PROBLEM_PATTERN);
        } finally {
            channel.shutdownNow();
        }
    }

    private static void checkHttpCall(InProcessCluster cluster) throws Exception {
        String body = """
                {"requestId": "%s", "operation": "hold", "seats": [1], "owner": 42, "ttlMs": 3600000}
                """.formatted(REQUEST_ID);
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> response = http.send(
                    HttpRequest.newBuilder(cluster.createUri("/v1/commands"))
                            .header("Content-Type", "application/json")
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).isEqualTo(400);
            assertThat(response.body()).containsPattern("requestId" + PROBLEM_PATTERN);
        }
    }
}
