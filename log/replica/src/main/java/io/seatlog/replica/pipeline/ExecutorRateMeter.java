package io.seatlog.replica.pipeline;

/** Measures the commands that the executor takes per second of its work. Confined to the executor's thread. */
final class ExecutorRateMeter {
    /** The time constant of the average. The steps of an earlier light load are mostly fixed cost, and must not outweigh a burst. */
    private static final double AVERAGING_MICROS = 2_000_000;

    /** Keeps a few cheap commands from suggesting a high rate. */
    private static final double MIN_WORK_MICROS = 20_000;

    /** A shorter step without a command would take the same time at any load, and does not count. */
    private static final long MAX_IDLE_STEP_MICROS = 2_000;

    private long previousCommandCount;
    private long previousMicros;
    private double commandCount;
    private double workMicros;

    /** Returns the rate. */
    double recordProgress(long executedCommandCount, long stepStartMicros, long nowMicros) {
        long elapsedMicros = Math.max(0, nowMicros - Math.max(stepStartMicros, previousMicros));
        double retainedShare = AVERAGING_MICROS / (AVERAGING_MICROS + (double) Math.max(0, nowMicros - previousMicros));
        commandCount *= retainedShare;
        workMicros *= retainedShare;
        if (executedCommandCount > previousCommandCount || elapsedMicros > MAX_IDLE_STEP_MICROS) {
            commandCount += (double) (executedCommandCount - previousCommandCount);
            workMicros += (double) elapsedMicros;
        }
        previousCommandCount = executedCommandCount;
        previousMicros = nowMicros;
        return commandCount * 1e6 / Math.max(MIN_WORK_MICROS, workMicros);
    }
}
