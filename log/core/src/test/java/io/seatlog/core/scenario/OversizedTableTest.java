package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.testing.Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** R4 starts with a table far above its limit. It needs a snapshot, so it executes nothing and the table does not expire. */
@Tag("slow")
class OversizedTableTest extends LaggardScenario {
    private static final long MAX_TABLE_BYTES = 400_000;
    private static final long RETRY_WINDOW = 10 * SECOND;

    @Test
    void excessOfTheTableCountsTowardsTheBacklogLimit() {
        startLaggardWithOversizedTable();
        long tableBytes = getReplica(R4).getMetric(Metric.DEDUPLICATION_BYTES);
        assertThat(tableBytes).isGreaterThan(3 * MAX_TABLE_BYTES);

        runLoad(8 * SECOND, _ -> false);

        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("backlog is full"));
        assertThat(tableBytes + peakBytes[R4]).isLessThanOrEqualTo(MAX_TABLE_BYTES + MAX_PEAK_BYTES);

        cluster.clearDropRules();
        runUntilServing(R4);
        assertThat(getReplica(R4).getMetric(Metric.DEDUPLICATION_BYTES)).isLessThan(MAX_TABLE_BYTES);
    }

    @Test
    void fullLaggardVotesAndCatchesUpAfterTwoCrashes() {
        startLaggardWithOversizedTable();
        runLoad(8 * SECOND, _ -> false);

        crashReplicas(R2, R3);
        Attempt attempt = submitRequest(R0, createRequest("open", KEY));
        runFor(2_500 * MILLISECOND);
        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);

        cluster.clearDropRules();
        runUntilServing(R4);
        assertThat(getReplica(R4).getState()).isEqualTo(LogStatus.State.SERVING);
        requireProgress(R0, R1, R4);
    }

    private void startLaggardWithOversizedTable() {
        Settings settings = createSettings().setRetryWindowMicros(RETRY_WINDOW);
        crashLaggardWithLargeTable(settings);
        runFor(RETRY_WINDOW);

        cluster.addDropRule(LaggardScenario::isPack);
        getReplica(R4).config =
                settings.setMaxDeduplicationBytes(MAX_TABLE_BYTES).createConfig(R4);
        getReplica(R4).startProcess();
        runFor(SECOND);
    }

    private void crashLaggardWithLargeTable(Settings settings) {
        startCluster(settings);
        for (int step = 0; step < 50; step++) {
            cluster.submitRequests(
                    R0,
                    IntStream.range(1000 * step, 1000 * (step + 1))
                            .mapToObj(index -> createRequest("x" + index, OTHER_KEY + index))
                            .toList());
            runFor(20 * MILLISECOND);
        }
        runFor(SECOND);
        crashReplicas(R4);
        runLoad(SECOND, _ -> false);
        runFor(RETRY_WINDOW);
    }
}
