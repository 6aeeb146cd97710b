package io.seatlog.replica.pipeline;

import io.seatlog.command.LogStatus;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.Proposal;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes backups on the executor thread, unseen by the protocol.
 *
 * <p>An instance executes only when all instances more than the staleness bound before it are known. So a command that
 * was acknowledged before a barrier command existed has a timestamp of at most the barrier's plus that bound, whatever
 * the clocks say. A snapshot at such a watermark contains it.
 */
final class BackupCapture {
    private record PendingBackup(long minWatermarkMicros, boolean isLocal, CompletableFuture<Snapshot> future) {}

    private final Queue<PendingBackup> pendingBackups = new ConcurrentLinkedQueue<>();
    private final Supplier<LogStatus> status;
    private volatile long highestOwnTimestampMicros;
    private long watermarkMicros;
    private @Nullable CompletableFuture<Snapshot> capturingFuture;

    BackupCapture(Supplier<LogStatus> status) {
        this.status = status;
    }

    /** Call this, from any thread, once the barrier command has executed. Completing {@code future} cancels it. */
    void requestBackup(CompletableFuture<Snapshot> future) {
        pendingBackups.add(
                new PendingBackup(highestOwnTimestampMicros + Proposal.STALENESS_BOUND_MICROS, false, future));
    }

    /** Requests the state as it is, at the executor's next turn with any state. */
    void requestLocalBackup(CompletableFuture<Snapshot> future) {
        pendingBackups.add(new PendingBackup(Proposal.STALENESS_BOUND_MICROS + 1, true, future));
    }

    /** Returns true if {@code output} is a backup's snapshot, which the protocol must not receive. */
    boolean interceptOutput(ExecutorOutput output) {
        if (output instanceof ExecutorOutput.Executed executed) {
            highestOwnTimestampMicros = Math.max(highestOwnTimestampMicros, executed.timestamp());
        } else if (output instanceof ExecutorOutput.Progress progress) {
            watermarkMicros = progress.watermark();
        } else if (output instanceof ExecutorOutput.SnapshotCaptured(Snapshot snapshot) && capturingFuture != null) {
            var _ = capturingFuture.completeAsync(() -> snapshot);
            capturingFuture = null;
            return true;
        }
        return false;
    }

    void captureDueBackups(Executor executor) {
        if (pendingBackups.isEmpty()) {
            return;
        }
        pendingBackups.removeIf(pending -> {
            // The operator compares the sides of a dispute with local backups.
            if (pending.isLocal ? status.get().hasDiverged() : status.get().hasDisputedResults()) {
                var _ = pending.future().completeAsync(() -> {
                    throw new IllegalStateException("the replica has diverged, or its results are disputed");
                });
                return true;
            }
            boolean isDue = watermarkMicros >= pending.minWatermarkMicros();
            if (isDue && !pending.future().isDone()) {
                capturingFuture = pending.future();
                executor.addInput(new ExecutorInput.CaptureSnapshot());
            }
            return isDue || pending.future().isDone();
        });
    }
}
