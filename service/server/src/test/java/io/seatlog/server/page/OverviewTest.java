package io.seatlog.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OverviewTest {
    private final Overview overview = new Overview(
            "a", ImmutableSortedMap.of(0, createMember("a", "10.0.0.1"), 1, createMember("b", "::1")), () -> 10);

    private LogStatus.State state = LogStatus.State.SERVING;
    private long lagMicros;
    private List<BusyEvents.Event> events = List.of();

    private static ReplicaConfig createMember(String name, String host) {
        return new ReplicaConfig(name, host, 7200, 7100, 7000);
    }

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
                ClassicHistogramBuckets.of(new double[] {0.1, 0.2, Double.POSITIVE_INFINITY}, latencyCounts),
                events));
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
                {"name": "a", "state": "SERVING", "seatCount": 10, "epoch": null, "events": [],
                 "regions": [{"id": 0, "name": "a", "address": "10.0.0.1:7000", "suspected": false},
                   {"id": 1, "name": "b", "address": "[::1]:7000", "suspected": true}],
                 "samples": [
                   {"timeMs": 2000, "commandsPerSecond": [100, 0], "p50Ms": 152, "p99Ms": 200, "fastPathRatio": 0.75},
                   {"timeMs": 3000, "commandsPerSecond": [0, 0], "p50Ms": null, "p99Ms": null, "fastPathRatio": null}]}
                """));
    }

    @Test
    void namesTheEpochAndItsMembers() {
        overview.setEpoch(2, 1, ImmutableSortedMap.of(0, createMember("a", "a"), 5, createMember("c", "c")));
        addReading(0, 0, 0, 0, 0);
        assertThat(readJson().path("epoch").toString()).isEqualTo("{\"number\":2,\"clusterVersion\":1}");
        assertThat(readJson().at("/regions").findValuesAsString("id")).containsExactly("0", "5");
    }

    @Test
    void reportsTheRateOfAnEventOnlyWhileItIsCurrent() {
        events = List.of(new BusyEvents.Event(Long.MAX_VALUE, 500));
        addReading(0, 0, 0, 0, 0);
        addReading(2, 0, 0, 0, 0);
        assertThat(readJson().at("/events/0").toString())
                .isEqualTo("{\"eventId\":\"9223372036854775807\",\"commandsPerSecond\":250}");
        lagMicros = 2_000_000;
        addReading(3, 0, 0, 0, 0);
        assertThat(readJson().at("/events/0/commandsPerSecond").isNull()).isTrue();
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
