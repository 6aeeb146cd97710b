package io.seatlog.client;

import static io.seatlog.client.ClientFixture.TIMEOUT;
import static io.seatlog.client.ClientFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.ClientFixture.Result;
import io.seatlog.client.ScriptedReplica.Payload;
import io.seatlog.client.internal.CommandBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BatchClientTest {
    @AutoClose
    private final ClientFixture fixture = new ClientFixture();

    @Test
    void sendsEveryCommandOnceToTheNearestReplica() throws Exception {
        fixture.connectClient();
        fixture.sendCommands(5_000);
        fixture.awaitAllResults();

        fixture.results.forEach((tag, result) -> assertThat(result).isEqualTo(new Result(Status.OK, tag, 1)));
        assertThat(fixture.first.getPayloads())
                .isEqualTo(LongStream.rangeClosed(1, 5_000)
                        .mapToObj(ClientFixture::createPayload)
                        .toList());
        assertThat(fixture.first.batchCount).hasValue(3);
        assertThat(fixture.countRequests()).isEqualTo(5_000);
    }

    @Test
    void encodesAFullBatchOfExtremeValues() throws Exception {
        fixture.connectClient();
        int[] seats =
                IntStream.range(0, 64).map(i -> i == 0 ? Integer.MAX_VALUE : -i).toArray();
        for (int i = 1; i < CommandBuffer.MAX_COMMANDS; i++) {
            fixture.client.submit(fixture.allocateTag(), Long.MIN_VALUE, 1, Operation.REFUND, seats, 64, -1, -2);
        }
        fixture.client.submit(fixture.allocateTag(), 0, 0, Operation.OPERATION_UNSPECIFIED, seats, 0, 0, 0);
        fixture.awaitAllResults();

        assertThat(fixture.first.getPayloads().stream().distinct())
                .containsExactly(
                        new Payload(
                                new UUID(Long.MIN_VALUE, 1),
                                Operation.REFUND,
                                IntStream.of(seats).boxed().toList(),
                                -1,
                                -2),
                        new Payload(new UUID(0, 0), Operation.OPERATION_UNSPECIFIED, List.of(), 0, 0));
    }

    @Test
    void reportsTheMessageOfAnInvalidCommand() throws Exception {
        fixture.first.script = request -> request.sendInvalid("owner must be positive, got -1");
        fixture.connectClient();

        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.INVALID, 0, 1));
        assertThat(fixture.errors).containsEntry(1L, "owner must be positive, got -1");
    }

    @Test
    void rejectsTooManySeatsWithoutSending() throws Exception {
        fixture.connectClient();
        fixture.client.submit(fixture.allocateTag(), 1, 1, Operation.HOLD, new int[65], 65, 1, 1);

        assertThat(fixture.results).containsEntry(1L, new Result(Status.INVALID, 0, 0));
        assertThat(fixture.errors.get(1L)).contains("seats", "65");
    }

    @Test
    void refusesAtTheInFlightLimitAndRecovers() throws Exception {
        fixture.first.script = ScriptedReplica.IGNORE;
        fixture.connectClient(options -> options.withMaxInFlight(10));
        fixture.sendCommands(11);

        assertThat(fixture.results).containsOnlyKeys(11L).containsValue(new Result(Status.OVERLOADED, 100, 0));
        assertThat(fixture.client.hasCapacity()).isFalse();
        assertThat(fixture.client.awaitCapacity(Duration.ofMillis(10))).isFalse();

        waitUntil(() -> fixture.first.requests.size() == 10);
        fixture.first.requests.forEach(ScriptedReplica.EXECUTE);
        assertThat(fixture.client.awaitCapacity(TIMEOUT)).isTrue();
    }

    @Test
    void closeReportsSentCommandsAsUnknownAndUnsentOnesAsRefused() throws Exception {
        fixture.first.script = ScriptedReplica.IGNORE;
        fixture.connectClient();
        long sentTag = fixture.sendCommands(1);
        long unsentTag = fixture.bufferCommand();
        fixture.client.close();

        assertThat(fixture.results)
                .containsEntry(sentTag, new Result(Status.OUTCOME_UNKNOWN, 0, 1))
                .containsEntry(unsentTag, new Result(Status.NO_QUORUM, 100, 0));
        assertThatThrownBy(() -> fixture.client.submit(0, 1, 1, Operation.HOLD, new int[1], 1, 1, 1))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void continuesAfterAHandlerException() throws Exception {
        fixture.client = new BatchClient(fixture.createOptions(), (tag, status, detail, attemptCount) -> {
            fixture.onResult(tag, status, detail, attemptCount);
            if (tag == 1) {
                throw new IllegalStateException("expected by the test");
            }
        });

        assertThat(fixture.awaitResult(fixture.sendCommands(2)).status()).isEqualTo(Status.OK);
    }

    @Test
    void continuesAfterAHandlerError() throws Exception {
        fixture.replicas.forEach(ScriptedReplica::pauseServer);
        fixture.client = new BatchClient(
                fixture.createOptions().withRequestTimeout(ClientFixture.SHORT_TIMEOUT),
                (tag, status, detail, attemptCount) -> {
                    fixture.onResult(tag, status, detail, attemptCount);
                    if (tag == 1) {
                        throw new AssertionError("expected by the test");
                    }
                });

        assertThat(fixture.awaitResult(fixture.sendCommands(3)).status()).isEqualTo(Status.NO_QUORUM);
    }

    @Test
    void handlerCanCloseTheClientWhenSubmitRejectsACommand() throws Exception {
        fixture.replicas.forEach(replica -> replica.script = ScriptedReplica.IGNORE);
        fixture.client = new BatchClient(fixture.createOptions(), (tag, status, detail, attemptCount) -> {
            fixture.onResult(tag, status, detail, attemptCount);
            fixture.client.close();
        });
        fixture.sendCommands(3);
        long tag = fixture.allocateTag();
        var submitter =
                new Thread(() -> fixture.client.submit(tag, tag, tag, Operation.RELEASE, new int[65], 65, 1, 0));
        submitter.setDaemon(true);
        submitter.start();

        fixture.awaitAllResults();
        ClientFixture.waitUntil(() -> fixture.client.getInFlightCount() == 0);
    }

    @Test
    void delaysEachDirectionByHalfTheEmulatedRoundTrip() throws Exception {
        Endpoint endpoint =
                new Endpoint("127.0.0.1", fixture.first.getEndpoint().port(), Duration.ofMillis(200));
        fixture.client = new BatchClient(new ClientOptions(List.of(endpoint)), fixture);
        assertThat(fixture.client.awaitConnected(TIMEOUT)).isTrue();

        long startNanos = System.nanoTime();
        assertThat(fixture.runCommand().status()).isEqualTo(Status.OK);
        long endNanos = System.nanoTime();

        long receivedNanos = fixture.first.requests.element().receivedNanos();
        assertThat(receivedNanos - startNanos).isGreaterThanOrEqualTo(100_000_000);
        assertThat(endNanos - receivedNanos).isGreaterThanOrEqualTo(100_000_000);
    }

    @Test
    void namesTheFieldAndValueOfAnInvalidOption() {
        ClientOptions options = fixture.createOptions();

        assertThatThrownBy(() -> new ClientOptions(List.of())).hasMessageContainingAll("endpoints", "got 0");
        assertThatThrownBy(() -> options.withMaxAttempts(101)).hasMessageContainingAll("maxAttempts", "101");
        assertThatThrownBy(() -> options.withRequestTimeout(Duration.ZERO))
                .hasMessageContainingAll("requestTimeout", "PT0S");
        assertThatThrownBy(() -> new Endpoint("127.0.0.1", 70_000)).hasMessageContainingAll("port", "70000");
    }
}
