package io.seatlog.core.protocol.admission;

import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.Arrays;

/**
 * The limit on a replica's commands in flight: half a second of its recent peak throughput, which bounds the queueing
 * delay at any capacity, plus a fixed part for a sudden rise in load. See journal/admission.md.
 */
final class AdmissionWindow {
    private static final long SECOND = 1_000_000;

    /** A saturated executor would only queue the fixed part, so that shrinks until it has kept up for this long. */
    private static final long SATURATION_MEMORY = 3 * SECOND;

    /** The fixed part while the disk is saturated. It doubles each second afterwards, so that a backlog enters gradually. */
    private static final long SATURATED_DISK_COMMAND_COUNT = 2048;

    private final int fixedCommandCount;

    /** Own commands executed in each of the last seconds, by second modulo the length. */
    private final long[] executedPerSecond = new long[3];

    private long currentSecond;
    private long executedBeforeCurrentSecond;
    private long saturatedUntil;
    private long diskSaturatedAt;
    private long limit;

    AdmissionWindow(int fixedCommandCount) {
        this.fixedCommandCount = fixedCommandCount;
    }

    long getLimit() {
        return limit;
    }

    /** Returns the limit for requests with priority. */
    long getPriorityLimit() {
        return limit + limit / 2;
    }

    void recordDiskSaturation(long monotonicMicros) {
        diskSaturatedAt = monotonicMicros;
    }

    /** @param executedCount own commands since the start */
    void updateLimit(long monotonicMicros, long executedCount, long executorDelayMicros) {
        long second = monotonicMicros / SECOND;
        if (second != currentSecond) {
            currentSecond = second;
            executedBeforeCurrentSecond = executedCount;
        }
        executedPerSecond[(int) (second % executedPerSecond.length)] = executedCount - executedBeforeCurrentSecond;
        if (executorDelayMicros > Timeouts.MAX_EXECUTOR_DELAY / (monotonicMicros < saturatedUntil ? 3 : 1)) {
            saturatedUntil = monotonicMicros + SATURATION_MEMORY;
        }
        long fixedPart = Math.ceilDiv(fixedCommandCount, monotonicMicros < saturatedUntil ? 4 : 1);
        if (diskSaturatedAt > 0) {
            long doublingCount = Math.min((monotonicMicros - diskSaturatedAt) / SECOND, Integer.SIZE);
            fixedPart = Math.min(fixedPart, SATURATED_DISK_COMMAND_COUNT << doublingCount);
        }
        limit = fixedPart + Arrays.stream(executedPerSecond).max().orElseThrow() / 2;
    }
}
