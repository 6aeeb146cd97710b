package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.replica.pipeline.Stage;

/** The virtual time of a step: a random part for the wake-up or the sync, and a part per byte. See journal/pipeline.md. */
final class StageCosts {
    private static final long MAX_PROTOCOL_STEP_MICROS = 200;
    private static final long MAX_SNAPSHOT_SAVE_MICROS = 200 * MILLISECOND;
    private static final long PROTOCOL_NANOS_PER_BYTE = 2;
    private static final long EXECUTOR_NANOS_PER_BYTE = 7;
    private static final long DISK_NANOS_PER_BYTE = 2;

    private StageCosts() {}

    static long drawStepMicros(Context context, Stage.Kind kind, long byteCount, long extraSyncMicros) {
        SeededRandom random = context.random();
        Scenario scenario = context.scenario();
        long diskMicros = extraSyncMicros + byteCount * DISK_NANOS_PER_BYTE / 1000;
        return switch (kind) {
            case PROTOCOL ->
                random.drawUniform(0, MAX_PROTOCOL_STEP_MICROS) + byteCount * PROTOCOL_NANOS_PER_BYTE / 1000;
            case LOG -> byteCount == 0 ? 0 : random.drawUniform(0, scenario.maxSyncMicros()) + diskMicros;
            case EXECUTOR ->
                random.drawUniform(0, scenario.maxExecutorMicros()) + byteCount * EXECUTOR_NANOS_PER_BYTE / 1000;
            case SNAPSHOT -> random.drawLogUniform(100, MAX_SNAPSHOT_SAVE_MICROS) + diskMicros;
        };
    }
}
