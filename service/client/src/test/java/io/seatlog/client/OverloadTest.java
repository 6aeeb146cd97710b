package io.seatlog.client;

import static io.seatlog.client.ClientFixture.waitUntil;
import static io.seatlog.client.ScriptedReplica.answerWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.ClientFixture.Result;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class OverloadTest {
    private static final int[] WIDE_SEATS =
            IntStream.range(1 << 28, (1 << 28) + 64).toArray();

    @AutoClose
    private final ClientFixture fixture = new ClientFixture();

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesWhatItCannotSendToAReplicaThatDoesNotRead(int roundTripMillis) throws Exception {
        fixture.first.readsCommands = false;
        Endpoint endpoint = fixture.first.getEndpoint();
        fixture.client = new BatchClient(
                new ClientOptions(List.of(
                                new Endpoint(endpoint.host(), endpoint.port(), Duration.ofMillis(roundTripMillis))))
                        .withRequestTimeout(Duration.ofSeconds(20))
                        .withAttemptTimeout(ClientFixture.TIMEOUT.multipliedBy(2))
                        .withSilenceTimeout(Duration.ofSeconds(8)),
                fixture);
        waitUntil(() -> fixture.first.streamCount.get() > 0);
        // 20 MB, of which the flow control window and the send buffer take about 6. All arrive in one turn of the loop.
        long lastTag =
                fixture.client.getEventLoop().submit(this::sendWideCommands).get();

        assertThat(fixture.awaitResult(lastTag)).isEqualTo(new Result(Status.OVERLOADED, 100, 0));
        fixture.client.close();
        assertThat(fixture.results.get(1L).status()).isEqualTo(Status.OUTCOME_UNKNOWN);
    }

    private long sendWideCommands() {
        long tag = 0;
        for (int index = 0; index < 60_000; index++) {
            tag = fixture.allocateTag();
            fixture.client.submit(tag, tag, tag, Operation.RELEASE, WIDE_SEATS, WIDE_SEATS.length, tag, 0);
        }
        fixture.client.flush();
        return tag;
    }

    @Test
    void eagerRetriesIgnoreTheRetryDelay() throws Exception {
        // With the delay, the second attempt alone would take most of the test's timeout.
        fixture.replicas.forEach(replica -> replica.script = answerWith(Status.OVERLOADED, 25_000));
        fixture.connectClient(options -> options.withEagerRetries(true).withMaxAttempts(4));
        fixture.sendCommands(20);
        fixture.awaitAllResults();

        assertThat(fixture.results.values()).containsOnly(new Result(Status.OVERLOADED, 25_000, 4));
        assertThat(fixture.countRequests()).isEqualTo(80);
    }
}
