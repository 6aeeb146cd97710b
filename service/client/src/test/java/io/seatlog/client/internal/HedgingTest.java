package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.FakeReplica.Arrival;
import io.seatlog.client.internal.VirtualClient.Result;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a test says otherwise, the round trips are 0, 100 and 150 ms, and each replica commits in 200 ms. */
class HedgingTest {
    private final VirtualClient client = new VirtualClient();

    @Test
    void hedgesAllOutstandingCommandsAfterAShortSilence() {
        client.runLoad(1_000);
        client.first.pauseProcess();
        long pauseMillis = client.scheduler.getElapsedMillis();
        client.runLoad(1_000);

        assertThat(client.awaitResults()).allMatch(result -> result.status() == Status.OK);
        assertThat(client.second.arrivals)
                .filteredOn(Arrival::mayHaveExecuted)
                .hasSizeBetween(235, 245)
                .allSatisfy(
                        hedge -> assertThat(hedge.timeMillis() - pauseMillis).isBetween(40 + 50L, 45 + 50L));
        assertThat(client.first.arrivals).hasSize(1_000);
        assertThat(client.third.arrivals).isEmpty();
    }

    @Test
    void takesTheFirstExecutedAnswer() {
        client.sendCommand();
        client.scheduler.runTasksFor(100);
        client.first.pauseProcess();
        client.scheduler.runTasksFor(150);
        client.first.resumeProcess();

        assertThat(client.awaitResults()).containsExactly(new Result(0, Status.OK, 2, 250));
    }

    @Test
    void neverReportsTheRefusalOfAHedge() {
        client.second.status = Status.OVERLOADED;
        client.third.status = Status.NO_QUORUM;
        client.first.pauseProcess();
        client.sendCommand();
        client.scheduler.runTasksFor(9_000);
        assertThat(client.second.arrivals).hasSizeGreaterThan(6).allMatch(Arrival::mayHaveExecuted);
        assertThat(client.results).isEmpty();

        assertThat(client.awaitResults()).extracting(Result::status).containsExactly(Status.OUTCOME_UNKNOWN);
    }

    @Test
    void doesNotHedgeForASlowReplicaThatAnswersPings() {
        client.first.commitMillis = 1_700;

        assertThat(client.runCommand()).isEqualTo(new Result(0, Status.OK, 1, 1_700));
    }

    @Test
    void sendsNoPingsWhileResultsArrive() {
        client.runLoad(300);
        int pingCount = client.first.pingCount;
        client.runLoad(3_000);

        assertThat(client.first.pingCount).isEqualTo(pingCount);
    }

