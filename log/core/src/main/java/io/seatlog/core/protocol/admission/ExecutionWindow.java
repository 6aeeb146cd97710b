package io.seatlog.core.protocol.admission;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * Bounds the cluster's unexecuted commands by what this replica has recently executed, plus a step. Unlike a measured delay,
 * that acts within the first round trip of a burst. See journal/late-answers-in-overload.md.
 */
public final class ExecutionWindow {
    private record Sample(long monotonicMicros, long[] storedCounts) {}

    private final int self;
    private final long stepCommands;
    private final InstanceStore store;

    /** The samples within the execution lag, oldest first. */
    private final Queue<Sample> samples = new ArrayDeque<>();

    /** Per coordinator, the commands that were stored before the execution lag began. They count as executed. */
    private long[] executedCounts;

    /** The samples since the latest time whose proposals the peers have surely sent. Empty unless every quorum has slow syncs. */
    private final Queue<Sample> unseenSamples = new ArrayDeque<>();

    private double recentlyExecutedCount;
    private double slowSyncCount;

    public ExecutionWindow(CoreConfig config, InstanceStore store) {
        self = config.self();
        stepCommands = config.admissionStep();
        this.store = store;
        executedCounts = new long[store.getReplicaCount()];
    }

    void continueFrom(ExecutionWindow previous) {
        recentlyExecutedCount = previous.recentlyExecutedCount;
    }

    /**
     * Omits the busiest coordinator. Its own {@code ProposalWindow} bounds it, and its crash must not stop the others.
     *
     * @param queuedCount the commands that this replica has admitted and not yet proposed
     */
    boolean hasRoom(long queuedCount) {
        // Slow syncs hide the peers' latest proposals, which are assumed to equal the own ones.
        long unseenCount = unseenSamples.isEmpty()
                ? 0
                : getStoredCount(self) + queuedCount - unseenSamples.element().storedCounts[self];
        long totalCount = 0;
        long maxCount = 0;
        for (int coordinator = 0; coordinator < executedCounts.length; coordinator++) {
            long count = getStoredCount(coordinator) - executedCounts[coordinator];
            count += coordinator == self ? queuedCount : unseenCount;
            totalCount += count;
            maxCount = Math.max(maxCount, count);
        }
        return totalCount - maxCount < computeMaxCount();
    }

    /** @param deadlineMicros the time constant of "recently". A longer lag stops admission anyway */
    void updateLimit(long now, long elapsedMicros, long lagMicros, long deadlineMicros) {
        samples.add(takeSample(now));
        recentlyExecutedCount *= 1 - (double) elapsedMicros / deadlineMicros;
        long executedThrough = now - Math.min(lagMicros, deadlineMicros);
        while (!samples.isEmpty() && samples.element().monotonicMicros <= executedThrough) {
            long[] counts = samples.remove().storedCounts;
            for (int coordinator = 0; coordinator < counts.length; coordinator++) {
                recentlyExecutedCount += (double) (counts[coordinator] - executedCounts[coordinator]);
            }
            executedCounts = counts;
        }
    }

    private double computeMaxCount() {
        return unseenSamples.isEmpty()
                ? stepCommands + recentlyExecutedCount
                : Math.max((double) stepCommands, slowSyncCount);
    }

    /**
     * Slow syncs deliver a whole window to the executor at once, and hide its delay for seconds. The window then holds what the
     * executor can take in {@link Timeouts#MAX_QUEUE_DELAY}. See journal/burst-on-slow-disks-is-refused.md.
     *
     * @param executorRate the commands that the executor takes per second of its work
     */
    void updateSlowSyncs(long now, long syncDelayMicros, double executorRate) {
        slowSyncCount = executorRate * Timeouts.MAX_QUEUE_DELAY / 1e6;
        if (syncDelayMicros > 0) {
            unseenSamples.add(takeSample(now));
        }
        // The sync delay omits two healthy syncs and the message's way.
        long seenThrough = now - syncDelayMicros - Math.min(syncDelayMicros, 3 * Timeouts.HEALTHY_SYNC);
        while (!unseenSamples.isEmpty() && unseenSamples.element().monotonicMicros <= seenThrough) {
            unseenSamples.remove();
        }
    }

    private Sample takeSample(long now) {
        long[] storedCounts = new long[executedCounts.length];
        Arrays.setAll(storedCounts, this::getStoredCount);
        return new Sample(now, storedCounts);
    }

    private long getStoredCount(int coordinator) {
        return store.getLog(coordinator).storedCommandCount;
    }
}
