package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bounds that the executor reports, on which the change feed relies. */
class ExecutionListenerTest implements ExecutionListener {
    private static final int REPLICA_COUNT = 5;

    private final List<Long> watermarks = new ArrayList<>();
    private final List<Long> restoredBounds = new ArrayList<>();
    private final List<ExecutorOutput> outputs = new ArrayList<>();
    private final Executor executor =
            new Executor(new Settings().createConfig(REPLICA_COUNT - 1), new HistoryStateMachine(), this, outputs::add);

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        assertThat(watermarks).allMatch(watermark -> watermark < timestampMicros);
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        watermarks.add(watermarkMicros);
    }

    @Override
    public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
        restoredBounds.addAll(List.of(watermarkMicros, horizonMicros));
    }

    /** Executes instances of coordinator 0 that depend on no other coordinator. */
    private void executeInstances(int instanceCount, long knownThrough) {
        for (int timestamp = 1; timestamp <= instanceCount; timestamp++) {
            long[] deps = {timestamp, 0, 0, 0, 0};
            var instance = DecidedInstance.create(
                    new InstanceId(0, timestamp), deps, deps, List.of(new Request("x" + timestamp, 0, 0, new long[] {0
                    })));
            executor.addInput(new ExecutorInput.Proposed(instance.proposal()));
            executor.addInput(instance.getDecision());
        }
        executor.addInput(new ExecutorInput.Known(
                TimestampVector.create(REPLICA_COUNT, coordinator -> coordinator == 0 ? instanceCount : knownThrough)));
        executor.executeReadyInstances();
    }

    @Test
    void reportsTheWatermarkDuringABacklog() {
        executeInstances(200, 200);
        assertThat(watermarks).containsExactly(64L, 128L, 192L, 200L);
    }

    @Test
    void reportsTheLatestTimestampOfARestoredSnapshot() {
        executeInstances(9, 4);
        executor.addInput(new ExecutorInput.StartCapture(CapturePlan.FINAL));
        executor.addInput(new ExecutorInput.RestoreSnapshot(
                ((CapturedPart.Cut) ((ExecutorOutput.PartCaptured) outputs.getLast()).part()).snapshot()));
        assertThat(restoredBounds).containsExactly(4L, 9L);
    }
}
