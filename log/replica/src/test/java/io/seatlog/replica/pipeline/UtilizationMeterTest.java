package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UtilizationMeterTest {
    private final UtilizationMeter meter = new UtilizationMeter();
    private long nowMicros = 1;

    @Test
    void becomesBusyAtHighUtilizationAndStaysSoUntilItIsLow() {
        assertThat(isBusyAfterSteps(550)).isFalse();
        assertThat(isBusyAfterSteps(800)).isTrue();
        assertThat(isBusyAfterSteps(550)).isTrue();
        assertThat(isBusyAfterSteps(300)).isFalse();
    }

    private boolean isBusyAfterSteps(long workMicrosPerMillisecond) {
        for (int step = 0; step < 200; step++, nowMicros += 1000) {
            meter.startWork(nowMicros);
            meter.endWork(nowMicros + workMicrosPerMillisecond);
        }
        return meter.isBusy();
    }
}
