package io.seatlog.core.testing;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Each key's history is a record. */
public final class IncrementalHistories extends HistoryStateMachine implements IncrementalStateMachine, RecordTable {
    private static final int PARTITION_COUNT = 256;

    private final NavigableSet<Long> changedKeys = new TreeSet<>();
    private int skippedCount;

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        super.execute(command, timestampMicros, result);
        for (int index = 0; index < command.getKeyCount(); index++) {
            changedKeys.add(command.getKey(index));
        }
    }

    @Override
    public List<byte[]> captureSnapshot() {
        return IncrementalStateMachine.super.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        IncrementalStateMachine.super.restoreSnapshot(parts);
    }

    @Override
    public List<RecordTable> getRecordTables() {
        return List.of(this);
    }

    @Override
    public int getPartitionCount() {
        return PARTITION_COUNT;
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        getHistories().keySet().stream()
                .filter(key -> Math.floorMod(key, PARTITION_COUNT) == partition)
                .forEach(key -> sink.addBlock(encodeHistory(key)));
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        if (!changedKeys.isEmpty()) {
            sink.addBlock(encodeHistory(changedKeys.removeFirst()));
        }
        return changedKeys.isEmpty();
    }

    @Override
    public void discardChanges() {
        changedKeys.clear();
    }

    @Override
    public void clearRecords() {
        getHistories().clear();
        changedKeys.clear();
    }

    @Override
    public void restoreBlock(ByteReader block) {
        restoreHistory(block);
    }

    @Override
    public void restoreBlock(int shard, ByteReader block, IntPredicate isPartitionNeeded) {
        byte[] record = block.readBytes(block.getRemaining());
        if (isPartitionNeeded.test(Math.floorMod(ByteReader.wrap(record).readVarint(), PARTITION_COUNT))) {
            restoreBlock(ByteReader.wrap(record));
        } else {
            skippedCount++;
        }
    }

    /** Returns the number of records that restores did not need. */
    public int getSkippedCount() {
        return skippedCount;
    }
}
