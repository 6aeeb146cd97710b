package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExecutorRateMeterTest {
    private final ExecutorRateMeter meter = new ExecutorRateMeter();
    private long commandCount;
    private long nowMicros;

    /** A step takes 200 µs, and 2 µs per command. */
    private double runStep(int stepCommands, long idleMicros) {
        long startMicros = nowMicros + idleMicros;
        nowMicros = startMicros + 200 + 2L * stepCommands;
        commandCount += stepCommands;
        return meter.recordProgress(commandCount, startMicros, nowMicros);
    }

    @Test
    void burstOutweighsALongLightLoad() {
        for (int step = 0; step < 10_000; step++) {
            runStep(8, 4_000);
        }

        assertThat(runStep(40_000, 1_500_000)).isBetween(250_000.0, 500_000.0);
    }
}
