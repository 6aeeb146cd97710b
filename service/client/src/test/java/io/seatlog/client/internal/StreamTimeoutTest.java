package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.VirtualClient.Result;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a client with a requestTimeout of 60 s replaces a silent connection. */
class StreamTimeoutTest {
    private final VirtualClient client =
            new VirtualClient(options -> options.withRequestTimeout(Duration.ofSeconds(60)), 0, 100, 150);

    /** TCP's retransmission timer then exceeds 5 s, so only a new connection notices a repair in time. */
    @Test
    @ExpectedToFail(value = "a dead link looks like a slow one", withExceptions = AssertionError.class)
    void replacesConnectionAfterTenSecondsIfTheLinkDropsPackets() {
        client.replicas.forEach(FakeReplica::pauseProcess);
        client.runLoad(10_100);

        assertThat(client.first.resetCount).isOne();
    }

    /** In the test above, a failure of this assertion would count as the expected one. */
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
        assertThat(client.replicas).allMatch(replica -> replica.resetCount == 0);
    }
}
