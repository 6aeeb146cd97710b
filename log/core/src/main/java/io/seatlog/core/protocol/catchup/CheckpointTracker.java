package io.seatlog.core.protocol.catchup;

import io.seatlog.command.FutureRequestId;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.CapturePlan;
import io.seatlog.core.execution.CapturePlan.TableMode;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one capture at a time for all who need a checkpoint, and knows which checkpoint the executor's state continues. */
public final class CheckpointTracker {
    private static final long EXPIRY_INTERVAL_MICROS = 500_000;

    private final CoreConfig config;
    private final ExecutorFeed feed;
    private final Outbox outbox;

    /** The executor has marked every change since this checkpoint, which need not be the saved one. */
    private @Nullable Checkpoint base;

    private long captureId;
    private boolean isCapturing;
    private boolean hasDamagedChunk;
    private boolean needsWholeTable;
    private boolean needsSharedCheckpoint;
    /** The executed watermark at which the last shared chunk of the table has expired. */
    private long sharedUntil;

    private long expiredAt;
    private long capturedCommandCount;

    /** @param seed distinguishes the captures from those of an earlier tracker of the same executor */
    public CheckpointTracker(CoreConfig config, ExecutorFeed feed, Outbox outbox, long seed) {
        captureId = seed >>> 2;
        this.config = config;
        this.feed = feed;
        this.outbox = outbox;
    }

    /**
     * Takes the base and the unfinished capture of the previous epoch. That has cleared marks of the state, so if it cannot continue,
     * the next one writes every record.
     *
     * @param hasState if false, the base only saves a download of its chunks
     */
    public void continueFrom(CheckpointTracker previous, boolean hasState) {
        isCapturing =
                previous.isCapturing && hasState && config.getEpoch().hasSameStateLayout(previous.config.getEpoch());
        captureId = isCapturing ? previous.captureId : captureId;
        boolean isCaptureAborted = previous.isCapturing && !isCapturing;
        base = hasState && isCaptureAborted ? null : previous.base;
        hasDamagedChunk = previous.hasDamagedChunk;
        needsWholeTable = previous.needsWholeTable || isCaptureAborted;
        needsSharedCheckpoint = previous.needsSharedCheckpoint;
        sharedUntil = previous.sharedUntil;
        expiredAt = previous.expiredAt;
        capturedCommandCount = previous.capturedCommandCount;
    }

    public @Nullable Checkpoint getBase() {
        return base;
    }

    /** Requests a checkpoint for a peer or a backup. Others can be sealed before it. */
    public void requestCapture() {
        if (isCapturing && !needsSharedCheckpoint) {
            outbox.sendToExecutor(new ExecutorInput.ShareTable());
        }
        needsSharedCheckpoint = true;
        requestLocalCapture();
    }

    /** Requests a checkpoint that may depend on the log. A capture in progress will do, since its cut is usually still to come. */
    void requestLocalCapture() {
        if (!isCapturing) {
            startCapture();
        }
    }

    /** The next capture depends on no log. */
    void requireWholeTable() {
        needsWholeTable = true;
    }

    /** The state in memory is intact, so the next capture repairs the disk. */
    public void onChunkDamaged() {
        hasDamagedChunk = true;
    }

    public void onPartCaptured(CapturedPart part) {
        if (isCurrent(part.captureId())) {
            outbox.addCheckpointTask(new CheckpointTask.Append(part, base));
        }
    }

    public void onPartAppended(CheckpointEvent.Appended appended) {
        outbox.sendToExecutor(new ExecutorInput.ContinueCapture(appended.captureId(), appended.byteCount()));
    }

    /** Returns false for a capture of a state that a peer's checkpoint has replaced since, or of an earlier epoch. */
    public boolean onSealed(CheckpointEvent.Sealed sealed) {
        if (!isCurrent(sealed.captureId())) {
            return false;
        }
        isCapturing = false;
        base = sealed.checkpoint();
        needsWholeTable &= !base.isSelfContained();
        boolean isInEpoch =
                base.header().epochState().getNumber() == config.getEpoch().number();
        needsSharedCheckpoint &= sealed.shared() == null || !isInEpoch;
        if (sealed.shared() != null && !base.isSelfContained()) {
            sharedUntil = base.header().getHorizon()
                    + FutureRequestId.MAX_LEAD_MICROS
                    + config.retryWindowMicros()
                    + EXPIRY_INTERVAL_MICROS;
        }
        if (needsSharedCheckpoint || !isInEpoch) {
            startCapture();
        }
        return isInEpoch;
    }

    /** Keeps a slow peer or backup from holding an expired table on the heap. */
    void writeExpiredChunks() {
        long watermark = feed.getProgress().watermark();
        if (expiredAt < sharedUntil && watermark - expiredAt >= EXPIRY_INTERVAL_MICROS) {
            expiredAt = watermark;
            outbox.addCheckpointTask(new CheckpointTask.WriteExpired(
                    watermark - config.retryWindowMicros(), config.heap().getMaxExpiredTableBytes()));
        }
    }

    public void restoreCheckpoint(CheckpointEvent.Saved saved) {
        base = saved.checkpoint();
        feed.restoreSnapshot(saved.snapshot());
        if (isCapturing) {
            startCapture();
        }
    }

    /** Keeps the chunks of the base and of {@code others} through the following tasks. */
    public void pinCheckpoints(List<Checkpoint> others) {
        List<Checkpoint> checkpoints = new ArrayList<>(others);
        if (base != null) {
            checkpoints.add(base);
        }
        outbox.addCheckpointTask(new CheckpointTask.Pin(checkpoints));
    }

    private void startCapture() {
        long commandCount = feed.getProgress().executedCommandCount();
        RecordLog records = base == null || hasDamagedChunk ? RecordLog.EMPTY : base.records();
        CapturePlan plan = records.planCapture(++captureId, commandCount - capturedCommandCount);
        TableMode mode = needsSharedCheckpoint ? TableMode.SHARED : TableMode.RESULTS;
        outbox.sendToExecutor(new ExecutorInput.StartCapture(
                plan.withTableMode(needsWholeTable || hasDamagedChunk ? TableMode.WHOLE : mode)));
        capturedCommandCount = commandCount;
        hasDamagedChunk = false;
        isCapturing = true;
    }

    private boolean isCurrent(long id) {
        return id == captureId || id == CapturePlan.FINAL.captureId();
    }
}
