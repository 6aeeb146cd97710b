package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncLatencyTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "latency only, 200, 8000, 200, 200",
        "bandwidth only, 100, 4000, 400, 0",
        "both, 150, 4000, 450, 50",
        "one stall, 500, 8000, 2, 2",
        "similar sizes, 200, 1500, 200, 0"
    })
    void extrapolatesTwoSyncsToZeroBytes(
            String disk, long firstMicros, long secondBytes, long secondMicros, long expectedMicros) {
        var latency = new SyncLatency();

        latency.recordSync(1000, firstMicros);
        latency.recordSync(secondBytes, secondMicros);

        assertThat(latency.getMicros()).as(disk).isEqualTo(expectedMicros);
    }
}
