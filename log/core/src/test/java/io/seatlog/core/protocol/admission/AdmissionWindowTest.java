package io.seatlog.core.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionWindowTest {
    private AdmissionWindow window = new AdmissionWindow(1_000);

    private long updateLimit(long millis, long executedCount, long executorDelayMillis) {
        window.updateLimit(1_000 * millis, executedCount, 1_000 * executorDelayMillis);
        return window.getLimit();
    }

    @Test
    void followsThePeakThroughputOfThreeSeconds() {
        assertThat(updateLimit(1_000, 0, 0)).isEqualTo(1_000);
        assertThat(updateLimit(1_900, 600, 0)).isEqualTo(1_300);
        assertThat(updateLimit(2_000, 600, 0)).isEqualTo(1_300);
        assertThat(updateLimit(3_000, 600, 0)).isEqualTo(1_300);
        assertThat(updateLimit(4_000, 600, 0)).isEqualTo(1_000);
    }

    @Test
    void shrinksFromTheFirstRefusalUntilTheExecutorHasKeptUp() {
        assertThat(updateLimit(1_000, 0, 700)).isEqualTo(1_000);
        assertThat(updateLimit(2_000, 0, 701)).isEqualTo(250);
        assertThat(updateLimit(4_000, 0, 300)).isEqualTo(250);
        assertThat(updateLimit(6_900, 0, 200)).isEqualTo(250);
        assertThat(updateLimit(7_000, 0, 300)).isEqualTo(1_000);
    }

    @Test
    void shrinksForASaturatedDiskAndThenDoublesEachSecond() {
        window = new AdmissionWindow(20_000);
        window.recordDiskSaturation(2_000_000);
        assertThat(updateLimit(2_000, 0, 0)).isEqualTo(2_048);
        assertThat(updateLimit(3_500, 0, 0)).isEqualTo(4_096);
        assertThat(updateLimit(4_500, 0, 0)).isEqualTo(8_192);
        assertThat(updateLimit(66_000, 0, 0)).isEqualTo(20_000);
    }
}
