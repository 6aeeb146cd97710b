package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.StatusRuntimeException;
import io.seatlog.api.CatalogViewsGrpc;
import io.seatlog.api.GetSectionMapRequest;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The burst's responses exceed the replica's 64 MiB, and all are due before the client reads the first. */
@Tag("slow")
class LargeResponseBurstTest extends SmallReplicaFixture {
    private static final int CALL_COUNT = 3000;
    private static final GetSectionMapRequest MAP_REQUEST =
            GetSectionMapRequest.newBuilder().setEventId(1).build();

    @BeforeAll
    static void createEvent() throws InterruptedException {
        requireSuccess(CliResult.runCommand(
                "event", "create", 1, "seated:200000:100", "--config", cluster.getConfigFile(), "--timeout", "60s"));
        waitUntilMapIsServed();
    }

    private static void waitUntilMapIsServed() throws InterruptedException {
        var stub = CatalogViewsGrpc.newBlockingStub(healthyChannel);
        while (catchThrowableOfType(StatusRuntimeException.class, () -> stub.getSectionMap(MAP_REQUEST)) != null) {
            Thread.sleep(100);
        }
    }

    @Test
    void burstOfMapsKeepsItsConnection() throws Exception {
        StallingClient client = connectClient();
        client.setStreamWindow(0);

        for (int index = 0; index < CALL_COUNT; index++) {
            client.startCall(CatalogViewsGrpc.getGetSectionMapMethod());
            client.writeMessage(MAP_REQUEST.toByteArray(), false);
        }
        client.halfCloseCalls(CALL_COUNT);

        assertThat(client.isConnected()).isTrue();
        waitUntilMapIsServed();
    }
}
