package io.seatlog.command;

import java.util.function.IntPredicate;

/**
 * A map from keys to small records, which tracks its changes. The state machine's thread calls all methods, between commands,
 * except {@link #restoreBlock}.
 *
 * <p>A restore applies partitions and changes that were written at different times, and by different replicas. Therefore:
 *
 * <ul>
 *   <li>A record is written whole, with its key, and without anything that is local to a replica, such as a slot number.
 *   <li>Each write marks its record as changed, even if it restores an earlier value. Each deletion yields a tombstone, even if
 *       the record was created after the last {@link #writeChanges}.
 *   <li>A cleanup whose time differs between replicas may change only records that each give the same results either way.
 * </ul>
 */
public interface RecordTable {
    /** The size at which a table should end a block. */
    int BLOCK_BYTES = 32 << 10;

    int MAX_BLOCK_BYTES = 256 << 10;

    /** Receives blocks of records, each of which must be decodable alone. */
    interface BlockSink {
        /**
         * Copies {@code block}, so that the caller can reuse it.
         *
         * @param shard the same non-negative function of the key for all its records, in partitions and changes, on all replicas
         */
        void addBlock(int shard, ByteWriter block);

        /** Adds a block of shard 0. */
        default void addBlock(ByteWriter block) {
            addBlock(0, block);
        }
    }

    /** Returns a count that is equal on all replicas. A record's partition depends only on its key; an epoch may raise the count, which causes a full checkpoint. */
    int getPartitionCount();

    /** Writes all records of {@code partition}, and keeps their marks. Execution waits, so it should take at most 2 ms. */
    void writePartition(int partition, BlockSink sink);

    /**
     * Writes a few blocks of the marked records and tombstones, in about as much time as a partition, and clears their marks. Returns whether no
     * mark remains.
     */
    boolean writeChanges(BlockSink sink);

    /** Clears all marks. */
    void discardChanges();

    /** Starts a restore: deletes all records and marks. */
    void clearRecords();

    /**
     * Inserts, replaces or deletes the records of a block, without marking them. Until
     * {@link IncrementalStateMachine#finishRestore}, the records can contradict each other, and a tombstone can lack its record.
     *
     * <p>One thread restores the blocks of a shard, of all tables, in order. Other threads restore other shards meanwhile.
     */
    void restoreBlock(ByteReader block);

    /** For a table that needs the block's shard. */
    default void restoreBlock(int shard, ByteReader block) {
        restoreBlock(block);
    }

    /** For a large table, which saves time by skipping the records of the partitions that a later block has whole. */
    default void restoreBlock(int shard, ByteReader block, IntPredicate isPartitionNeeded) {
        restoreBlock(shard, block);
    }
}
