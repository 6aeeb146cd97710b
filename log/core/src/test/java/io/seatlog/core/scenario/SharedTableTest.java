package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The deduplication table has 200 KB, and the saved checkpoints lack it. */
@Tag("slow")
class SharedTableTest extends Scenario {
    private static final long RETRY_WINDOW = 20 * SECOND;
    private static final long MAX_TABLE_BYTES = 500_000;
    private static final long ENTRY_BYTES = 22;

    private final List<Request> requests = new ArrayList<>();

    @BeforeEach
    void fillTable() {
        startCluster(new Settings()
                .setReplicaCount(3)
                .enableEagerCompaction()
                .setSnapshotIntervalMicros(SECOND)
                .setRetryWindowMicros(RETRY_WINDOW)
                .setMaxDeduplicationBytes(MAX_TABLE_BYTES)
                .setMaxSavedTableBytes(0));
        for (int step = 0; step < 80; step++) {
            submitCommands(100);
            runFor(50 * MILLISECOND);
        }
        runFor(2 * SECOND);
    }

    @Test
    void sourceWritesNoTableForATransferOrInItsLaterCheckpoints() {
        long initialBytes = countWrittenBytes(R0, R1);

        restartWithEmptyDisk(R2);
        runUntilServing(R2);
        submitCommands(1);
        runFor(2 * SECOND);

        assertThat(getReplica(R2).getMetric(Metric.SNAPSHOT_RECEIVED_BYTES_TOTAL))
                .isGreaterThan(requests.size() * ENTRY_BYTES);
        assertThat(countWrittenBytes(R0, R1) - initialBytes).isLessThan(requests.size() * ENTRY_BYTES / 10);
        restartReplicas(R0, R1);
        runUntilServing(R0, R1);
        for (int replica : List.of(R0, R1, R2)) {
            List<Request> sample = IntStream.range(0, 80)
                    .mapToObj(index -> requests.get(100 * index))
                    .toList();
            List<Attempt> retries = cluster.submitRequests(replica, sample);
            runFor(500 * MILLISECOND);
            assertThat(retries).allMatch(retry -> retry.outcome == Outcome.DUPLICATE);
        }
    }

    @Test
    void sharedTableLeavesTheHeapOnceItHasExpired() {
        long initialBytes = countWrittenBytes(R0);
        getReplica(R0).runStep(ReplicaCore::requestCheckpoint);

        runFor(RETRY_WINDOW / 2);
        assertThat(countWrittenBytes(R0) - initialBytes).isLessThan(requests.size() * ENTRY_BYTES / 10);
        runFor(RETRY_WINDOW);
        assertThat(countWrittenBytes(R0) - initialBytes)
                .isGreaterThan(requests.size() * ENTRY_BYTES - MAX_TABLE_BYTES / 4);
    }

    private void submitCommands(int commandCount) {
        List<Request> batch = IntStream.range(requests.size(), requests.size() + commandCount)
                .mapToObj(index -> createRequest("x" + index, KEY + index / 100))
                .toList();
        requests.addAll(batch);
        cluster.submitRequests(R0, batch);
    }

    private long countWrittenBytes(int... replicas) {
        return IntStream.of(replicas)
                .mapToLong(replica -> getReplica(replica).chunks.getWrittenBytes())
                .sum();
    }
}
