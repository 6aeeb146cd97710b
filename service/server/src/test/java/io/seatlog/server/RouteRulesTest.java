package io.seatlog.server;

import static io.seatlog.server.HttpTestClient.formatGet;
import static io.seatlog.server.HttpTestClient.formatPost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.server.HttpTestClient.Response;
import io.seatlog.server.http.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that hold for every HTTP route and gRPC service of a real replica. */
@Timeout(60)
@Tag("slow")
class RouteRulesTest {
    @TempDir
    static Path directory;

    private static SingleReplica replica;
    private static ManagedChannel channel;

    @BeforeAll
    static void startReplica() throws Exception {
        replica = new SingleReplica(directory, false);
        channel = FrontEndFixture.openChannel(replica.self.grpcPort());
    }

    @AfterAll
    static void stopReplica() {
        channel.shutdownNow();
        replica.close();
    }

    private static Response sendRequest(String request) throws IOException {
        try (var client = new HttpTestClient(replica.self.httpPort())) {
            return client.sendRequest(request);
        }
    }

    private static String formatRevalidation(String path, String entityTags) {
        return formatGet(path).replace("Host", "If-None-Match: " + entityTags + "\r\nHost");
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/seats/1,200,no-store",
        "/health/ready,200,no-store",
        "/metrics,200,no-store",
        "/v1/overview,200,no-store",
        "/v1/seat-map,200,max-age=1",
        "/,200,no-cache",
        "/v1/seat-map?firstSeat=-1,400,no-store",
        "/v1/seat-map?firstSeat=1&firstSeat=1,400,no-store",
        "/v1/commands,405,no-store",
        "/none?x,404,no-store",
        "http://seats.example/,403,no-store"
    })
    void responseHasItsCacheDirectiveAndTheMarker(String path, int status, String directive) throws IOException {
        Response response = sendRequest(formatGet(path));
        assertThat(response.status()).isEqualTo(status);
        assertThat(response.headers()).containsEntry("Cache-Control", directive);
        assertThat(response.headers()).containsEntry(ResponseMarker.NAME, ResponseMarker.VALUE);
        assertThat(response.headers().get("Vary")).isEqualTo(directive.equals("no-store") ? null : "authorization");
    }

    @Test
    void entityTagOfSeatMapChangesOnlyWithItsSeats() throws Exception {
        String path = "/v1/seat-map?seatCount=8";
        String entityTag = sendRequest(formatGet(path)).headers().get("ETag");
        for (String entityTags : List.of(entityTag, "\"other\", W/" + entityTag)) {
            Response unchanged = sendRequest(formatRevalidation(path, entityTags));
            assertThat(unchanged.status()).isEqualTo(304);
            assertThat(unchanged.headers()).containsEntry("ETag", entityTag).containsKey("Seatlog-As-Of-Ms");
        }

        sendRequest(formatPost("""
                {"requestId": "%s", "operation": "hold", "seats": [3], "owner": 1, "ttlMs": 600000}""".formatted(FrontEndFixture.createRequestId())));
        while (sendRequest(formatRevalidation(path, entityTag)).status() == 304) {
            Thread.sleep(20);
        }
        assertThat(sendRequest(formatGet(path)).headers().get("ETag")).isNotEqualTo(entityTag);
    }

    @Test
    void everyRouteRejectsAnUnknownParameter() throws IOException {
        List<Route> routes = replica.server.listRoutes();
        assertThat(routes).extracting(Route::pathTemplate).contains("/v1/seats/{seat}", "/v1/commands", "/");
        for (Route route : routes) {
            String path = route.pathTemplate().replaceAll("\\{\\w+}", "1");
            Response response = sendRequest(
                    formatGet(path + "?at=1").replace("GET", route.method().name()));
            assertThat(response.body()).as(path).contains("parameter is \\\"at\\\"");
            assertThat(response.status()).isEqualTo(400);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SeatLog", "ChangeFeed", "SeatMaps", "Backups"})
    void everyServiceHasAHealthStatus(String name) throws InterruptedException {
        var request =
                HealthCheckRequest.newBuilder().setService("seatlog.v1." + name).build();
        FrontEndFixture.waitUntil(
                () -> HealthGrpc.newBlockingStub(channel).check(request).getStatus() == ServingStatus.SERVING);
    }

    @Test
    void grpcErrorsHaveTheMarker() {
        assertMarkedFailure(
                Status.Code.INVALID_ARGUMENT,
                () -> SeatLogGrpc.newBlockingStub(channel)
                        .getSeat(GetSeatRequest.newBuilder().setSeat(-1).build()));
        assertMarkedFailure(
                Status.Code.UNIMPLEMENTED,
                () -> FaultInjectionGrpc.newBlockingStub(channel).setFaults(Faults.getDefaultInstance()));
    }

    private static void assertMarkedFailure(Status.Code expectedCode, Runnable call) {
        StatusRuntimeException failure = catchThrowableOfType(StatusRuntimeException.class, call::run);
        assertThat(failure.getStatus().getCode()).isEqualTo(expectedCode);
        assertThat(failure.getTrailers().get(Metadata.Key.of(ResponseMarker.NAME, Metadata.ASCII_STRING_MARSHALLER)))
                .isEqualTo(ResponseMarker.VALUE);
    }
}
