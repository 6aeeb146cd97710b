package io.seatlog.command;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntPredicate;

/** Chunks of records in the order of a restore, which can omit a partition's changes up to that partition's first image. */
public final class RecordParts extends AbstractList<byte[]> {
    private final List<byte[]> chunks;
    private final int[] imageIndexes;

    /** @param imageIndexes by partition, the index in {@code chunks} at which its first image starts */
    public RecordParts(List<byte[]> chunks, int[] imageIndexes) {
        this.chunks = chunks;
        this.imageIndexes = imageIndexes;
    }

    /** Selects the partitions whose records a restore needs from a chunk. */
    interface PartitionFilter {
        IntPredicate selectPartitions(int chunkIndex, int tableIndex);
    }

    /** Selects everything unless {@code parts} is an instance of this class, with the partitions of {@code tables}. */
    static PartitionFilter createFilter(List<byte[]> parts, List<RecordTable> tables) {
        int[] starts = new int[tables.size() + 1];
        for (int index = 0; index < tables.size(); index++) {
            starts[index + 1] = starts[index] + tables.get(index).getPartitionCount();
        }
        // No table's count ever falls, so equal sums imply equal counts.
        int[] indexes = parts instanceof RecordParts records && records.imageIndexes.length == starts[tables.size()]
                ? records.imageIndexes
                : new int[starts[tables.size()]];
        return (chunkIndex, tableIndex) -> {
            int start = starts[tableIndex];
            return partition -> indexes[start + partition] <= chunkIndex;
        };
    }

    @Override
    public byte[] get(int index) {
        return chunks.get(index);
    }

    @Override
    public int size() {
        return chunks.size();
    }

    @Override
    public String toString() {
        return chunks.toString();
    }
}
