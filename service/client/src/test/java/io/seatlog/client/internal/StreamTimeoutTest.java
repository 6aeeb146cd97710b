package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.VirtualClient.Result;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** When a client with a requestTimeout of 60 s replaces a silent connection. */
class StreamTimeoutTest {
    private final VirtualClient client =
            new VirtualClient(options -> options.withRequestTimeout(Duration.ofSeconds(60)), 0, 100, 150);

    @Test
    void replacesConnectionAfterTenSecondsIfTheLinkDropsPackets() {
        client.first.pauseProcess();
        client.first.failsProbes = true;
        client.runLoad(9_900);
        assertThat(client.first.resetCount).isZero();

        client.runLoad(200);
        assertThat(client.first.resetCount).isOne();
    }

    @Test
    void keepsSlowConnectionAlsoAfterAnEarlierProbeHasFailed() {
        client.first.pauseProcess();
        client.first.failsProbes = true;
        client.scheduler.runTasksFor(9_000);
        client.first.resumeProcess();
        client.first.failsProbes = false;
        client.refreshStates();
        client.replicas.forEach(replica -> replica.uplinkDelayNanos = batch -> TimeUnit.SECONDS.toNanos(40));

        client.sendCommand();
        client.scheduler.runTasksFor(45_000);

        assertThat(client.results).extracting(Result::status).containsExactly(Status.OK);
        assertThat(client.replicas).allMatch(replica -> replica.resetCount == 0);
    }
}