    @Test
    void addsTheRoundTripToTheSilenceTimeout() {
        var distant = new VirtualClient(options -> options, 240, 250, 260);
        assertThat(distant.runCommand()).isEqualTo(new Result(0, Status.OK, 1, 440));

        distant.first.pauseProcess();
        assertThat(distant.runCommand().latencyMillis()).isBetween(450L, 45 + 240 + 450L);
        assertThat(distant.second.listTags()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void doesNotTakeItsOwnPauseForSilence(int roundTripMillis) {
        // The pause begins at each phase of a ping's round trip.
        IntStream.range(0, 130).forEach(startMillis -> {
            var paused = new VirtualClient(options -> options, roundTripMillis, 150, 150);
            paused.sendCommand();
            paused.scheduler.runTasksFor(startMillis);
            paused.scheduler.pauseProcess(300);

            assertThat(paused.awaitResults()).extracting(Result::attemptCount).containsExactly(1);
        });
    }

    @Test
    void hedgesAsSoonAsTheReplicaAdvisesIt() {
        client.runLoad(1_000);
        client.first.advisesHedging = true;
        client.runLoad(52);

        assertThat(client.second.arrivals).filteredOn(Arrival::mayHaveExecuted).hasSizeBetween(198, 201);
    }

    @Test
    void sendsNoSecondCopyWithoutAnotherReadyReplica() {
        client.second.advisesHedging = true;
        client.third.advisesHedging = true;
        client.refreshStates();
        client.first.pauseProcess();
        client.sendCommand();
        client.scheduler.runTasksFor(500);
        client.first.resumeProcess();

        assertThat(client.awaitResults()).containsExactly(new Result(0, Status.OK, 1, 700));
    }

    @Test
    void usesServingReplicaThatAdvisesHedgingIfNoneIsReady() {
        client.replicas.forEach(replica -> replica.advisesHedging = true);
        client.second.isOnlySlow = true;
        client.refreshStates();

        assertThat(client.runCommand()).isEqualTo(new Result(0, Status.OK, 1, 300));
    }

    @Test
    void resolvesCommandOnServingReplicaThatAdvisesHedgingIfNoneIsReady() {
        client.second.advisesHedging = true;
        client.third.advisesHedging = true;
        client.third.isOnlySlow = true;
        client.refreshStates();
        client.first.pauseProcess();

        assertThat(client.runCommand().status()).isEqualTo(Status.OK);
    }

    @Test
    void endsBacklogWithinTheRequestTimeout() {
        client.replicas.forEach(FakeReplica::pauseProcess);
        client.handlerMillis = 1;
        IntStream.range(0, 400).forEach(index -> client.sendCommand());

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() == Status.OUTCOME_UNKNOWN && result.latencyMillis() <= 10_000);
    }

    @Test
    void reachesTheThirdReplicaWhenTwoFallSilent() {
        client.first.pauseProcess();
        client.second.pauseProcess();

        assertThat(client.runCommand().latencyMillis()).isBetween(350L, 45 + 145 + 350L);
    }

    @Test
    void choosesTheFallbackByRoundTripPlusCommitLatency() {
        client.third.commitMillis = 130;
        client.refreshStates();
        client.first.pauseProcess();
        client.runLoad(100);
        client.awaitResults();

        assertThat(client.second.arrivals).isEmpty();
        assertThat(client.third.arrivals).hasSize(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400, 5_000})
    void returnsToTheNearestReplicaAfterAProbationAsLongAsTheOutage(int pauseMillis) {
        client.runLoad(300);
        pauseFirstReplica(pauseMillis);

        long expectedMillis = Math.min(pauseMillis - 40, 2_000);
        assertThat(measureProbationMillis()).isBetween(expectedMillis - 5, expectedMillis + 5);
    }

    @Test
    void lengthensTheProbationOfAFlappingReplica() {
        client.runLoad(300);
        pauseFirstReplica(1_200);
        client.first.advisesHedging = true;
        client.runLoad(1_100);
        client.first.advisesHedging = false;

        assertThat(measureProbationMillis()).isBetween(2_000L, 2_210L);
    }

    @Test
    void replacesTheConnectionOfAReplicaThatStaysSilent() {
        client.first.pauseProcess();
        client.runLoad(9_900);
        assertThat(client.first.resetCount).isZero();

        client.runLoad(200);
        assertThat(client.first.resetCount).isOne();
    }

    @Test
    void sendsABacklogOfUnresolvedCommandsOnceAReplicaIsReady() {
        client.second.advisesHedging = true;
        client.third.advisesHedging = true;
        client.refreshStates();
        client.first.pauseProcess();
        IntStream.range(0, 4 * SendQueue.MAX_TRANSMISSIONS_PER_CALL).forEach(index -> client.sendCommand());
        client.scheduler.runTasksFor(5_000);
        client.third.advisesHedging = false;

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() == Status.OK && result.attemptCount() == 2);
        assertThat(client.second.arrivals).isEmpty();
    }

    @Test
    void stopsWaitingForAReadyReplicaOnceTheUnresolvedAttemptIsRefused() {
        client.second.advisesHedging = true;
        client.third.advisesHedging = true;
        client.refreshStates();
        client.first.pauseProcess();
        client.sendCommand();
        client.scheduler.runTasksFor(3_000);
        client.first.advisesHedging = true;
        client.first.status = Status.NO_QUORUM;
        client.first.resumeProcess();

        assertThat(client.awaitResults()).containsExactly(new Result(0, Status.NO_QUORUM, 1, 3_000));
    }

    private void pauseFirstReplica(long millis) {
        client.first.pauseProcess();
        client.runLoad(millis);
        client.first.resumeProcess();
    }

    private long measureProbationMillis() {
        long startMillis = client.scheduler.getElapsedMillis();
        client.first.arrivals.clear();
        client.runLoad(3_000);
        return client.first.arrivals.get(0).timeMillis() - startMillis;
    }
}
