package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.CheckpointTask.Save.Condition;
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
    private long nowMicros;
    /** Its listener stores only what it is shown. */
    private final DurabilityGate gate = new DurabilityGate(new ExecutionListener() {
        @Override
        public boolean requestDurability(long watermarkMicros) {
            return watermarkMicros <= durableMicros;
        }
    });

    private final SnapshotStage stage = new SnapshotStage(
            this,
            new SnapshotPacer(Ticker.systemTicker()),
            new BackupCapture(() -> new LogStatus(LogStatus.State.SERVING, List.of(), Map.of()), () -> {}),
            () -> SnapshotPriority.BACKGROUND,
            gate::requestSave,
            () -> nowMicros,
            reportedEvents::add);

    @Test
    void snapshotWaitsUntilItMayReplaceItsPredecessor() {
        CheckpointTask save = createSave(100, Condition.WAIT);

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
        CheckpointTask ownSave = createSave(100, Condition.WAIT);
        var read = new CheckpointTask.ReadPack(1, 1, 1, List.of());
        CheckpointTask forcedSave = createSave(200, Condition.NONE);

        stage.step(List.of(ownSave, read));
        assertThat(finishedTasks).containsExactly(read);

        assertThat(stage.step(List.of(forcedSave))).isEqualTo(Stage.NO_TIMEOUT);
        assertThat(finishedTasks).containsExactly(read, ownSave, forcedSave);
    }

    @Test
    void onlyAPeersCheckpointIsAbandonedAfterTheTimeout() {
        CheckpointTask.Save ownSave = createSave(100, Condition.WAIT);
        CheckpointTask.Save peerSave = createSave(200, Condition.WAIT_WITH_TIMEOUT);
        stage.step(List.of(ownSave, peerSave));
        assertThat(finishedTasks).isEmpty();

        nowMicros = SnapshotStage.PEER_CHECKPOINT_TIMEOUT_MICROS;
        stage.step(List.of());
        assertThat(reportedEvents).containsExactly(new CheckpointEvent.NotSaved(peerSave.checkpoint()));

        durableMicros = 200;
        stage.step(List.of());
        assertThat(finishedTasks).containsExactly(ownSave);
    }

    @Test
    void peersCheckpointWaitsOnlyForTheCommandsThatTheListenerHasSeen() {
        CheckpointTask.Save peerSave = createSave(200, Condition.WAIT_WITH_TIMEOUT);
        gate.onWatermarkAdvanced(100);
        stage.step(List.of(peerSave));
        assertThat(finishedTasks).isEmpty();

        durableMicros = 100;
        stage.step(List.of());
        assertThat(finishedTasks).containsExactly(peerSave);
    }

    private static CheckpointTask.Save createSave(long watermark, Condition condition) {
        var header = new Snapshot(watermark, new TreeMap<>(), List.of());
        return new CheckpointTask.Save(new Checkpoint(header, RecordLog.EMPTY, List.of()), condition);
    }

    @Override
    public CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace) {
        finishedTasks.add(task);
        return new CheckpointEvent.PackStored(0);
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes, int length) {}

    @Override
    public void syncLog() {}

    @Override
    public void truncateLog(long through) {}

    @Override
    public void writeMarker(LogPosition position) {}
}
