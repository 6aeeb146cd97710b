package io.seatlog.command;

import java.util.Map;
import java.util.function.Consumer;

/** A replicated log as its front end sees it. Thread-safe. */
public interface CommandLog {
    /**
     * Submits commands without blocking. Each is reported exactly once, within the request deadline, in one or more
     * calls of {@code listener}. The calls come from any thread, one at a time, and must not block.
     */
    void submit(Batch commands, Consumer<Results> listener);

    /** Like {@link #submit}, for commands that may have executed. No refusal can settle those, so they need no credits. */
    default void submitRetries(Batch commands, Consumer<Results> listener) {
        submit(commands, listener);
    }

    /** Returns how many more new commands the log admits now. While this is positive, it admits a batch of any size. */
    default long getCredits() {
        return Long.MAX_VALUE;
    }

    /** Returns the cluster's Unix time, or {@code localMillis} while it is unknown. */
    default long readClusterMillis(long localMillis) {
        Map<Metric, Long> metrics = getStatus().metrics();
        long watermarkMicros = metrics.getOrDefault(Metric.EXECUTED_WATERMARK_MICROS, 0L);
        // Both are 0 until the executor has first reported.
        return watermarkMicros == 0
                ? localMillis
                : (watermarkMicros + metrics.getOrDefault(Metric.EXECUTION_LAG_MICROS, 0L)) / 1000;
    }

    /** Returns a cluster version whose commands may be submitted from now on. */
    default int getClusterVersion() {
        return getStatus()
                .metrics()
                .getOrDefault(Metric.CLUSTER_VERSION, (long) Epoch.FIRST_CLUSTER_VERSION)
                .intValue();
    }

    /** Returns the time until the next batch closes. Commands that are submitted earlier are answered no sooner. */
    default long getSubmissionSlackMicros() {
        return 0;
    }

    /** Whether another replica would probably answer sooner, because this one has a fault. Overload is no fault. */
    default boolean isHedgingAdvised() {
        return false;
    }

    /**
     * Returns true, and counts {@code commandCount} commands as refused, if {@link #submit} would now answer OVERLOADED.
     * The caller then refuses them without decoding them.
     *
     * @param requestMillis the earliest time in their request IDs, because old requests have priority
     */
    default boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return false;
    }

    /** Counts commands that a client has refused on this log's behalf. */
    default void recordRefusals(long commandCount) {}

    LogStatus getStatus();
}
