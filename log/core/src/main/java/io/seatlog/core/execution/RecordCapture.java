package io.seatlog.core.execution;

import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes the records for one checkpoint in short slices, between which commands execute: first the planned images, and then the
 * changes until none is left. At that moment the written records equal the state. See journal/incremental-checkpoints.md.
 */
final class RecordCapture {
    /** What an empty partition counts as, since visiting it takes time too. */
    private static final int PARTITION_COST_BYTES = 64;

    /** A slice grows with the commands since the previous one, so that it outpaces the changes of a saturated executor. */
    private static final int SLICE_BYTES_PER_COMMAND = 64;

    /** A slice also grows with the changes so far, so that a capture ends even if each command changes far more. */
    private static final int MAX_CHANGE_SLICE_COUNT = 2048;

    /** A small state is split too, so that a transfer can reuse a part of it. */
    private static final int MIN_SLICE_COUNT = 4;

    private final CapturePlan plan;
    private final RecordChunks encoder;
    private final Consumer<CapturedPart> output;
    private final boolean isFull;
    private final long startHorizon;
    private long creditBytes;
    private int nextPartition;
    private int remainingPartitionCount;
    private long imageBytes;
    private long changeBytes;

    /** @param creditBytes how much may wait for the disk */
    RecordCapture(
            CapturePlan plan, List<RecordTable> tables, long horizon, long creditBytes, Consumer<CapturedPart> output) {
        this.plan = plan;
        this.creditBytes = creditBytes;
        this.output = output;
        encoder = new RecordChunks(tables);
        isFull = plan.partitionCount() != encoder.getPartitionCount();
        startHorizon = horizon;
        nextPartition = plan.firstPartition();
        remainingPartitionCount = encoder.getPartitionCount();
        if (isFull) {
            nextPartition = 0;
            tables.forEach(RecordTable::discardChanges);
        }
    }

    boolean hasCredit() {
        return creditBytes > 0;
    }

    void addCredit(long captureId, long byteCount) {
        creditBytes += captureId == plan.captureId() ? byteCount : 0;
    }

    /** Returns whether the capture is complete. No command may then execute before {@link #createCut}. */
    boolean writeSlice(long watermark, long horizon, long newCommandCount) {
        long unitBytes = Math.clamp(
                Math.max(plan.stateBytes() / MIN_SLICE_COUNT, imageBytes + changeBytes), 1, RecordChunks.CHUNK_BYTES);
        long extraBytes = newCommandCount * SLICE_BYTES_PER_COMMAND + changeBytes / MAX_CHANGE_SLICE_COUNT;
        for (long unitCount = 1 + extraBytes / RecordChunks.CHUNK_BYTES; unitCount > 0 && hasCredit(); unitCount--) {
            if (needsImage()) {
                writeImage(unitBytes, watermark, horizon);
            } else if (writeChanges()) {
                return true;
            }
        }
        return false;
    }

    CapturedPart.Cut createCut(Snapshot snapshot) {
        return new CapturedPart.Cut(plan.captureId(), snapshot, encoder.getPartitionCount(), isFull, startHorizon);
    }

    private boolean needsImage() {
        return remainingPartitionCount > 0 && (isFull || imageBytes < plan.imageBytes());
    }

    private void writeImage(long unitBytes, long watermark, long horizon) {
        int firstPartition = nextPartition;
        int endPartition = firstPartition;
        do {
            encoder.writePartition(endPartition++);
        } while (--remainingPartitionCount > 0
                && endPartition < encoder.getPartitionCount()
                && encoder.getByteCount() < unitBytes
                && (long) PARTITION_COST_BYTES * (endPartition - firstPartition) < RecordChunks.CHUNK_BYTES);
        nextPartition = endPartition % encoder.getPartitionCount();
        imageBytes += emitPart(new CapturedPart.Image(
                plan.captureId(), firstPartition, endPartition, watermark, horizon, encoder.takeChunks()));
    }

    private boolean writeChanges() {
        boolean isComplete;
        do {
            isComplete = encoder.writeChanges();
        } while (!isComplete && encoder.getByteCount() < RecordChunks.CHUNK_BYTES);
        if (encoder.getByteCount() > 0) {
            changeBytes += emitPart(new CapturedPart.Changes(plan.captureId(), encoder.takeChunks()));
        }
        return isComplete;
    }

    private long emitPart(CapturedPart part) {
        creditBytes -= part.countBytes();
        output.accept(part);
        return part.countBytes();
    }
}
