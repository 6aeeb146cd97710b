package io.seatlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.RepeatedTest;

class RunClockTest {
    private static final long TOLERANCE_MICROS = 50;

    /** An error of a fraction of a millisecond made a reply seem earlier than another generator's submission. */
    @RepeatedTest(10)
    void offsetCountsFromTheStartOfItsUnixMillisecond() {
        RunClock clock = RunClock.startAfter(Duration.ofMillis(3));

        long beforeMicros = clock.getOffsetMicros();
        long wallMicros = ChronoUnit.MICROS.between(Instant.ofEpochMilli(clock.startUnixMillis()), Instant.now());
        long afterMicros = clock.getOffsetMicros();

        assertThat(wallMicros).isBetween(beforeMicros - TOLERANCE_MICROS, afterMicros + TOLERANCE_MICROS);
    }
}
