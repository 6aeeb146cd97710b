package io.seatlog.replica.pipeline;

import io.seatlog.command.LogStatus;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.model.Proposal;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Finds the first checkpoint that is recent enough for each backup, and pins it. Thread-safe.
 *
 * <p>An instance executes only when all instances more than the staleness bound before it are known. So a command that
 * was acknowledged before a barrier command existed has a timestamp of at most the barrier's plus that bound, whatever
 * the clocks say. A checkpoint at such a watermark contains it.
 */
final class BackupCapture {
    private static final class PendingBackup {
        final long minWatermarkMicros;
        final boolean isLocal;
        final CompletableFuture<Checkpoint> future;
        volatile boolean isDue;

        /** That of the last cut since this became due. */
        volatile OptionalLong captureId = OptionalLong.empty();

        PendingBackup(long minWatermarkMicros, boolean isLocal, CompletableFuture<Checkpoint> future) {
            this.minWatermarkMicros = minWatermarkMicros;
            this.isLocal = isLocal;
            this.future = future;
        }
    }

    private record Pin(CompletableFuture<Checkpoint> future, Checkpoint checkpoint) {}

    private final Queue<PendingBackup> pendingBackups = new ConcurrentLinkedQueue<>();
    private final Queue<Pin> pins = new ConcurrentLinkedQueue<>();
    private final Supplier<LogStatus> status;
    private final Runnable onBackupDue;
    private volatile long highestOwnTimestampMicros;

    BackupCapture(Supplier<LogStatus> status, Runnable onBackupDue) {
        this.status = status;
        this.onBackupDue = onBackupDue;
    }

    /** Call this once the barrier command has executed. Completing {@code future} cancels it. */
    void requestBackup(CompletableFuture<Checkpoint> future) {
        pendingBackups.add(
                new PendingBackup(highestOwnTimestampMicros + Proposal.STALENESS_BOUND_MICROS, false, future));
    }

    /** Requests the state as it is, from the executor's next turn with any state. */
    void requestLocalBackup(CompletableFuture<Checkpoint> future) {
        pendingBackups.add(new PendingBackup(Proposal.STALENESS_BOUND_MICROS + 1, true, future));
    }

    void releaseBackup(CompletableFuture<Checkpoint> future) {
        pins.removeIf(pin -> pin.future == future);
    }

    void failBackups(Throwable cause) {
        pendingBackups.forEach(pending -> failBackup(pending, cause));
    }

    boolean hasDueBackup() {
        return pendingBackups.stream().anyMatch(pending -> pending.isDue && !pending.future.isDone());
    }

    List<Checkpoint> listPinnedCheckpoints() {
        return pins.stream().map(Pin::checkpoint).toList();
    }

    /** Only the executor's thread may call this. */
    void observeOutput(ExecutorOutput output) {
        if (output instanceof ExecutorOutput.Executed executed) {
            highestOwnTimestampMicros = Math.max(highestOwnTimestampMicros, executed.timestamp());
        } else if (output instanceof ExecutorOutput.Progress progress && !pendingBackups.isEmpty()) {
            pendingBackups.removeIf(pending -> pending.future.isDone());
            pendingBackups.forEach(pending -> checkBackup(pending, progress.watermark()));
        } else if (output instanceof ExecutorOutput.PartCaptured(CapturedPart.Cut cut) && cut.isShared()) {
            pendingBackups.stream()
                    .filter(pending -> pending.isDue)
                    .forEach(pending -> pending.captureId = OptionalLong.of(cut.captureId()));
        }
    }

    /** Must be called before the snapshot stage's next task. */
    void onSealed(CheckpointEvent.Sealed sealed) {
        pendingBackups.removeIf(pending -> {
            if (!pending.captureId.equals(OptionalLong.of(sealed.captureId())) || failIfUntrusted(pending)) {
                return false;
            }
            Checkpoint checkpoint = Objects.requireNonNull(sealed.shared());
            pins.add(new Pin(pending.future, checkpoint));
            var _ = CompletableFuture.runAsync(() -> {
                if (!pending.future.complete(checkpoint)) {
                    releaseBackup(pending.future);
                }
            });
            return true;
        });
    }

    private void checkBackup(PendingBackup pending, long watermarkMicros) {
        if (!failIfUntrusted(pending) && !pending.isDue && watermarkMicros >= pending.minWatermarkMicros) {
            pending.isDue = true;
            onBackupDue.run();
        }
    }

    private boolean failIfUntrusted(PendingBackup pending) {
        // The operator compares the sides of a dispute with local backups.
        boolean isUntrusted =
                pending.isLocal ? status.get().hasDiverged() : status.get().hasDisputedResults();
        if (isUntrusted) {
            failBackup(pending, new IllegalStateException("the replica has diverged, or its results are disputed"));
        }
        return isUntrusted;
    }

    private void failBackup(PendingBackup pending, Throwable cause) {
        pending.isDue = false;
        pendingBackups.remove(pending);
        var _ = CompletableFuture.runAsync(() -> pending.future.completeExceptionally(cause));
    }
}
