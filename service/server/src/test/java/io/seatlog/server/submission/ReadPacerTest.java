package io.seatlog.server.submission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPacerTest {
    private static final long WINDOW_NANOS = 100_000_000;

    @ParameterizedTest(name = "{0} messages in 100 ms and a slack of {1} us give a delay of {2} us")
    @CsvSource({"200, 4000, 3440", "200, 500, 0", "200, 0, 0", "10, 4000, 0", "5000, 4000, 0"})
    void delayEndsInTimeForTheExpectedMessages(int messageCount, long slackMicros, long expectedMicros) {
        var pacer = new ReadPacer(0);
        for (int index = 0; index < messageCount; index++) {
            pacer.recordMessage();
        }

        assertThat(pacer.computeDelayNanos(slackMicros, WINDOW_NANOS)).isEqualTo(expectedMicros * 1000);
        assertThat(pacer.computeDelayNanos(slackMicros, 2 * WINDOW_NANOS)).isZero();
    }
}
