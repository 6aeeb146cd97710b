package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Command;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DependencyGraphTest {
    private static final int INSTANCE_COUNT = 30_000;
    private static final int KEYS_PER_INSTANCE = 64;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexesFewKeysOfBacklog(boolean isFirstCommitLate) {
        var graph = new DependencyGraph(2, 0);
        for (long timestamp = 1; timestamp <= INSTANCE_COUNT; timestamp++) {
            long[] keys = LongStream.range(timestamp * KEYS_PER_INSTANCE, (timestamp + 1) * KEYS_PER_INSTANCE)
                    .toArray();
            var id = new InstanceId(0, timestamp);
            graph.addProposal(new Proposal(
                    id,
                    timestamp - 1,
                    createDeps(timestamp),
                    Request.createBatch(List.of(new Request("r" + timestamp, 0, 0, keys)))));
            if (timestamp > 1 || !isFirstCommitLate) {
                graph.commitInstance(id, createDeps(timestamp));
            }
        }
        graph.advanceKnown(createDeps(INSTANCE_COUNT));
        var indexedKeyCounts = new LongSummaryStatistics();

        graph.executeReadyNodes(_ -> indexedKeyCounts.accept(graph.countIndexedKeys()));
        graph.commitInstance(new InstanceId(0, 1), createDeps(1));
        graph.executeReadyNodes(_ -> indexedKeyCounts.accept(graph.countIndexedKeys()));

        assertThat(indexedKeyCounts.getCount()).isEqualTo(INSTANCE_COUNT);
        assertThat(indexedKeyCounts.getMax()).isLessThan(INSTANCE_COUNT * KEYS_PER_INSTANCE / 4);
    }

    @Test
    void muchLaterInstanceWaitsForAnUndecidedOneWithOtherKeys() {
        var graph = new DependencyGraph(2, 0);
        long lateTimestamp = 1 + Command.MAX_REORDERING_MICROS;
        long previousTimestamp = 0;
        for (long timestamp : new long[] {1, 2, lateTimestamp}) {
            graph.addProposal(new Proposal(
                    new InstanceId(0, timestamp),
                    previousTimestamp,
                    createDeps(timestamp),
                    Request.createBatch(List.of(new Request("r" + timestamp, 0, 0, new long[] {timestamp})))));
            previousTimestamp = timestamp;
        }
        graph.commitInstance(new InstanceId(0, 2), createDeps(2));
        graph.commitInstance(new InstanceId(0, lateTimestamp), createDeps(lateTimestamp));
        graph.advanceKnown(createDeps(lateTimestamp));
        List<Long> executedTimestamps = new ArrayList<>();

        graph.executeReadyNodes(node -> executedTimestamps.add(node.timestamp));
        graph.commitInstance(new InstanceId(0, 1), createDeps(1));
        graph.executeReadyNodes(node -> executedTimestamps.add(node.timestamp));

        assertThat(executedTimestamps).containsExactly(2L, 1L, lateTimestamp);
    }

    private static TimestampVector createDeps(long timestamp) {
        return TimestampVector.create(2, coordinator -> coordinator == 0 ? timestamp : 0);
    }
}
