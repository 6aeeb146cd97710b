package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusalDelayTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void keepsMaximumForTwoSeconds() {
        var delay = new RefusalDelay();

        assertThat(delay.recordDelay(500, -SECOND_NANOS)).isEqualTo(500);
        assertThat(delay.recordDelay(100, SECOND_NANOS)).isEqualTo(500);
        assertThat(delay.recordDelay(200, SECOND_NANOS + 1)).isEqualTo(200);
        assertThat(delay.recordDelay(300, SECOND_NANOS + 2)).isEqualTo(300);
    }
}
