package io.seatlog.replica.pipeline;

import io.seatlog.command.ExecutionListener;
import io.seatlog.core.checkpoint.CheckpointTask;

/** Asks the application's listener whether a checkpoint may replace the log. It must get the same events. Thread-safe. */
final class DurabilityGate implements ExecutionListener {
    private final ExecutionListener listener;
    private volatile long reportedMicros;

    DurabilityGate(ExecutionListener listener) {
        this.listener = listener;
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        reportedMicros = watermarkMicros;
    }

    boolean requestSave(CheckpointTask.Save save) {
        long watermarkMicros = save.checkpoint().getWatermark();
        return save.condition() == CheckpointTask.Save.Condition.WAIT_WITH_TIMEOUT
                ? listener.requestHistory(reportedMicros, watermarkMicros)
                : listener.requestDurability(watermarkMicros);
    }
}
