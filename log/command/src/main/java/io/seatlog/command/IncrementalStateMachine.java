package io.seatlog.command;

import java.util.ArrayList;
import java.util.List;

/**
 * A state machine whose state is too large to copy. A replica saves only the records that have changed, in short slices
 * between commands, and reserves {@link #getMaxStateBytes} once. See docs/storage.md.
 */
public interface IncrementalStateMachine extends StateMachine {
    /** Returns the same tables at each call within an epoch. Checkpoints store their indexes, so a later cluster version may only append tables. */
    List<RecordTable> getRecordTables();

    /** Ends a restore, after the last block of all tables. Rebuild here whatever is derived from the records. */
    default void finishRestore() {}

    /** Copies all records at once, so only offline tools call it. Leaves the change marks as they are. */
    @Override
    default List<byte[]> captureSnapshot() {
        List<byte[]> parts = new ArrayList<>();
        var encoder = new RecordChunks(getRecordTables());
        for (int partition = 0; partition < encoder.getPartitionCount(); partition++) {
            encoder.writePartition(partition);
            if (encoder.getByteCount() >= RecordChunks.CHUNK_BYTES) {
                parts.addAll(encoder.takeChunks());
            }
        }
        parts.addAll(encoder.takeChunks());
        return parts;
    }

    @Override
    default PartVerifier createSnapshotVerifier(List<byte[]> parts) {
        return RecordChunks.createVerifier(parts);
    }

    /** The parts may be read from disk on demand. After an exception, the state is undefined until the next restore. */
    @Override
    default void restoreSnapshot(List<byte[]> parts) {
        List<RecordTable> tables = getRecordTables();
        tables.forEach(RecordTable::clearRecords);
        RecordRestorer.restoreChunks(parts, tables);
        finishRestore();
    }
}
