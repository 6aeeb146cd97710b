package io.seatlog.core.model;

/**
 * How long work waits at a replica's slowest stage.
 *
 * @param queueingMicros the part that a lower load would remove; a disk that is slow at any load adds nothing to it
 * @param weightedMicros {@code queueingMicros} as it counts for the rate limit
 */
public record StageDelay(long totalMicros, long queueingMicros, long weightedMicros) {
    public static final StageDelay NONE = new StageDelay(0, 0);

    /** An executor's queue delays no vote, and throttling for each short stall would leave all executors idle. See journal/executor-stalls.md. */
    private static final int EXECUTOR_DIVISOR = 4;

    public StageDelay(long totalMicros, long queueingMicros) {
        this(totalMicros, queueingMicros, queueingMicros);
    }

    /** Returns this delay as an executor's, which has no weight before {@link #countExecutorDelay}. */
    public StageDelay weightAsExecutor() {
        return new StageDelay(totalMicros, queueingMicros, 0);
    }

    /** Returns this delay with at least the weight of an executor's delay of {@code micros}, or of {@link #queueingMicros} if less. */
    public StageDelay countExecutorDelay(long micros) {
        long executorMicros = Math.min(micros, queueingMicros) / EXECUTOR_DIVISOR;
        return new StageDelay(totalMicros, queueingMicros, Math.max(weightedMicros, executorMicros));
    }

    /** Returns this delay without the part of an executor's that has no weight. */
    public StageDelay keepWeightedPart() {
        return new StageDelay(getSyncLatencyMicros() + weightedMicros, weightedMicros);
    }

    /** Returns the part that remains at any load. */
    public long getSyncLatencyMicros() {
        return totalMicros - queueingMicros;
    }

    /** Whether an executor has the longest delay, also by weight. */
    public boolean isAtExecutor() {
        return weightedMicros <= queueingMicros / EXECUTOR_DIVISOR;
    }

    /** Returns this delay with each part limited to {@code micros}. */
    public StageDelay limitTo(long micros) {
        return new StageDelay(
                Math.min(totalMicros, micros), Math.min(queueingMicros, micros), Math.min(weightedMicros, micros));
    }

    /** Like {@link #takeMaximum}, but a long queue of {@code other} does not hide the sync latency of this delay. */
    public StageDelay addStage(StageDelay other) {
        StageDelay longest = takeMaximum(other);
        return new StageDelay(
                getSyncLatencyMicros() + longest.queueingMicros, longest.queueingMicros, longest.weightedMicros);
    }

    public StageDelay takeMaximum(StageDelay other) {
        return new StageDelay(
                Math.max(totalMicros, other.totalMicros),
                Math.max(queueingMicros, other.queueingMicros),
                Math.max(weightedMicros, other.weightedMicros));
    }
}
