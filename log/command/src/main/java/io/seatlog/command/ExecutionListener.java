package io.seatlog.command;

/** Observes everything that one replica executes, in order. Called on the executor thread, so it must not block. */
public interface ExecutionListener {
    /**
     * Reports executed commands of the instance ({@code coordinator}, {@code timestampMicros}). An instance is reported
     * in one call, or in two if its coordinator executed some commands early. The arguments are immutable.
     * The state machine may already reflect later instances; it matches the reports at {@link #onWatermarkAdvanced}.
     */
    default void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {}

    /** Reports that every instance through {@code watermarkMicros} has executed. */
    default void onWatermarkAdvanced(long watermarkMicros) {}

    /**
     * Reports that a snapshot replaced the state. It reflects every instance through {@code watermarkMicros} and some
     * later commands, which are not reported. Commands that it does not reflect are reported, even if they were before.
     *
     * @param horizonMicros at least {@code watermarkMicros}; the snapshot reflects no command with a later timestamp
     */
    default void onSnapshotRestored(long watermarkMicros, long horizonMicros) {}

    /**
     * Returns the timestamp through which this listener needs no command reported again after a crash. The replica keeps
     * its log and its last snapshot until this has reached the horizon of the next one, unless that is a peer's. Any
     * thread may call it.
     */
    default long getDurableMicros() {
        return Long.MAX_VALUE;
    }

    /** Reports that the following commands or snapshot belong to {@code epoch}, which is not the first. */
    default void onEpochStarted(Epoch epoch) {}

    /** Returns a constant bound on the heap that this listener keeps in use. The replica leaves that much free. */
    default long getMaxRetainedBytes() {
        return 0;
    }

    /** Returns a listener that reports each event to {@code first} and then to {@code second}. */
    static ExecutionListener combineListeners(ExecutionListener first, ExecutionListener second) {
        return new ExecutionListener() {
            @Override
            public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
                first.onExecuted(coordinator, timestampMicros, batch, results);
                second.onExecuted(coordinator, timestampMicros, batch, results);
            }

            @Override
            public void onWatermarkAdvanced(long watermarkMicros) {
                first.onWatermarkAdvanced(watermarkMicros);
                second.onWatermarkAdvanced(watermarkMicros);
            }

            @Override
            public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
                first.onSnapshotRestored(watermarkMicros, horizonMicros);
                second.onSnapshotRestored(watermarkMicros, horizonMicros);
            }

            @Override
            public long getDurableMicros() {
                return Math.min(first.getDurableMicros(), second.getDurableMicros());
            }

            @Override
            public void onEpochStarted(Epoch epoch) {
                first.onEpochStarted(epoch);
                second.onEpochStarted(epoch);
            }

            @Override
            public long getMaxRetainedBytes() {
                return first.getMaxRetainedBytes() + second.getMaxRetainedBytes();
            }
        };
    }
}
