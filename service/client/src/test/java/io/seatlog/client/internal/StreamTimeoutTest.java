package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.VirtualClient.Result;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** When a client with a requestTimeout of 60 s replaces a silent connection. */
class StreamTimeoutTest {
    private final VirtualClient client =
            new VirtualClient(options -> options.withRequestTimeout(Duration.ofSeconds(60)), 0, 100, 150);

    /** TCP's retransmission timer then exceeds 5 s, so only a new connection notices a repair in time. */
    @Test
    void replacesConnectionAfterTenSecondsIfTheLinkDropsPackets() {
        client.replicas.forEach(FakeReplica::pauseProcess);
        client.runLoad(10_100);

        assertThat(client.first.resetCount).isOne();
    }

    @Test
    void keepsSilentConnectionForTenSeconds() {
        client.replicas.forEach(FakeReplica::pauseProcess);
        client.runLoad(9_900);

        assertThat(client.replicas).allMatch(replica -> replica.resetCount == 0);
    }

    @Test
    void keepsSlowConnection() {
        client.replicas.forEach(replica -> replica.uplinkDelayNanos = batch -> TimeUnit.SECONDS.toNanos(40));

        client.sendCommand();
        client.scheduler.runTasksFor(45_000);

        assertThat(client.results).extracting(Result::status).containsExactly(Status.OK);
        assertThat(client.results.get(0).latencyMillis()).isLessThan(40_300);
    }

    /** The lost messages stand for those that TCP retransmits too late. */
    @Test
    void repeatsCommandOnNewConnectionAfterLongOutage() {
        client.replicas.forEach(replica -> replica.uplink = (batch, delivery) -> {});
        client.sendCommand();
        client.scheduler.runTasksFor(29_000);

        client.replicas.forEach(replica -> replica.uplink = (batch, delivery) -> delivery.run());
        client.scheduler.runTasksFor(3_000);

        assertThat(client.results).extracting(Result::status).containsExactly(Status.OK);
    }

    /** A new connection answers at once, but each one needs 25 s for the command, and delays its later messages. */
    @Test
    void acceptsAnswerOfSlowConnectionAfterItsReplacement() {
        for (FakeReplica replica : client.replicas) {
            var blockedResetCount = new AtomicInteger(-1);
            replica.uplinkDelayNanos = batch -> {
                if (batch.getPing() == 0) {
                    blockedResetCount.set(replica.resetCount);
                }
                return blockedResetCount.get() == replica.resetCount ? TimeUnit.SECONDS.toNanos(25) : 0;
            };
        }

        client.sendCommand();
        client.scheduler.runTasksFor(25_500);

        assertThat(client.first.resetCount).isPositive();
        assertThat(client.results).extracting(Result::status).containsExactly(Status.OK);
    }
}
