package io.seatlog.core.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.model.Thresholds;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long MONOTONIC = 5_000_000;
    private static final long TRUE_TIME = 1_800_000_000_000_000L;
    private static final long HOUR = 3_600_000_000L;
    private static final long ROUND_TRIP = 200_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7})
    void followsMajorityWheneverSynchronizedDespiteOneWrongClock(int replicaCount) {
        for (long error : new long[] {HOUR, -HOUR}) {
            for (int wrongReplica = 0; wrongReplica < replicaCount; wrongReplica++) {
                ClusterClock clock = createClock(replicaCount, wrongReplica == 0 ? error : 0);
                for (int peer = 1; peer < replicaCount; peer++) {
                    addSample(clock, peer, wrongReplica == peer ? error : 0);
                    if (clock.isSynchronized()) {
                        // Of two clocks, the earlier one may be used: unlike a later one, it does no lasting harm.
                        assertThat(clock.getClusterMicros())
                                .isBetween(peer == 1 ? TRUE_TIME - HOUR : TRUE_TIME, TRUE_TIME);
                    }
                }
                assertThat(clock.isSynchronized()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 1", "5, 2", "7, 3"})
    void synchronizesWithQuorum(int replicaCount, int requiredSampleCount) {
        ClusterClock clock = createClock(replicaCount, 0);
        for (int peer = 1; peer <= requiredSampleCount; peer++) {
            assertThat(clock.isSynchronized()).isFalse();
            addSample(clock, peer, 0);
        }
        assertThat(clock.isSynchronized()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"20000, 20000", "-20000, -20000", "20001, 0", "3600000000, 0", "-3600000000, 0"})
    void followsStepOfOwnClockOnlyWithinTolerance(long stepMicros, long expectedMicros) {
        ClusterClock clock = createClock(5, 0);
        IntStream.range(1, 5).forEach(peer -> addSample(clock, peer, 0));

        clock.setTime(MONOTONIC + 1_000, TRUE_TIME + 1_000 + stepMicros);
        assertThat(clock.getClusterMicros()).isEqualTo(TRUE_TIME + 1_000 + expectedMicros);
    }

    @Test
    void replacesSampleByOneWithLongerRoundTripOnlyAfterItHasAged() {
        ClusterClock clock = createClock(3, HOUR);
        addSample(clock, 1, 0);
        addSample(clock, 2, 0);
        var delayed = new ClockSample(TRUE_TIME - ROUND_TRIP / 2, 0, 0, 0);

        clock.addSample(1, delayed, ROUND_TRIP + 100_000);
        assertThat(clock.getClusterMicros()).isEqualTo(TRUE_TIME);
        IntStream.range(0, 500).forEach(_ -> clock.addSample(1, delayed, ROUND_TRIP + 100_000));
        assertThat(clock.getClusterMicros()).isEqualTo(TRUE_TIME + 50_000);
    }

    @Test
    void dropsWrongSampleOfSilentPeerWhileQuorumIsHeard() {
        ClusterClock clock = createClock(5, -HOUR);
        addSample(clock, 1, 0);
        addSample(clock, 2, 0);
        // A late heartbeat whose echo matches a monotonic time that was reused after a restart.
        addSample(clock, 3, -4_000_000);
        assertThat(clock.getClusterMicros()).isEqualTo(TRUE_TIME - 4_000_000);

        long elapsedMicros = 700_000;
        clock.setTime(MONOTONIC + elapsedMicros, TRUE_TIME - HOUR + elapsedMicros);
        addSample(clock, 1, elapsedMicros);
        assertThat(clock.isSynchronized()).isTrue();
        addSample(clock, 2, elapsedMicros);
        assertThat(clock.getClusterMicros()).isEqualTo(TRUE_TIME + elapsedMicros);
    }

    private static ClusterClock createClock(int replicaCount, long errorMicros) {
        var clock = new ClusterClock(Thresholds.createDefault(replicaCount));
        clock.setTime(MONOTONIC, TRUE_TIME + errorMicros);
        return clock;
    }

    private static void addSample(ClusterClock clock, int peer, long errorMicros) {
        clock.addSample(peer, new ClockSample(TRUE_TIME + errorMicros - ROUND_TRIP / 2, 0, 0, 0), ROUND_TRIP);
    }
}
