package io.seatlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.bench.load.ScheduledCounters.Second;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduledCountersTest {
    @Test
    void sumsTheCountsAndKeepsTheSlowestAnswerOfEachSecond() {
        var first = new ScheduledCounters(2_000_000);
        var second = new ScheduledCounters(2_000_000);
        first.recordLatency(999_999, 7_000);
        first.recordLatency(0, 3_000);
        second.recordLatency(5, 4_000);
        first.countRefusal(0);
        second.countRefusal(1);
        second.countUnknown(1_000_000);
        second.countUnknown(2_000_000);
        assertThat(ScheduledCounters.mergeRegions(List.of(first, second)))
                .containsExactly(new Second(1, 2, 0, 7), new Second(2, 0, 2, 0));
    }
}
