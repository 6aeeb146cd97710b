package io.seatlog.applier;

import io.seatlog.command.Results;

/** Receives the results of {@link CommandApplier#applyBatches}. Each method sees the batches in order. */
public interface BatchObserver {
    /**
     * May run on a helper thread, concurrently with {@link #onApplied} for earlier batches. It may read the applier's table.
     *
     * @param requestHashes for each entry of {@code results}, a seeded hash of its request ID; valid only during this call
     */
    default void onStored(int batchIndex, Results results, long[] requestHashes) {}

    /**
     * Runs on the calling thread, after {@link #onStored}, and must not use the applier.
     *
     * @param resultSum the sum of a hash of each command's request ID, outcome and result
     */
    void onApplied(int batchIndex, Results results, long resultSum);
}
