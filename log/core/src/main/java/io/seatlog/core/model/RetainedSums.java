package io.seatlog.core.model;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A state's sums around the last checkpoint that each replica has reported. They outlast the entries of {@link ResultSums},
 * so that a replica can compare its results with a snapshot after any absence.
 *
 * @param ranges by replica index
 * @param instanceSums cover the results after that checkpoint
 */
public record RetainedSums(List<Range> ranges, InstanceSums instanceSums) {
    public static final RetainedSums EMPTY = new RetainedSums(List.of());

    /** A replay can end a second before the last report. */
    private static final int PRECEDING_ENTRY_COUNT = 32;

    /** Two minutes of commands. After a restart, the reported checkpoints are as old as the snapshot. */
    private static final int FOLLOWING_ENTRY_COUNT = 480;

    /** @param sums null until enough entries follow {@code checkpoint} */
    public record Range(long checkpoint, @Nullable ResultSums sums) {
        private Range advanceCheckpoint(long reportedCheckpoint, ResultSums recentSums) {
            long newCheckpoint = Math.max(checkpoint, reportedCheckpoint);
            return new Range(
                    newCheckpoint,
                    sums != null && newCheckpoint <= sums.through()
                            ? sums
                            : recentSums.selectRange(newCheckpoint, PRECEDING_ENTRY_COUNT, FOLLOWING_ENTRY_COUNT));
        }
    }

    public RetainedSums(List<Range> ranges) {
        this(ranges, InstanceSums.EMPTY);
    }

    public RetainedSums withInstanceSums(InstanceSums newSums) {
        return new RetainedSums(ranges, newSums);
    }

    public RetainedSums advanceCheckpoints(TimestampVector reportedCheckpoints, ResultSums recentSums) {
        return new RetainedSums(IntStream.range(0, reportedCheckpoints.getSize())
                .mapToObj(replica -> getRange(replica).advanceCheckpoint(reportedCheckpoints.get(replica), recentSums))
                .toList());
    }

    /** Gives the ranges of the members that stay, and the sources in their lineages, the indexes of {@code next}. */
    public RetainedSums renumberReplicas(Epoch previous, Epoch next) {
        return new RetainedSums(next.members().stream()
                .map(member -> getRange(previous.findIndex(member.id())))
                .map(range -> range.sums == null
                        ? range
                        : new Range(
                                range.checkpoint,
                                range.sums.withLineage(range.sums.lineage().renumberSources(previous, next))))
                .toList());
    }

    public @Nullable ResultSums getSums(int replica) {
        return getRange(replica).sums;
    }

    public void encodeRanges(ByteWriter output) {
        output.writeVarint(ranges.size());
        for (Range range : ranges) {
            output.writeVarint(range.checkpoint);
            output.writeVarint(range.sums == null ? 0 : 1);
            if (range.sums != null) {
                range.sums.encodeSums(output);
            }
        }
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static RetainedSums decodeRanges(ByteReader input) {
        List<Range> ranges = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            ranges.add(new Range(input.readVarint(), input.readVarint() == 0 ? null : ResultSums.decodeSums(input)));
        }
        return new RetainedSums(List.copyOf(ranges));
    }

    private Range getRange(int replica) {
        return replica >= 0 && replica < ranges.size() ? ranges.get(replica) : new Range(0, null);
    }
}
