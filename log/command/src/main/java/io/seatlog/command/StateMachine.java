package io.seatlog.command;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The application that the log replicates. One thread calls all methods that use the state.
 *
 * <p>Commands that share a key execute in the same order on every replica; other commands may not. A command must
 * therefore read and write only the state of its own keys, and depend on nothing but its arguments.
 */
public interface StateMachine {
    /** The largest part of a snapshot, in bytes. */
    int MAX_SNAPSHOT_PART_BYTES = 1 << 20;

    /** The largest result of one command, in bytes. */
    int MAX_RESULT_BYTES = 64 * 1024;

    /**
     * Executes a command and appends its result to {@code result}. An exception stops the replica, so report invalid
     * input in the result.
     *
     * @param timestampMicros Unix time of the command, the same on every replica; it can decrease between calls
     */
    void execute(Command command, long timestampMicros, ByteWriter result);

    /**
     * Sets the cluster version and the capacity for what follows: a snapshot to restore, or commands. It is not called for
     * a first epoch with the first cluster version, and may be repeated for another.
     */
    default void startEpoch(Epoch epoch) {}

    /**
     * Reports that every later command has a timestamp above {@code watermarkMicros}. The moment differs between replicas, so
     * use it only to drop records that no such command could tell from absent ones, and in short steps.
     */
    default void onWatermarkAdvanced(long watermarkMicros) {}

    /** Announces the keys of the next commands, so that their cache misses can overlap. Must change no state. */
    default void prefetchKeys(long[] keys, int keyCount) {}

    /**
     * Returns a new processor, through which a replica executes commands; it reuses a few of them. Override this to move decoding
     * and encoding off the executing thread. The results must equal those of {@link #execute}.
     */
    default BatchProcessor createBatchProcessor() {
        return commands -> {
            prefetchKeys(commands.getReader().getAllKeys(), commands.getReader().getTotalKeyCount());
            for (int position = 0; position < commands.getCount(); position++) {
                execute(commands.moveTo(position), commands.getTimestampMicros(), commands.getResultWriter());
                commands.endResult();
            }
        };
    }

    /**
     * Returns the whole state in parts of at most {@link #MAX_SNAPSHOT_PART_BYTES}. Execution waits for this call, and
     * other threads read the parts afterwards: never modify them. An array that the previous snapshot also held is
     * not written to disk again, so copy-on-write pages make snapshots cheap.
     */
    List<byte[]> captureSnapshot();

    /**
     * Returns the verifier of the {@link CheckValues} in {@code parts}, a snapshot of this or another replica. It sees each
     * part that is saved or sent. Any thread may call this, so it must not use the state.
     */
    default PartVerifier createSnapshotVerifier(List<byte[]> parts) {
        return PartVerifier.NONE;
    }

    /** Replaces the whole state with the parts of a snapshot, which must not be modified. */
    void restoreSnapshot(List<byte[]> parts);

    /**
     * Returns a constant bound on the size of a result. Admission reserves that much heap for each command in flight, so
     * a lower bound allows a higher throughput.
     */
    default int getMaxResultBytes() {
        return MAX_RESULT_BYTES;
    }

    /**
     * Returns a constant bound on the heap that the state takes, and on the size of its snapshot. Without one, the replica
     * assumes a twelfth of the heap.
     */
    default OptionalLong getMaxStateBytes() {
        return OptionalLong.empty();
    }

    /** Like {@link #getMaxStateBytes()}, in an epoch with this {@link Epoch#capacity}. Any thread may call it, so it must not use the state. */
    default OptionalLong computeMaxStateBytes(Map<String, Long> capacity) {
        return getMaxStateBytes();
    }

    /**
     * Returns the heap that the state takes now beyond {@link #getMaxStateBytes}. It takes up to 3/4 of the deduplication
     * table's share. The log never refuses commands for it alone, so the application must refuse those that would add more.
     */
    default long getExcessBytes() {
        return 0;
    }

    /**
     * Returns the most that {@link #getExcessBytes} can become without new records, in an epoch with this {@link Epoch#capacity}. Any thread
     * may call it.
     */
    default long computeMaxExcessBytes(Map<String, Long> capacity) {
        return 0;
    }

    /**
     * Returns a constant bound on the size of a snapshot's parts. Garbage collectors can take twice the size of a large
     * array, so a bound of 64 KiB or less allows a smaller heap.
     */
    default int getMaxSnapshotPartBytes() {
        return MAX_SNAPSHOT_PART_BYTES;
    }
}
