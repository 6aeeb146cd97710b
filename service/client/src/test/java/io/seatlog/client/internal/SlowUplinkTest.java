package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.VirtualClient.Result;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All streams share one FIFO uplink, on which each batch takes a fixed time. */
class SlowUplinkTest {
    private final VirtualClient client = new VirtualClient(options -> options, 0, 10, 20, 30, 40);
    private long uplinkIdleMillis;

    private void sendBursts(long batchMillis, int batchCount, long intervalMillis, int burstCount) {
        for (FakeReplica replica : client.replicas) {
            replica.uplinkDelayNanos = batch -> {
                long nowMillis = client.scheduler.getElapsedMillis();
                uplinkIdleMillis = Math.max(uplinkIdleMillis, nowMillis) + batchMillis * batch.getOwnersCount();
                return TimeUnit.MILLISECONDS.toNanos(uplinkIdleMillis - nowMillis);
            };
        }
        for (int burst = 0; burst < burstCount; burst++) {
            for (int index = 0; index < batchCount; index++) {
                client.sendCommand();
            }
            client.scheduler.runTasksFor(intervalMillis);
        }
    }

    /** Gives the connection a queue of its own, in which each command takes 20 ms. */
    private void limitConnection(FakeReplica replica) {
        var idleMillis = new AtomicLong();
        replica.uplinkDelayNanos = batch -> {
            long nowMillis = client.scheduler.getElapsedMillis();
            idleMillis.set(Math.max(idleMillis.get(), nowMillis) + 20L * batch.getOwnersCount());
            return TimeUnit.MILLISECONDS.toNanos(idleMillis.get() - nowMillis);
        };
        replica.commitMillis = 0;
    }

    private long getMaxLatencyMillis() {
        return client.results.stream().mapToLong(Result::latencyMillis).max().orElseThrow();
    }

    @ParameterizedTest
    @CsvSource({"300, 1, 500", "300, 4, 2000", "10, 300, 4000"})
    void sendsFewHedgesOnALinkThatCarriesTheLoad(long batchMillis, int batchCount, long intervalMillis) {
        sendBursts(batchMillis, batchCount, intervalMillis, 30);

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
        assertThat(client.results.stream()
                        .mapToInt(Result::attemptCount)
                        .average()
                        .orElseThrow())
                .isLessThan(1.2);
    }

    @Test
    void completesBurstsThatOccupyTheLinkForSeconds() {
        sendBursts(500, 9, 6_000, 10);

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
    }

    /**
     * A ping overtakes the backlog of another connection, which is no sign of spare bandwidth. Without hedges, the last
     * command of a burst takes 6,000 ms on the link and 200 ms to commit.
     */
    @ParameterizedTest
    @CsvSource({"0, 3300, 6820", "10, 3230, 6650"})
    void leavesAFairlySharedUplinkToTheOriginals(int earlierBurstCount, int maxAttemptCount, int maxLatencyMillis) {
        sendBursts(300, 1, 500, earlierBurstCount);
        client.replicas.forEach(new FairUplink(client.scheduler, 20)::connectReplica);

        for (int burst = 0; burst < 10; burst++) {
            IntStream.range(0, 300).forEach(index -> client.sendCommand());
            client.scheduler.runTasksFor(7_000);
        }

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
        assertThat(client.results.stream().mapToInt(Result::attemptCount).sum()).isLessThan(maxAttemptCount);
        assertThat(getMaxLatencyMillis()).isLessThan(maxLatencyMillis);
    }

