package io.seatlog.replica.pipeline;

/** Tells whether a thread is near saturation, by the share of the time that it has recently worked. */
final class UtilizationMeter {
    private static final long INTERVAL_MICROS = 50_000;
    private static final double BUSY_UTILIZATION = Integer.getInteger("x.busy", 70) / 100.0;

    /** Helpers take up to half of a busy thread's work, which must not end their use. */
    private static final double RELAXED_UTILIZATION = Integer.getInteger("x.relaxed", 40) / 100.0;

    private long intervalStartMicros;
    private long workStartMicros;
    private long workMicros;
    private boolean isBusy;

    void startWork(long monotonicMicros) {
        long elapsedMicros = monotonicMicros - intervalStartMicros;
        if (elapsedMicros >= INTERVAL_MICROS) {
            isBusy = workMicros > elapsedMicros * (isBusy ? RELAXED_UTILIZATION : BUSY_UTILIZATION);
            intervalStartMicros = monotonicMicros;
            workMicros = 0;
        }
        workStartMicros = monotonicMicros;
    }

    void endWork(long monotonicMicros) {
        workMicros += monotonicMicros - workStartMicros;
    }

    boolean isBusy() {
        return isBusy;
    }
}
