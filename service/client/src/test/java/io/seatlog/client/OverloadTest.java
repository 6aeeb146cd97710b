package io.seatlog.client;

import static io.seatlog.client.ClientFixture.waitUntil;
import static io.seatlog.client.ScriptedReplica.answerWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.ClientFixture.Result;
import io.seatlog.client.internal.Dispatcher;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                        .withRequestTimeout(ClientFixture.TIMEOUT.multipliedBy(2))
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
    void doesNotRetryAnOverloadRefusalAfterTheAttemptTimeout() throws Exception {
        fixture.replicas.forEach(replica -> replica.script = answerWith(Status.OVERLOADED, 100));
        fixture.connectClient(
                options -> options.withAttemptTimeout(Duration.ofSeconds(1)).withMaxAttempts(100));

        // The backoff allows 5 attempts in that second; a slow machine adds those that time out.
        Result result = fixture.runCommand();
        assertThat(result.status()).isEqualTo(Status.OVERLOADED);
        assertThat(result.attemptCount()).isLessThan(10);
    }

    @Test
    void saturatedClientRefusesNewCommandsOnlyForAReplicaThatShedsLoad() throws Exception {
        fixture.connectClient(options -> options.withAttemptTimeout(Duration.ofSeconds(10)));
        assertThat(runCommandOnSaturatedLoop()).isEqualTo(new Result(Status.OK, 1, 1));

        fixture.first.script = answerWith(Status.OVERLOADED, 1);
        fixture.runCommand();
        fixture.first.script = ScriptedReplica.EXECUTE;

        assertThat(runCommandOnSaturatedLoop()).isEqualTo(new Result(Status.OVERLOADED, 100, 0));
        assertThat(fixture.first.requests).hasSize(2);
    }

    private Result runCommandOnSaturatedLoop() throws Exception {
        var loop = fixture.client.getEventLoop();
        // No tick runs between two tasks that the loop itself has queued.
        var tag = loop.submit(() -> {
            loop.execute(() -> Uninterruptibles.sleepUninterruptibly(550, TimeUnit.MILLISECONDS));
            return fixture.sendCommands(1);
        });
        return fixture.awaitResult(tag.get());
    }

    @Test
    void tickIntervalOfAnIdleClientIsNotSaturationWithAShortAttemptTimeout() {
        assertThat(Dispatcher.computeMaxTickGapNanos(Duration.ofMillis(200).toNanos()))
                .isGreaterThan(Dispatcher.TICK_NANOS);
        assertThat(Dispatcher.computeMaxTickGapNanos(Duration.ofSeconds(2).toNanos()))
                .isEqualTo(Duration.ofMillis(100).toNanos());
    }

    @Test
    void doesNotRetryALateNoQuorumThatFollowsAnOverloadRefusal() throws Exception {
        fixture.first.script = answerWith(Status.OVERLOADED, 1_500);
        // The answer of a replica that the overload has left behind.
        fixture.second.script = answerWith(Status.NO_QUORUM, 1);
        fixture.connectClient(options -> options.withAttemptTimeout(Duration.ofSeconds(2)));

        assertThat(fixture.runCommand().status()).isIn(Status.NO_QUORUM, Status.OVERLOADED);
        assertThat(fixture.third.requests).isEmpty();
    }

    @Test
    void eagerRetriesIgnoreTheBudgetAndTheRetryDelay() throws Exception {
        // With the delay, the second attempt alone would take most of the test's timeout.
        fixture.replicas.forEach(replica -> replica.script = answerWith(Status.OVERLOADED, 25_000));
        fixture.connectClient(options -> options.withEagerRetries(true).withMaxAttempts(4));
        fixture.sendCommands(2_000);
        fixture.awaitAllResults();

        assertThat(fixture.results.values()).containsOnly(new Result(Status.OVERLOADED, 25_000, 4));
        assertThat(fixture.countRequests()).isEqualTo(8_000);
    }
}