    /** Until it sends a hedge, the client sees the same as on a fairly shared uplink. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 10", "2, 0", "2, 10"})
    void hedgesBurstOnSlowLinksWithoutLaterCommands(int slowLinkCount, int earlierBurstCount) {
        sendBursts(300, 1, 500, earlierBurstCount);
        client.replicas.forEach(replica -> replica.uplinkDelayNanos = batch -> 0);
        client.replicas.subList(0, slowLinkCount).forEach(this::limitConnection);

        IntStream.range(0, 1_000).forEach(index -> client.sendCommand());

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
        assertThat(getMaxLatencyMillis()).isLessThan(4_500);
    }

    /** Each of the other links can carry twice the load. */
    @Test
    void keepsNewCommandsOffTwoSlowLinksUntilTheirBacklogsAreDelivered() {
        client.replicas.subList(0, 2).forEach(this::limitConnection);
        client.replicas.subList(2, 5).forEach(replica -> new FairUplink(client.scheduler, 1).connectReplica(replica));

        for (int index = 0; index < 10_000; index++) {
            client.sendCommand();
            client.scheduler.runTasksFor(2);
        }

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
        assertThat(getMaxLatencyMillis()).isLessThan(4_500);
        assertThat(client.results.stream().mapToInt(Result::attemptCount).sum()).isLessThan(13_000);
    }

    @Test
    void hedgesBurstOfAnIdleClientWithinAFewRoundTrips() {
        client.first.pauseProcess();

        IntStream.range(0, 1_000).forEach(index -> client.sendCommand());

        assertThat(client.awaitResults()).extracting(Result::attemptCount).containsOnly(2);
        assertThat(getMaxLatencyMillis()).isLessThan(300);
    }

    /** Answers keep arriving every 20 ms, so only the age of a command shows that its link is too slow. */
    @ParameterizedTest
    @CsvSource({"1, 0, 2500", "2, 0, 4500", "1, 10, 4500"})
    void leavesReplicasWhoseOwnLinksAreSlowerThanTheLoad(int slowLinkCount, int earlierBurstCount, long maxMillis) {
        sendBursts(300, 1, 500, earlierBurstCount);
        client.replicas.forEach(replica -> replica.uplinkDelayNanos = batch -> 0);
        client.replicas.subList(0, slowLinkCount).forEach(this::limitConnection);

        for (int index = 0; index < 3_000; index++) {
            client.sendCommand();
            client.scheduler.runTasksFor(10);
        }

        assertThat(client.awaitResults())
                .filteredOn(result -> result.status() != Status.OK || result.latencyMillis() > maxMillis)
                .isEmpty();
    }

    @Test
    void hedgesBacklogOfOneLinkThatIsFarSlowerThanTheLoadDuringCongestion() {
        sendBursts(300, 1, 500, 10);
        client.replicas.forEach(replica -> replica.uplinkDelayNanos = batch -> 0);
        limitConnection(client.first);

        for (int index = 0; index < 10_000; index++) {
            client.sendCommand();
            client.scheduler.runTasksFor(2);
        }

        assertThat(client.awaitResults().stream()
                        .filter(result -> result.latencyMillis() > 5_000)
                        .count())
                .isZero();
    }

    @Test
    void failsOverDuringCongestion() {
        sendBursts(300, 1, 500, 30);
        client.first.pauseProcess();
        sendBursts(300, 1, 500, 30);

        assertThat(client.awaitResults())
                .allMatch(result -> result.status() == Status.OK && result.latencyMillis() < 3_000);
    }

    /** Replicas that are short of CPU time fall silent in turn, which looks like congestion. */
    @Test
    void failsOverWithinOneAndAHalfSecondsDuringAnOverload() {
        for (FakeReplica replica : client.replicas.subList(0, 3)) {
            replica.pauseProcess();
        }
        client.sendCommand();
        client.scheduler.runTasksFor(300);
        client.replicas.forEach(FakeReplica::resumeProcess);
        // The probation of the first replica ends, but the congestion does not.
        client.scheduler.runTasksFor(1_000);
        client.replicas.forEach(replica -> replica.credits = 0);
        client.sendCommand();
        client.scheduler.runTasksFor(100);
        client.first.pauseProcess();

        assertThat(client.awaitResults()).extracting(Result::status).containsOnly(Status.OK);
        assertThat(client.results.get(1).latencyMillis()).isLessThan(1_500);
    }

    @Test
    void restoresTheSilenceTimeoutAfterCongestion() {
        sendBursts(300, 1, 500, 30);
        sendBursts(0, 1, 500, 12);
        client.first.pauseProcess();

        assertThat(client.runCommand().latencyMillis()).isLessThan(300);
    }
}
