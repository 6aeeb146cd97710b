package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.seatlog.command.LogStatus;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SnapshotStageTest implements DurableStore {
    private final List<CheckpointTask> finishedTasks = new ArrayList<>();
    private final List<CheckpointEvent> reportedEvents = new ArrayList<>();
    private long durableMicros = 99;
    private final SnapshotStage stage = new SnapshotStage(
            this,
            new SnapshotPacer(Ticker.systemTicker()),
            new BackupCapture(() -> new LogStatus(LogStatus.State.SERVING, List.of(), Map.of()), () -> {}),
            () -> SnapshotPriority.BACKGROUND,
            snapshot -> snapshot.getHorizon() <= durableMicros,
            reportedEvents::add);

    @Test
    void snapshotWaitsUntilItMayReplaceItsPredecessor() {
        CheckpointTask save = createSave(100, false);

        assertThat(stage.step(List.of(save))).isLessThan(Stage.NO_TIMEOUT);
        assertThat(finishedTasks).isEmpty();
        assertThat(reportedEvents).isEmpty();

        durableMicros = 100;
        assertThat(stage.step(List.of())).isEqualTo(Stage.NO_TIMEOUT);
        assertThat(finishedTasks).containsExactly(save);
        assertThat(reportedEvents).hasSize(1);
    }

    @Test
    void waitingSaveDelaysNeitherOtherTasksNorAForcedSave() {
        CheckpointTask ownSave = createSave(100, false);
        var read = new CheckpointTask.ReadPack(1, 1, 1, List.of());
        CheckpointTask forcedSave = createSave(200, true);

        stage.step(List.of(ownSave, read));
        assertThat(finishedTasks).containsExactly(read);

        assertThat(stage.step(List.of(forcedSave))).isEqualTo(Stage.NO_TIMEOUT);
        assertThat(finishedTasks).containsExactly(read, ownSave, forcedSave);
    }

    private static CheckpointTask createSave(long watermark, boolean isForced) {
        var header = new Snapshot(watermark, new TreeMap<>(), List.of());
        return new CheckpointTask.Save(new Checkpoint(header, RecordLog.EMPTY, List.of()), isForced);
    }

    @Override
    public CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace) {
        finishedTasks.add(task);
        return new CheckpointEvent.PackStored(0);
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes) {}

    @Override
    public void syncLog() {}

    @Override
    public void truncateLog(long through) {}

    @Override
    public void writeMarker(LogPosition position) {}
}
