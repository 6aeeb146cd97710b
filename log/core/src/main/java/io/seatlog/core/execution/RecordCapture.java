package io.seatlog.core.execution;

import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordTable;
import io.seatlog.core.execution.CapturePlan.TableMode;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records for one checkpoint in short slices, between which commands execute: first the planned images, and then the
 * changes until none is left. At that moment the written records equal the state. See journal/incremental-checkpoints.md.
 */
final class RecordCapture {
    /** A slice grows with the changes so far, so that a capture ends even if commands keep changing far more. */
    private static final long CHANGE_BYTES_PER_ROUND = 64 << 20;

    /** A small state is split too, so that a transfer can reuse a part of it. */
    private static final int MIN_IMAGE_COUNT = 4;

    private final CapturePlan plan;
    private final RecordChunks encoder;
    private final Consumer<CapturedPart> output;
    private final boolean isFull;
    private final long startHorizon;
    private long creditBytes;
    private TableMode tableMode;
    private int nextPartition;
    private int remainingPartitionCount;

    /** The image in progress has this many partitions, up to {@link #nextPartition}. */
    private int openPartitionCount;

    private long openWatermark;
    private long imageBytes;
    private long targetImageBytes;
    private long changeBytes;

    /** @param creditBytes how much may wait for the disk */
    RecordCapture(
            CapturePlan plan, List<RecordTable> tables, long horizon, long creditBytes, Consumer<CapturedPart> output) {
        this.plan = plan;
        targetImageBytes = plan.imageBytes();
        tableMode = plan.tableMode();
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

    /**
     * Writes one partition, or about one block of each table's changes. Returns whether the capture is complete; no command may
     * then execute before {@link #createCut}.
     */
    boolean writeSlice(long watermark, long horizon) {
        if (needsImage()) {
            writePartition(watermark, horizon);
            return false;
        }
        boolean isComplete = false;
        for (long round = 0; round <= changeBytes / CHANGE_BYTES_PER_ROUND && !isComplete; round++) {
            isComplete = encoder.writeChanges();
        }
        if (encoder.getByteCount() >= (isComplete ? 1 : RecordChunks.CHUNK_BYTES)) {
            changeBytes += emitPart(new CapturedPart.Changes(plan.captureId(), encoder.takeChunks()));
        }
        return isComplete;
    }

    void postponeImages() {
        targetImageBytes = plan.minImageBytes();
    }

    boolean hasOpenPart() {
        return openPartitionCount > 0 || encoder.getByteCount() > 0;
    }

    TableMode getTableMode() {
        return tableMode;
    }

    void shareTable() {
        tableMode = tableMode == TableMode.RESULTS ? TableMode.SHARED : tableMode;
    }

    CapturedPart.Cut createCut(Snapshot snapshot, @Nullable ResultDelta results) {
        return new CapturedPart.Cut(
                plan.captureId(), snapshot, encoder.getPartitionCount(), isFull, startHorizon, results);
    }

    private boolean needsImage() {
        return remainingPartitionCount > 0 && (isFull || openPartitionCount > 0 || imageBytes < targetImageBytes);
    }

    private void writePartition(long watermark, long horizon) {
        openWatermark = openPartitionCount++ == 0 ? watermark : openWatermark;
        encoder.writePartition(nextPartition++);
        remainingPartitionCount--;
        long targetBytes =
                Math.clamp(Math.max(plan.stateBytes() / MIN_IMAGE_COUNT, imageBytes), 1, RecordChunks.CHUNK_BYTES);
        if (encoder.getByteCount() >= targetBytes
                || remainingPartitionCount == 0
                || nextPartition == encoder.getPartitionCount()) {
            imageBytes += emitPart(new CapturedPart.Image(
                    plan.captureId(),
                    nextPartition - openPartitionCount,
                    nextPartition,
                    openWatermark,
                    horizon,
                    encoder.takeChunks()));
            openPartitionCount = 0;
            nextPartition %= encoder.getPartitionCount();
        }
    }

    private long emitPart(CapturedPart part) {
        creditBytes -= part.countBytes();
        output.accept(part);
        return part.countBytes();
    }
}
