package io.seatlog.core.execution;

import io.seatlog.command.Epoch;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.RetainedSums;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Adds up results by their timestamp, so that the order of execution has no effect on the {@link ResultSums}. */
final class ResultAccumulator {
    /** By checkpoint above the watermark, the sum of the executed commands since the checkpoint before it. */
    private final NavigableMap<Long, Long> partialSums = new TreeMap<>();

    private final InstanceSumRecorder instanceSums = new InstanceSumRecorder();

    private ResultSums sums = ResultSums.createEmpty(0);
    private RetainedSums retainedSums = RetainedSums.EMPTY;

    ResultSums getSums() {
        return sums;
    }

    RetainedSums getRetainedSums() {
        return retainedSums.withInstanceSums(instanceSums.copySums());
    }

    NavigableMap<Long, Long> copyPartialSums() {
        return new TreeMap<>(partialSums);
    }

    /** {@code resultSum} is that of {@code resultCount} of the instance's {@code commandCount} commands. */
    void addResults(Epoch epoch, InstanceId id, int commandCount, int resultCount, long resultSum) {
        instanceSums.addResults(epoch, id, commandCount, resultCount, resultSum);
        addSum(id.timestamp(), resultSum);
    }

    void addSum(long timestamp, long resultSum) {
        if (timestamp > sums.origin()) {
            partialSums.merge(ResultSums.findCheckpoint(timestamp), resultSum, Long::sum);
        }
    }

    void advanceWatermark(long watermark) {
        long through = watermark - watermark % ResultSums.CHECKPOINT_MICROS;
        if (through <= sums.through()) {
            return;
        }
        List<ResultSums.Entry> newEntries = new ArrayList<>();
        long sum = sums.entries().getLast().sum();
        while (!partialSums.isEmpty() && partialSums.firstKey() <= through) {
            Map.Entry<Long, Long> partialSum = partialSums.pollFirstEntry();
            sum += partialSum.getValue();
            newEntries.add(new ResultSums.Entry(partialSum.getKey(), sum));
        }
        sums = sums.appendEntries(newEntries, through);
    }

    void raiseOrigin(long origin) {
        sums = sums.raiseOrigin(origin);
        partialSums.headMap(sums.origin(), true).clear();
    }

    void retainSums(TimestampVector reportedCheckpoints) {
        retainedSums = retainedSums.advanceCheckpoints(reportedCheckpoints, sums);
    }

    /** The sums continue, but the replicas get other indexes. */
    void startEpoch(Epoch previous, Epoch next) {
        sums = sums.withLineage(sums.lineage().renumberSources(previous, next));
        retainedSums = retainedSums.renumberReplicas(previous, next);
        instanceSums.startEpoch(next);
    }

    void restoreSnapshot(Snapshot snapshot) {
        retainedSums = new RetainedSums(snapshot.retainedSums().ranges());
        instanceSums.restoreSums(snapshot.retainedSums().instanceSums());
        sums = snapshot.resultSums();
        partialSums.clear();
        partialSums.putAll(snapshot.partialSums());
    }
}
