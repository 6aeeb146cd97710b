package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each recent checkpoint, the sum of the result hashes of all commands with a timestamp above {@code origin} and up
 * to that checkpoint. It is the same on all correct replicas. See journal/result-comparison.md.
 *
 * @param through the last checkpoint whose sum is known
 * @param entries the first checkpoint whose sum is known, and the later ones at which the sum changed, ascending
 * @param lineage that of the state from which the results come
 */
public record ResultSums(long origin, long through, List<Entry> entries, Lineage lineage) {
    /** Checkpoints are the multiples of this. Snapshots and peers depend on the value. */
    public static final long CHECKPOINT_MICROS = 250_000;

    /** Enough for 17 minutes of uninterrupted commands, in 45 KB. */
    public static final int MAX_ENTRY_COUNT = 4096;

    public static final long NO_CHECKPOINT = -1;

    public record Entry(long checkpoint, long sum) {}

    public ResultSums {
        checkArgument(
                origin >= 0
                        && !entries.isEmpty()
                        && origin <= entries.getFirst().checkpoint
                        && entries.getLast().checkpoint <= through,
                "expected result sums between origin %s and through %s",
                origin,
                through);
        entries = List.copyOf(entries.subList(Math.max(0, entries.size() - MAX_ENTRY_COUNT), entries.size()));
    }

    public ResultSums(long origin, long through, List<Entry> entries) {
        this(origin, through, entries, Lineage.ORIGINAL);
    }

    /** Returns sums that leave out at least the commands through {@code timestamp}. */
    public static ResultSums createEmpty(long timestamp) {
        long origin = findCheckpoint(timestamp);
        return new ResultSums(origin, origin, List.of(new Entry(origin, 0)));
    }

    /** Returns the first checkpoint that includes {@code timestamp}. */
    public static long findCheckpoint(long timestamp) {
        return Math.ceilDiv(timestamp, CHECKPOINT_MICROS) * CHECKPOINT_MICROS;
    }

    /** Returns the last checkpoint at which the two can be compared, or {@link #NO_CHECKPOINT}. */
    public long findCommonCheckpoint(ResultSums other) {
        long checkpoint = Math.min(through, other.through);
        return origin == other.origin && hasSum(checkpoint) && other.hasSum(checkpoint) ? checkpoint : NO_CHECKPOINT;
    }

    /** Returns the last common checkpoint if the sums differ there, and otherwise {@link #NO_CHECKPOINT}. */
    public long findDifference(ResultSums other) {
        long checkpoint = findCommonCheckpoint(other);
        return checkpoint != NO_CHECKPOINT && getSum(checkpoint) != other.getSum(checkpoint)
                ? checkpoint
                : NO_CHECKPOINT;
    }

    /** Whether both are known to reflect the same results through {@code checkpoint}. */
    public boolean agreesThrough(ResultSums other, long checkpoint) {
        return findCommonCheckpoint(other) >= checkpoint && findDifference(other) == NO_CHECKPOINT;
    }

    /** Like {@link #agreesThrough}, but false if the sums leave out the commands at {@code checkpoint}. */
    public boolean confirms(ResultSums other, long checkpoint) {
        return origin < checkpoint && agreesThrough(other, checkpoint);
    }

    /** Returns only the sum at {@code checkpoint}, which must be known. */
    public ResultSums selectCheckpoint(long checkpoint) {
        return new ResultSums(origin, checkpoint, List.of(new Entry(checkpoint, getSum(checkpoint))), lineage);
    }

    public ResultSums withLineage(Lineage newLineage) {
        return new ResultSums(origin, through, entries, newLineage);
    }

    public ResultSums selectLastEntries(int entryCount) {
        return new ResultSums(
                origin, through, entries.subList(Math.max(0, entries.size() - entryCount), entries.size()), lineage);
    }

    /** Returns the sums around {@code checkpoint}, or null if it is unknown or fewer than {@code followingCount} entries follow. */
    @Nullable
    ResultSums selectRange(long checkpoint, int precedingCount, int followingCount) {
        int index = findIndex(checkpoint);
        if (!hasSum(checkpoint) || index + followingCount >= entries.size()) {
            return null;
        }
        List<Entry> range = entries.subList(Math.max(0, index - precedingCount), index + followingCount + 1);
        return new ResultSums(origin, range.getLast().checkpoint, range, lineage);
    }

    /** Returns {@code report}, together with these sums if it confirms them. */
    public ResultSums mergeReport(ResultSums report) {
        if (!agreesThrough(report, origin)) {
            return report;
        }
        if (report.through <= through) {
            return this;
        }
        return appendEntries(
                report.entries.subList(report.findIndex(through) + 1, report.entries.size()), report.through);
    }

    public ResultSums appendEntries(List<Entry> newEntries, long newThrough) {
        List<Entry> allEntries = new ArrayList<>(entries);
        allEntries.addAll(newEntries);
        return new ResultSums(origin, newThrough, allEntries, lineage);
    }

    /** Returns sums from {@code newOrigin}, or from a later origin if the sum at that checkpoint has been dropped. */
    public ResultSums raiseOrigin(long newOrigin) {
        if (newOrigin <= origin) {
            return this;
        }
        if (!hasSum(newOrigin)) {
            return createEmpty(Math.max(newOrigin, through)).withLineage(lineage);
        }
        long omittedSum = getSum(newOrigin);
        return new ResultSums(
                newOrigin,
                through,
                entries.stream()
                        .skip(findIndex(newOrigin))
                        .map(entry -> new Entry(Math.max(entry.checkpoint, newOrigin), entry.sum - omittedSum))
                        .toList(),
                lineage);
    }

    public void encodeSums(ByteWriter output) {
        output.writeVarint(origin);
        output.writeVarint(through);
        output.writeVarint(entries.size());
        long previousCheckpoint = origin;
        for (Entry entry : entries) {
            output.writeVarint(entry.checkpoint - previousCheckpoint);
            output.writeLong(entry.sum);
            previousCheckpoint = entry.checkpoint;
        }
        lineage.encodeTransfers(output);
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static ResultSums decodeSums(ByteReader input) {
        return decodeWithoutLineage(input).withLineage(Lineage.decodeTransfers(input));
    }

    /** Reads the sums in a snapshot of format 2. */
    public static ResultSums decodeWithoutLineage(ByteReader input) {
        long origin = input.readVarint();
        long through = input.readVarint();
        List<Entry> entries = new ArrayList<>();
        long checkpoint = origin;
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            long nextCheckpoint = checkpoint + input.readVarint();
            checkArgument(nextCheckpoint >= checkpoint, "checkpoint %s follows %s", nextCheckpoint, checkpoint);
            checkpoint = nextCheckpoint;
            entries.add(new Entry(checkpoint, input.readLong()));
        }
        return new ResultSums(origin, through, entries);
    }

    private boolean hasSum(long checkpoint) {
        return checkpoint >= entries.getFirst().checkpoint && checkpoint <= through;
    }

    private long getSum(long checkpoint) {
        return entries.get(findIndex(checkpoint)).sum;
    }

    /** Returns the index of the last entry at or before {@code checkpoint}. */
    private int findIndex(long checkpoint) {
        int index = Collections.binarySearch(
                entries, new Entry(checkpoint, 0), Comparator.comparingLong(Entry::checkpoint));
        return index >= 0 ? index : -index - 2;
    }
}
