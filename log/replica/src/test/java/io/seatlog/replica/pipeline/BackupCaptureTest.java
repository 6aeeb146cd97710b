package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.ResultSums;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackupCaptureTest {
    @Test
    void disputeFailsBackupWhoseBarrierHasExecutedButNotLocalOne() {
        var capture = new BackupCapture(
                () -> new LogStatus(LogStatus.State.DISPUTED, List.of(), Map.of(Metric.DIFFERING_PEERS, 1L)), () -> {});
        var backup = new CompletableFuture<Checkpoint>();
        var localBackup = new CompletableFuture<Checkpoint>();
        capture.requestLocalBackup(localBackup);
        capture.requestBackup(backup);

        capture.observeOutput(createProgress(0));

        assertThat(backup)
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withMessageContaining("disputed");
        assertThat(localBackup).isNotDone();
    }

    @Test
    void pinsTheFirstCheckpointThatIsCutAfterTheBackupIsDue() {
        var capture = new BackupCapture(() -> new LogStatus(LogStatus.State.SERVING, List.of(), Map.of()), () -> {});
        var backup = new CompletableFuture<Checkpoint>();
        var snapshot = new Snapshot(5_000_000, new TreeMap<>(), List.of());
        var checkpoint = new Checkpoint(snapshot, RecordLog.EMPTY, List.of());
        capture.requestLocalBackup(backup);

        capture.observeOutput(new ExecutorOutput.PartCaptured(new CapturedPart.Cut(1, snapshot, 0, true, 0, null)));
        capture.observeOutput(createProgress(5_000_000));
        capture.onSealed(new CheckpointEvent.Sealed(1, checkpoint, checkpoint));
        assertThat(capture.hasDueBackup()).isTrue();
        assertThat(capture.listPinnedCheckpoints()).isEmpty();

        capture.observeOutput(new ExecutorOutput.PartCaptured(new CapturedPart.Cut(2, snapshot, 0, true, 0, null)));
        capture.onSealed(new CheckpointEvent.Sealed(2, checkpoint, checkpoint));
        assertThat(backup).succeedsWithin(Duration.ofSeconds(20)).isSameAs(checkpoint);
        assertThat(capture.listPinnedCheckpoints()).containsExactly(checkpoint);

        capture.releaseBackup(backup);
        assertThat(capture.listPinnedCheckpoints()).isEmpty();
    }

    private static ExecutorOutput createProgress(long watermark) {
        return new ExecutorOutput.Progress(watermark, 0, 0, 0, 0, 0, ResultSums.createEmpty(0));
    }
}
