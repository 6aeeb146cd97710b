package io.seatlog.client;

import static io.seatlog.client.ClientFixture.SHORT_TIMEOUT;
import static io.seatlog.client.ClientFixture.createPayload;
import static io.seatlog.client.ClientFixture.waitUntil;
import static io.seatlog.client.ScriptedReplica.EXECUTE;
import static io.seatlog.client.ScriptedReplica.IGNORE;
import static io.seatlog.client.ScriptedReplica.answerWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import io.seatlog.client.ClientFixture.Result;
import io.seatlog.client.ScriptedReplica.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class FailoverTest {
    @AutoClose
    private final ClientFixture fixture = new ClientFixture();

    @ParameterizedTest
    @EnumSource(names = {"NO_QUORUM", "OVERLOADED", "OUTCOME_UNKNOWN", "STATUS_UNSPECIFIED"})
    void retriesOnlyTheFailedCommandsUnchanged(Status status) throws Exception {
        Consumer<Request> failOddOwners =
                request -> (request.payload().owner() % 2 == 1 ? answerWith(status, 1) : EXECUTE).accept(request);
        fixture.first.script = failOddOwners;
        fixture.second.script = failOddOwners;
        fixture.connectClient();
        fixture.sendCommands(6);
        fixture.awaitAllResults();

        fixture.results.forEach((tag, result) ->
                assertThat(result).isEqualTo(new Result(Status.OK, tag, tag % 2 == 1 ? 3 : 1)));
        assertThat(fixture.third.getPayloads())
                .containsExactlyInAnyOrder(createPayload(1), createPayload(3), createPayload(5));
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID", "REQUEST_EXPIRED"})
    void rejectionOfOneAttemptIsNotFinalWhileAnotherMayHaveExecuted(Status rejection) throws Exception {
        fixture.first.script = answerWith(Status.OUTCOME_UNKNOWN, 0);
        fixture.second.script = answerWith(rejection, 0);
        fixture.connectClient();

        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.OK, 1, 3));
    }

    @Test
    void reportsFutureRequestIdOnlyIfNoOtherAttemptMayExecute() throws Exception {
        Consumer<Request> rejectFutureId = answerWith(Status.INVALID, 1_800_000_000_000L);
        fixture.first.script = rejectFutureId;
        fixture.second.script = rejectFutureId;
        fixture.connectClient();
        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.INVALID, 0, 1));

        fixture.first.script = answerWith(Status.OUTCOME_UNKNOWN, 0);
        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.OK, 2, 3));
    }

    @Test
    void failsOverOnABrokenStreamAndReturnsAfterTheRestart() throws Exception {
        fixture.first.script = IGNORE;
        fixture.connectClient();
        long tag = fixture.sendCommands(1);
        waitUntil(() -> fixture.first.requests.size() == 1);
        fixture.first.close();

        assertThat(fixture.awaitResult(tag)).isEqualTo(new Result(Status.OK, tag, 2));
        assertThat(fixture.second.getPayloads()).containsExactly(createPayload(tag));
        assertThat(fixture.runCommand().attemptCount()).isEqualTo(1);

        fixture.first.script = EXECUTE;
        fixture.first.restartServer();
        waitUntil(() -> {
            fixture.sendCommands(1);
            return fixture.first.requests.size() > 1;
        });
    }

    @Test
    void reachesTheThirdReplicaWhenTwoArePaused() throws Exception {
        fixture.connectClient(options -> options.withSilenceTimeout(SHORT_TIMEOUT));
        fixture.first.pauseServer();
        fixture.second.pauseServer();

        assertThat(fixture.runCommand().status()).isEqualTo(Status.OK);
        assertThat(fixture.runCommand().status()).isEqualTo(Status.OK);
        assertThat(fixture.third.getPayloads()).contains(createPayload(1), createPayload(2));
        assertThat(fixture.first.getPayloads()).containsExactly(createPayload(1));
    }

    @Test
    void reachesTheThirdReplicaWhenTheSecondRefusesAFailover() throws Exception {
        fixture.first.script = IGNORE;
        fixture.second.script = answerWith(Status.OVERLOADED, 1);
        fixture.connectClient();
        fixture.sendCommands(200);
        waitUntil(() -> fixture.first.requests.size() == 200);
        fixture.first.close();
        waitUntil(() -> fixture.second.requests.size() == 200);
        fixture.sendCommands(100);
        fixture.awaitAllResults();

        assertThat(fixture.results.values()).extracting(Result::status).containsOnly(Status.OK);
        assertThat(fixture.third.requests).hasSize(300);
    }

    @Test
    void retriesAnOverdueCommandOfAReplicaThatIsNotSuspected() throws Exception {
        fixture.first.script = IGNORE;
        fixture.connectClient(options -> options.withAttemptTimeout(SHORT_TIMEOUT));

        assertThat(fixture.runCommand().status()).isEqualTo(Status.OK);
        assertThat(fixture.second.getPayloads()).contains(createPayload(1));

        fixture.runCommand();
        assertThat(fixture.first.getPayloads()).contains(createPayload(2));
    }

    @Test
    void acceptsALateAnswerOfTheFirstAttempt() throws Exception {
        fixture.replicas.forEach(replica -> replica.script = IGNORE);
        fixture.connectClient(
                options -> options.withAttemptTimeout(SHORT_TIMEOUT).withMaxAttempts(2));
        fixture.sendCommands(2);
        waitUntil(() -> fixture.second.requests.size() == 2);

        fixture.first.requests.element().sendResult(Status.NOT_HELD, 7);
        assertThat(fixture.awaitResult(1)).isEqualTo(new Result(Status.NOT_HELD, 7, 2));
        fixture.second.requests.forEach(EXECUTE);
        assertThat(fixture.awaitResult(2)).isEqualTo(new Result(Status.OK, 2, 2));
    }

    @Test
    void reportsUnknownIfOneAttemptIsUnresolvedAndTheOthersAreRefused() throws Exception {
        fixture.first.script = answerWith(Status.OUTCOME_UNKNOWN, 0);
        fixture.second.script = answerWith(Status.NO_QUORUM, 1);
        fixture.third.script = answerWith(Status.OVERLOADED, 1);
        fixture.connectClient(
                options -> options.withRequestTimeout(Duration.ofSeconds(2)).withMaxAttempts(3));

        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.OUTCOME_UNKNOWN, 0, 3));
    }

    @Test
    void retriesAnUnresolvedCommandUntilTheOverloadEnds() throws Exception {
        fixture.replicas.forEach(replica -> replica.script = answerWith(Status.OVERLOADED, 1));
        fixture.first.script = answerWith(Status.OUTCOME_UNKNOWN, 0);
        fixture.connectClient();
        long tag = fixture.sendCommands(1);
        waitUntil(() -> fixture.countRequests() > fixture.createOptions().maxAttempts());

        fixture.replicas.forEach(replica -> replica.script = EXECUTE);
        assertThat(fixture.awaitResult(tag).status()).isEqualTo(Status.OK);
    }

    @Test
    void reportsARefusalOnceTheOverdueAttemptIsRefusedToo() throws Exception {
        fixture.first.script = IGNORE;
        fixture.second.script = answerWith(Status.NO_QUORUM, 5);
        fixture.connectClient(
                options -> options.withAttemptTimeout(SHORT_TIMEOUT).withMaxAttempts(2));
        long tag = fixture.sendCommands(1);
        waitUntil(() -> fixture.second.requests.size() == 1);
        assertThat(fixture.results).isEmpty();

        fixture.first.requests.element().sendResult(Status.NO_QUORUM, 5);
        assertThat(fixture.awaitResult(tag)).isEqualTo(new Result(Status.NO_QUORUM, 5, 2));
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_QUORUM", "OVERLOADED"})
    void honoursTheRetryDelayAndStopsAtMaxAttempts(Status status) throws Exception {
        fixture.replicas.forEach(replica -> replica.script = answerWith(status, 400));
        fixture.connectClient(options -> options.withMaxAttempts(4));

        assertThat(fixture.runCommand()).isEqualTo(new Result(status, 400, 4));
        assertThat(fixture.countRequests()).isEqualTo(4);
        for (ScriptedReplica replica : fixture.replicas) {
            List<Request> requests = List.copyOf(replica.requests);
            assertThat(requests).isNotEmpty();
            for (int i = 1; i < requests.size(); i++) {
                assertThat(requests.get(i).receivedNanos() - requests.get(i - 1).receivedNanos())
                        .isGreaterThanOrEqualTo(400_000_000);
            }
        }
    }

    @Test
    void refusesACommandThatWasNeverSent() throws Exception {
        fixture.replicas.forEach(ScriptedReplica::pauseServer);
        fixture.client = new BatchClient(fixture.createOptions().withRequestTimeout(SHORT_TIMEOUT), fixture);

        assertThat(fixture.client.awaitConnected(Duration.ofMillis(10))).isFalse();
        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.NO_QUORUM, 100, 0));
        assertThat(fixture.countRequests()).isZero();
    }

    @Test
    void skipsAReplicaThatIsNotReady() throws Exception {
        fixture.first.ready = false;
        fixture.connectClient();

        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.OK, 1, 1));
        assertThat(fixture.second.requests).hasSize(1);
    }

    @Test
    void failsOverAfterAMalformedResultBatch() throws Exception {
        fixture.first.script = request -> request.sendBatch(
                ResultBatch.newBuilder().addSequences(request.sequence()).build());
        fixture.connectClient();

        assertThat(fixture.runCommand()).isEqualTo(new Result(Status.OK, 1, 2));
    }

    /** Each attempt is executed, refused, answered with OUTCOME_UNKNOWN or ignored, at random. */
    @Test
    void neverReportsARefusalForACommandThatMayExecute() throws Exception {
        Random random = new Random(26);
        Set<Long> executedTags = ConcurrentHashMap.newKeySet();
        Set<Long> acceptedTags = ConcurrentHashMap.newKeySet();
        Map<Long, Integer> attemptCounts = new ConcurrentHashMap<>();
        fixture.replicas.forEach(replica -> replica.script = request -> {
            long tag = request.payload().owner();
            attemptCounts.merge(tag, 1, Integer::sum);
            int choice = random.nextInt(6);
            if (choice < 3) {
                acceptedTags.add(tag);
            }
            switch (choice) {
                case 0 -> {
                    executedTags.add(tag);
                    EXECUTE.accept(request);
                }
                case 1 -> request.sendResult(Status.OUTCOME_UNKNOWN, 0);
                case 2 -> IGNORE.accept(request);
                case 3 -> request.sendResult(Status.NO_QUORUM, 1);
                default -> request.sendResult(Status.OVERLOADED, 1);
            }
        });
        fixture.connectClient(options -> options.withRequestTimeout(Duration.ofSeconds(3))
                .withAttemptTimeout(Duration.ofMillis(50))
                .withSilenceTimeout(Duration.ofMillis(50))
                .withMaxAttempts(3));
        for (int i = 0; i < 100; i++) {
            fixture.sendCommands(10);
        }
        fixture.awaitAllResults();

        fixture.results.forEach((tag, result) -> {
            assertThat(attemptCounts.getOrDefault(tag, 0)).isLessThanOrEqualTo(3);
            if (Statuses.isRefused(result.status())) {
                assertThat(acceptedTags.contains(tag))
                        .as("tag %d accepted", tag)
                        .isFalse();
            } else if (result.status() == Status.OK) {
                assertThat(executedTags.contains(tag))
                        .as("tag %d executed", tag)
                        .isTrue();
                assertThat(result.detail()).isEqualTo(tag);
            }
        });
        assertThat(fixture.results.values())
                .extracting(Result::status)
                .contains(Status.OK, Status.OUTCOME_UNKNOWN, Status.OVERLOADED, Status.NO_QUORUM);
    }
}
