package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.CorruptedStateException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadLaneRunnerTest {
    private static final int LANE_COUNT = 4;

    private final ThreadLaneRunner runner = new ThreadLaneRunner();

    @Test
    void eachLaneRunsOnceBeforeTheCallReturns() {
        int[] runCounts = new int[LANE_COUNT];
        for (int window = 1; window <= 500; window++) {
            int slowLane = window % LANE_COUNT;
            runner.runLanes(LANE_COUNT, lane -> {
                LockSupport.parkNanos(lane == slowLane ? 300_000 : lane == 0 ? 100_000 : 0);
                runCounts[lane]++;
            });
            assertThat(runCounts).containsOnly(window);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aLanesExceptionReachesTheCallerAfterAllLanesHaveEnded(int failingLane) {
        var failure = new CorruptedStateException("a cart");
        int[] runCounts = new int[LANE_COUNT];
        assertThatThrownBy(() -> runner.runLanes(LANE_COUNT, lane -> {
                    LockSupport.parkNanos(lane == failingLane ? 0 : 5_000_000);
                    runCounts[lane]++;
                    if (lane == failingLane) {
                        throw failure;
                    }
                }))
                .isSameAs(failure);
        assertThat(runCounts).containsOnly(1);
    }
}
