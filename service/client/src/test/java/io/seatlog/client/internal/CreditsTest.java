package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.FakeReplica.Arrival;
import io.seatlog.client.internal.VirtualClient.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The round trips are 0, 100 and 150 ms, and each replica commits in 200 ms. */
class CreditsTest {
    private VirtualClient client = new VirtualClient();

    @Test
    void burstWaitsForCredits() {
        setCredits(10, 0, 0);
        client.runLoad(40);

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() == Status.OK && result.attemptCount() == 1)
                .last()
                .satisfies(result -> assertThat(result.latencyMillis()).isBetween(750L, 800L));
    }

    @Test
    void sustainedOverloadIsRefusedPromptlyInTheClient() {
        setCredits(50, 0, 0);
        client.runLoad(5_000);

        List<Result> results = client.awaitResults();
        assertThat(results)
                .filteredOn(result -> result.status() == Status.OK)
                .hasSameSizeAs(client.first.arrivals)
                .hasSizeGreaterThanOrEqualTo(5_000 / 200 * 50);
        assertThat(results)
                .filteredOn(result -> result.tag() > 1_100)
                .allSatisfy(result -> assertThat(result.latencyMillis())
                        .isLessThanOrEqualTo(result.status() == Status.OK ? 455 : 255))
                .extracting(Result::status)
                .containsOnly(Status.OK, Status.OVERLOADED);
        assertThat(client.first.reportedRefusalCount).isEqualTo(5_000 - client.first.arrivals.size());
    }

    @Test
    void excessLoadGoesToAReplicaWithCreditsOnceWaitingIsSlower() {
        setCredits(0, 0, 1);

        assertThat(client.runCommand()).isEqualTo(new Result(0, Status.OK, 1, 150 + 350));
    }

    @Test
    void pollsForCreditsWhileCommandsWait() {
        setCredits(0, 0, 0);
        client.sendCommand();
        client.scheduler.runTasksFor(300);
        client.first.credits = 1;

        assertThat(client.awaitResults().get(0).latencyMillis()).isBetween(500L, 520L);
    }

    @Test
    void commandsThatMayHaveExecutedNeedNoCredits() {
        setCredits(100, 0, 0);
        client.runLoad(3_000);
        client.first.pauseProcess();
        client.runLoad(3_000);

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() != Status.OUTCOME_UNKNOWN && result.latencyMillis() < 1_400);
        assertThat(client.second.arrivals).hasSize(100).allMatch(Arrival::mayHaveExecuted);
    }

    @Test
    void failoverInAnOverloadSendsAllHedgesAtOnce() {
        setCredits(100, 0, 0);
        client.first.pauseProcess();
        for (int index = 0; index < 200; index++) {
            client.sendCommand();
        }
        client.awaitResults();

        assertThat(client.second.arrivals).hasSize(100);
        assertThat(client.second.arrivals.stream().map(Arrival::timeMillis).distinct())
                .hasSize(1);
    }

    @Test
    void shortStallOrSlownessInAnOverloadCausesNoHedge() {
        setCredits(100, 0, 0);
        client.first.commitMillis = 2_200;
        client.runLoad(3_000);
        client.first.pauseProcess();
        client.runLoad(400);
        client.first.resumeProcess();
        client.runLoad(3_000);

        assertThat(client.second.arrivals).isEmpty();
    }

    @Test
    void refusesWithoutSendingWhileNoReplicaIsReady() {
        client.replicas.forEach(replica -> replica.advisesHedging = true);
        client.refreshStates();

        assertThat(client.runCommand()).isEqualTo(new Result(0, Status.NO_QUORUM, 0, 2_500));
    }

    @Test
    void backlogOfAnOutageStaysWithinTheCredits() {
        client.replicas.forEach(replica -> replica.advisesHedging = true);
        setCredits(0, 100, 0);
        client.runLoad(5_000);
        client.second.advisesHedging = false;
        while (client.second.arrivals.isEmpty()) {
            client.runLoad(1);
        }
        client.runLoad(190);

        assertThat(client.second.arrivals).hasSize(100);
        assertThat(client.awaitResults()).allMatch(result -> result.latencyMillis() < 3_000);
    }

    /** The replicas are ready after the heal, but grant no credits until their own prefixes are recovered. */
    @Test
    void backlogOfAShortOutageWaitsForCredits() {
        runOutageWithoutCredits(1_500);
        client.runLoad(600);
        setCredits(10_000, 10_000, 10_000);

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
    }

    /** No command waits while the backlog is in transit, so the refusals start a new shortage. */
    @Test
    void backlogOfAShortOutageIsRetriedAfterARefusal() {
        runOutageWithoutCredits(1_200);
        client.replicas.forEach(replica -> {
            replica.credits = 10_000;
            replica.status = Status.OVERLOADED;
            replica.uplinkDelayNanos = batch -> batch.getPing() == 0 ? 300_000_000 : 0;
        });
        client.scheduler.runTasksFor(800);
        client.replicas.forEach(replica -> replica.status = Status.OK);

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
    }

    @Test
    void overloadAfterAnOutageIsRefusedWithinTheOutageLimit() {
        runOutageWithoutCredits(1_500);
        client.runLoad(2_000);

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() == Status.OVERLOADED && result.latencyMillis() <= 2_505)
                .filteredOn(result -> result.tag() > 2_500)
                .allMatch(result -> result.latencyMillis() <= 255);
        client.scheduler.runTasksFor(300);
        client.sendCommand();
        assertThat(client.awaitResults())
                .last()
                .extracting(Result::latencyMillis)
                .isEqualTo(1_000L);
    }

    private void runOutageWithoutCredits(int durationMillis) {
        client.replicas.forEach(replica -> replica.advisesHedging = true);
        setCredits(0, 0, 0);
        client.runLoad(durationMillis);
        client.replicas.forEach(replica -> replica.advisesHedging = false);
    }

    @Test
    void longOutageLeavesOnlyAShortBacklog() {
        client.replicas.forEach(replica -> replica.advisesHedging = true);
        client.refreshStates();
        client.runLoad(5_000);

        assertThat(client.results).hasSizeBetween(4_745, 4_755).allMatch(result -> result.status() == Status.NO_QUORUM);
    }

    @Test
    void refusalsDespiteCreditsDoNotMultiplyASustainedOverload() {
        client.replicas.forEach(replica -> replica.status = Status.OVERLOADED);
        client.runLoad(3_000);

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() == Status.OVERLOADED && result.latencyMillis() < 1_200)
                .filteredOn(result -> result.tag() > 1_000)
                .allMatch(result -> result.attemptCount() <= 3 && result.latencyMillis() <= 250);
    }

    @Test
    void eagerRetriesIgnoreCredits() {
        client = new VirtualClient(options -> options.withEagerRetries(true), 0, 100, 150);
        setCredits(0, 0, 0);

        assertThat(client.runCommand()).isEqualTo(new Result(0, Status.OK, 1, 200));
    }

    private void setCredits(long... credits) {
        for (int index = 0; index < credits.length; index++) {
            client.replicas.get(index).credits = credits[index];
        }
        client.refreshStates();
    }
}
