package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.execution.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackupCaptureTest {
    @Test
    @SuppressWarnings("NullAway") // No backup is due, so the executor is unused.
    void disputeFailsBackupWhoseBarrierHasExecutedButNotLocalOne() {
        var capture = new BackupCapture(
                () -> new LogStatus(LogStatus.State.DISPUTED, List.of(), Map.of(Metric.DIFFERING_PEERS, 1L)));
        var backup = new CompletableFuture<Snapshot>();
        var localBackup = new CompletableFuture<Snapshot>();
        capture.requestLocalBackup(localBackup);
        capture.requestBackup(backup);

        capture.captureDueBackups(null);

        assertThat(backup)
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withMessageContaining("disputed");
        assertThat(localBackup).isNotDone();
    }
}
