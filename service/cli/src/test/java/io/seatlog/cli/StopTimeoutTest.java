package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StopTimeoutTest {
    @Test
    void backwardStepsNeitherExtendNorShortenTheTimeout() {
        PrimitiveIterator.OfLong readings =
                LongStream.of(0, 4, -1000, -996, -5000, -4999, -4998, 7).iterator();

        StopTimeout.waitUntilElapsed(Duration.ofNanos(10), readings::nextLong);

        assertThat(readings.nextLong()).isEqualTo(7);
    }
}
