package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.internal.ReplicaHealth.State;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
    private final ReplicaHealth health = new ReplicaHealth();
    private long nowNanos;

    @Test
    void doublesTheProbationOfAFlappingReplicaUpToALimit() {
        assertThat(countSecondsUntilHealthy()).isZero();
        for (int expectedSeconds : new int[] {1, 2, 4, 8, 16, 16}) {
            health.recordUnreachable();
            assertThat(countSecondsUntilHealthy()).isEqualTo(expectedSeconds);
        }
    }

    @Test
    void resetsTheProbationAfterThirtyReadySeconds() {
        for (int i = 0; i < 3; i++) {
            countSecondsUntilHealthy();
            health.recordNotReady();
        }
        health.recordReady(nowNanos);
        nowNanos += TimeUnit.SECONDS.toNanos(30);
        health.recordReady(nowNanos);
        health.recordNotReady();

        assertThat(countSecondsUntilHealthy()).isEqualTo(1);
    }

    @Test
    void estimatesTheRoundTripAsTheMinimumOfEightSamples() {
        health.recordRoundTrip(10);
        for (int i = 0; i < 7; i++) {
            health.recordRoundTrip(50);
        }
        assertThat(health.getRoundTripNanos()).isEqualTo(10);
        health.recordRoundTrip(60);
        assertThat(health.getRoundTripNanos()).isEqualTo(50);
    }

    private int countSecondsUntilHealthy() {
        int secondCount = 0;
        health.recordReady(nowNanos);
        while (health.getState() != State.HEALTHY && secondCount < 100) {
            secondCount++;
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            health.recordReady(nowNanos);
        }
        return secondCount;
    }
}
