package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.testing.Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The intervals that follow the command rate. */
class HighRateTest extends Scenario {
    @ParameterizedTest
    @CsvSource({"1, 2", "1000, 3", "3000, 6"})
    void waitsLongerAfterLargerBatch(int commandCount, int expectedMillis) {
        startCluster(new Settings().setReplicaCount(1));
        submitCommands(commandCount);
        runTimersAfter(2);
        submitRequest(R0, createRequest("next", KEY));

        runTimersAfter(expectedMillis - 1);
        assertThat(getReplica(R0).listRecords(Payload.class)).hasSize(1);
        runTimersAfter(1);
        assertThat(getReplica(R0).listRecords(Payload.class)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"11999, 0", "12000, 1"})
    void takesSnapshotEarlyAfterManyCommands(int commandCount, long expectedCount) {
        startCluster(new Settings()
                .setReplicaCount(1)
                .setMaxBatchCommands(12_000)
                .setSnapshotIntervalMicros(20 * MILLISECOND));
        submitRequest(R0, createRequest("first", KEY));
        runUntil(() -> getReplica(R0).getMetric(Metric.SNAPSHOTS_SAVED_TOTAL) == 1);

        submitCommands(commandCount);
        for (int step = 0; step < 3; step++) {
            runTimersAfter(5);
        }

        assertThat(getReplica(R0).getMetric(Metric.SNAPSHOTS_SAVED_TOTAL)).isEqualTo(1 + expectedCount);
    }

    private void submitCommands(int count) {
        cluster.submitRequests(
                R0,
                IntStream.range(0, count)
                        .mapToObj(index -> createRequest("x" + index, index))
                        .toList());
    }

    private void runTimersAfter(int millis) {
        cluster.advanceTime(millis * MILLISECOND);
        getReplica(R0).runStep(ReplicaCore::runTimers);
    }
}
