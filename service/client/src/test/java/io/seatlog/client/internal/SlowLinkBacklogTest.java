package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.VirtualClient.Result;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link to the nearest replica becomes far slower than the load. The other links have no bandwidth limit. */
@Tag("slow")
class SlowLinkBacklogTest {
    private static final long RETRANSMISSION_MILLIS = 300;

    private final VirtualClient client =
            new VirtualClient(options -> options.withSilenceTimeout(Duration.ofMillis(600)), 2, 250, 200, 250);

    /** Retransmits one in {@code lossInterval} hedges, which delays the messages behind it, as TCP does. */
    private void addLoss(FakeReplica replica, int lossInterval) {
        var hedgeCount = new AtomicLong();
        var arrivalMillis = new AtomicLong();
        replica.uplinkDelayNanos = batch -> {
            long nowMillis = client.scheduler.getElapsedMillis();
            boolean isLost = batch.getMayHaveExecuted() && hedgeCount.incrementAndGet() % lossInterval == 0;
            arrivalMillis.set(Math.max(arrivalMillis.get(), nowMillis + (isLost ? RETRANSMISSION_MILLIS : 0)));
            return TimeUnit.MILLISECONDS.toNanos(arrivalMillis.get() - nowMillis);
        };
    }

    private void sendLoad(int commandsPerMillisecond, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            for (int index = 0; index < commandsPerMillisecond; index++) {
                client.sendCommand();
            }
            client.scheduler.runTasksFor(1);
        }
    }

    private long getMaxLatencyMillis() {
        return client.results.stream().mapToLong(Result::latencyMillis).max().orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_000, 1_500})
    void hedgesBacklogDespiteRetransmissions(int lossInterval) {
        sendLoad(6, 1_000);
        new FairUplink(client.scheduler, 1).connectReplica(client.first);
        client.replicas.subList(1, 4).forEach(replica -> addLoss(replica, lossInterval));

        sendLoad(6, 4_000);

        client.awaitResults();
        assertThat(getMaxLatencyMillis()).isLessThan(4_500);
        assertThat(client.results).extracting(Result::status).containsOnly(Status.OK);
    }

    @Test
    void hedgesBacklogIfEveryRoundHasARetransmission() {
        hedgesBacklogDespiteRetransmissions(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 50})
    void hedgesBacklogInAnOverload(int commandMillis) {
        client.replicas.forEach(replica -> replica.credits = 150);
        client.first.credits = 1_200;
        client.first.commitMillis = 600;
        client.refreshStates();
        sendLoad(4, 3_000);
        assertThat(client.results).extracting(Result::status).contains(Status.OVERLOADED);
        new FairUplink(client.scheduler, commandMillis).connectReplica(client.first);

        sendLoad(4, 12_000);

        assertThat(client.awaitResults().stream().map(Result::status).distinct())
                .containsOnly(Status.OK, Status.OVERLOADED);
        assertThat(getMaxLatencyMillis()).isLessThan(5_000);
    }

    /** The nearest replica has taken thousands of commands, and every replica answers after {@code commitMillis}. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 2_200})
    void hedgesBacklogInAnOverloadWithSlowAnswers(int commitMillis) {
        client.replicas.forEach(replica -> {
            replica.credits = 1_100;
            replica.commitMillis = commitMillis;
        });
        client.first.credits = 4L * commitMillis;
        client.refreshStates();
        sendLoad(8, 3_000);
        assertThat(client.results).extracting(Result::status).contains(Status.OVERLOADED);
        new FairUplink(client.scheduler, 1).connectReplica(client.first);

        sendLoad(8, 8_000);

        assertThat(client.awaitResults().stream().map(Result::status).distinct())
                .containsOnly(Status.OK, Status.OVERLOADED);
        assertThat(getMaxLatencyMillis()).isLessThan(5_000);
    }

    /** Replica processes answer this late in an overload. The hedge follows attemptTimeout, and then takes that time too. */
    @Test
    void hedgesBacklogIfOverloadedReplicasAnswerAfter2700Millis() {
        hedgesBacklogInAnOverloadWithSlowAnswers(2_700);
    }

    /** The third replica answers every millisecond, so the silence timeout causes no ping. */
    @Test
    void sendsNoHedgeInAnOverloadForCommandsThatWaitInTheReplica() {
        client.replicas.forEach(replica -> {
            replica.credits = 0;
            replica.commitMillis = 2_200;
        });
        client.third.credits = 1_000_000;
        client.refreshStates();

        sendLoad(1, 8_000);

        assertThat(client.third.arrivals).hasSizeGreaterThan(7_000);
        assertThat(client.replicas.stream().flatMap(replica -> replica.arrivals.stream()))
                .noneMatch(FakeReplica.Arrival::mayHaveExecuted);
    }
}
