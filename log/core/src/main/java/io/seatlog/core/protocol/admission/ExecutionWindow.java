package io.seatlog.core.protocol.admission;

import io.seatlog.core.model.CoreConfig;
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

    private double recentlyExecutedCount;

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
        long totalCount = 0;
        long maxCount = 0;
        for (int coordinator = 0; coordinator < executedCounts.length; coordinator++) {
            long count = getStoredCount(coordinator) - executedCounts[coordinator];
            count += coordinator == self ? queuedCount : 0;
            totalCount += count;
            maxCount = Math.max(maxCount, count);
        }
        return totalCount - maxCount < stepCommands + recentlyExecutedCount;
    }

    /** @param deadlineMicros the time constant of "recently". A longer lag stops admission anyway */
    void updateLimit(long now, long elapsedMicros, long lagMicros, long deadlineMicros) {
        long[] storedCounts = new long[executedCounts.length];
        Arrays.setAll(storedCounts, this::getStoredCount);
        samples.add(new Sample(now, storedCounts));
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

    private long getStoredCount(int coordinator) {
        return store.getLog(coordinator).storedCommandCount;
    }
}
