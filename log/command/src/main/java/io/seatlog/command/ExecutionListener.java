package io.seatlog.command;

/** Observes everything that one replica executes, in order. Called on the executor thread, so it must not block. */
public interface ExecutionListener {
    /**
     * Reports executed commands of the instance ({@code coordinator}, {@code timestampMicros}). An instance is reported
     * in one call, or in two if its coordinator executed some commands early. The arguments are immutable.
     * The state machine may already reflect later instances; it matches the reports at {@link #onWatermarkAdvanced}.
     */
    default void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {}

    /** Replaces {@link #onExecuted} for commands that share no key with any unexecuted command with a lower timestamp. */
    default void onExecutedEarly(int coordinator, long timestampMicros, Batch batch, Results results) {
        onExecuted(coordinator, timestampMicros, batch, results);
    }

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
     * Returns what this listener must know of the reported commands above the watermark, which a restore does not report
     * again. It becomes part of a snapshot. Of combined listeners, only one may return any bytes.
     */
    default byte[] captureState() {
        return new byte[0];
    }

    /** Precedes {@link #onSnapshotRestored} if the snapshot has a {@linkplain #captureState state}, which may be a peer's. */
    default void restoreState(long watermarkMicros, byte[] state) {}

    /**
     * Returns whether the replica may give up its log through {@code watermarkMicros}, for a snapshot of its own.
     * If not, the listener works towards that, and is asked again. Any thread may call it.
     */
    default boolean requestDurability(long watermarkMicros) {
        return true;
    }

    /**
     * Like {@link #requestDurability}, for a peer's snapshot at {@code snapshotMicros}. The commands after {@code reportedMicros}
     * will never be reported, so only a listener that can copy them from its peers should wait for those.
     *
     * @param reportedMicros the last argument of {@link #onWatermarkAdvanced} in this process, or 0
     */
    default boolean requestHistory(long reportedMicros, long snapshotMicros) {
        return reportedMicros == 0 || requestDurability(reportedMicros);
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
            public void onExecutedEarly(int coordinator, long timestampMicros, Batch batch, Results results) {
                first.onExecutedEarly(coordinator, timestampMicros, batch, results);
                second.onExecutedEarly(coordinator, timestampMicros, batch, results);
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
            public byte[] captureState() {
                byte[] firstState = first.captureState();
                byte[] secondState = second.captureState();
                if (firstState.length > 0 && secondState.length > 0) {
                    throw new IllegalStateException("both " + first + " and " + second + " have a state");
                }
                return firstState.length > 0 ? firstState : secondState;
            }

            @Override
            public void restoreState(long watermarkMicros, byte[] state) {
                first.restoreState(watermarkMicros, state);
                second.restoreState(watermarkMicros, state);
            }

            @Override
            public boolean requestDurability(long watermarkMicros) {
                return first.requestDurability(watermarkMicros) && second.requestDurability(watermarkMicros);
            }

            @Override
            public boolean requestHistory(long reportedMicros, long snapshotMicros) {
                return first.requestHistory(reportedMicros, snapshotMicros)
                        && second.requestHistory(reportedMicros, snapshotMicros);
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
