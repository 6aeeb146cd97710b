package io.seatlog.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OverviewTest {
    private final Overview overview = new Overview("a", List.of("a", "b"), 10);

    private LogStatus.State state = LogStatus.State.SERVING;
    private long lagMicros;

    private void addReading(long second, long commandCount, long... latencyCounts) {
        var metrics = Map.of(
                Metric.FAST_PATH_COMMANDS_TOTAL,
                3 * commandCount,
                Metric.SLOW_PATH_COMMANDS_TOTAL,
                commandCount,
                Metric.EXECUTION_LAG_MICROS,
                lagMicros);
        overview.addReading(new Overview.Reading(
                1000 * second,
                1_000_000_000 * second,
                new LogStatus(state, List.of(1), metrics),
                List.of(commandCount, 0L),
                ClassicHistogramBuckets.of(new double[] {0.1, 0.2, Double.POSITIVE_INFINITY}, latencyCounts)));
    }

    private JsonNode readJson() {
        return JsonMapper.shared().readTree(overview.renderDocument().toByteArray());
    }

    @Test
    void derivesEachSampleFromTwoReadings() {
        addReading(0, 100, 500, 0, 0);
        addReading(2, 300, 500, 96, 4);
        addReading(3, 300, 500, 96, 4);
        assertThat(readJson()).isEqualTo(JsonMapper.shared().readTree("""
                {"name": "a", "state": "SERVING", "seatCount": 10,
                 "regions": [{"name": "a", "suspected": false}, {"name": "b", "suspected": true}],
                 "samples": [
                   {"timeMs": 2000, "commandsPerSecond": [100, 0], "p50Ms": 152, "p99Ms": 200, "fastPathRatio": 0.75},
                   {"timeMs": 3000, "commandsPerSecond": [0, 0], "p50Ms": null, "p99Ms": null, "fastPathRatio": null}]}
                """));
    }

    @Test
    void reportsNoPeerAsReachableWithoutAQuorum() {
        state = LogStatus.State.NO_QUORUM;
        addReading(0, 0, 0, 0, 0);
        assertThat(readJson().findValues("suspected")).map(JsonNode::toString).containsExactly("null", "true");
    }

    @Test
    void reportsNoClusterRateWhileItLagsOrCatchesUp() {
        for (int second = 0; second < 4; second++) {
            lagMicros = second == 1 ? 2_000_000 : 200_000;
            addReading(second, 100L * second, 0, 0, 0);
        }
        assertThat(readJson().findValues("commandsPerSecond"))
                .map(JsonNode::toString)
                .containsExactly("null", "null", "[100,0]");
    }

    @Test
    void keepsOnlyTheLatestSamples() {
        for (int second = 0; second <= 200; second++) {
            addReading(second, 0, 0, 0, 0);
        }
        assertThat(readJson().path("samples")).hasSize(Overview.MAX_SAMPLE_COUNT);
        assertThat(readJson().at("/samples/0/timeMs").asInt()).isEqualTo(81_000);
    }
}
