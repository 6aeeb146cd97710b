package io.seatlog.core.execution;

import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.TableBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckValues;
import io.seatlog.command.Results;
import io.seatlog.core.model.InstanceId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Encodes the first results since the last capture. See journal/request-ids-once.md.
 *
 * <p>A block is a sequence of batches, and a check value. A batch is its epoch, coordinator and timestamp, the size of its
 * {@link ResultEntries} and those.
 */
public final class ResultRecorder {
    private static final int BLOCK_BYTES = 128 << 10;
    private static final String DESCRIPTION = "a block of results";

    /** The results of some commands of one instance, in a range of {@code block}. */
    public record RecordedBatch(long epochNumber, InstanceId id, byte[] block, int start, int end) {
        /** {@code table} must have loaded the instance's batch. */
        public void addEntries(TableBuilder table) {
            new ResultEntries().readEntries(new ByteReader().reset(block, start, end), table::addEntry);
        }
    }

    private final CommandApplier applier;
    private final LongSupplier getMaxBytes;
    private final ByteWriter openBlock = new ByteWriter(256);
    private final ByteWriter entries = new ByteWriter(256);
    private final ResultEntries encoder = new ResultEntries();
    private final List<ResultDelta.Block> blocks = new ArrayList<>();
    private OptionalLong baseWatermark = OptionalLong.empty();
    private boolean hasOverflowed;
    private long oldestTimestamp;
    private long newestTimestamp;

    /** @param getMaxBytes returns the limit of the results, which are a copy of those in the table */
    ResultRecorder(CommandApplier applier, LongSupplier getMaxBytes) {
        this.applier = applier;
        this.getMaxBytes = getMaxBytes;
    }

    /** Whether it has dropped its results, so that the next capture needs the whole table. */
    boolean hasOverflowed() {
        return hasOverflowed;
    }

    void addResults(long epochNumber, InstanceId id, Results results) {
        if (hasOverflowed) {
            return;
        }
        entries.truncate(0);
        encoder.writeEntries(results, entries);
        if (entries.getLength() > 0) {
            appendBatch(epochNumber, id);
        }
    }

    private void appendBatch(long epochNumber, InstanceId id) {
        boolean isFirst = openBlock.getLength() == 0;
        oldestTimestamp = isFirst ? id.timestamp() : Math.min(oldestTimestamp, id.timestamp());
        newestTimestamp = isFirst ? id.timestamp() : Math.max(newestTimestamp, id.timestamp());
        openBlock.writeVarint(epochNumber);
        openBlock.writeVarint(id.coordinator());
        openBlock.writeVarint(id.timestamp());
        openBlock.writeVarint(entries.getLength());
        openBlock.writeBytes(entries.getArray(), 0, entries.getLength());
        if (openBlock.getLength() >= BLOCK_BYTES) {
            closeBlock();
            if (blocks.stream().mapToLong(block -> block.content().length).sum() > getMaxBytes.getAsLong()) {
                clearResults();
                hasOverflowed = true;
            }
        }
    }

    /** Also drops the expired blocks, so that a stalled capture keeps no more results than the table does. */
    private void closeBlock() {
        if (openBlock.getLength() > 0) {
            blocks.add(new ResultDelta.Block(
                    oldestTimestamp,
                    applier.computeRequestEndMicros(newestTimestamp),
                    CheckValues.appendCheck(openBlock.getArray(), openBlock.getLength())));
            openBlock.truncate(0);
        }
        long requestStartMicros = applier.getRetainedRequestStartMicros();
        blocks.removeIf(block -> block.requestEndMicros() <= requestStartMicros);
    }

    /** Returns the results since the last call or {@link #clearResults}, for the capture at {@code watermark}. */
    ResultDelta takeDelta(long watermark, boolean isShared) {
        closeBlock();
        var delta = new ResultDelta(
                baseWatermark,
                applier.getRetainedRequestStartMicros(),
                List.copyOf(blocks),
                isShared ? applier.captureRecentChunks() : null);
        blocks.clear();
        baseWatermark = OptionalLong.of(watermark);
        return delta;
    }

    /** Call this when the whole table has been captured or restored. */
    void clearResults() {
        openBlock.truncate(0);
        blocks.clear();
        baseWatermark = OptionalLong.empty();
        hasOverflowed = false;
    }

    /** @throws io.seatlog.command.CorruptedStateException if the block is damaged */
    public static List<RecordedBatch> readBatches(byte[] block) {
        List<RecordedBatch> batches = new ArrayList<>();
        verifyBlock(block);
        var input = new ByteReader().reset(block, 0, block.length - Integer.BYTES);
        while (input.getRemaining() > 0) {
            long epochNumber = input.readVarint();
            var id = new InstanceId((int) input.readVarint(), input.readVarint());
            int start = input.skipBytes(input.readCount());
            batches.add(new RecordedBatch(epochNumber, id, block, start, input.getPosition()));
        }
        return batches;
    }

    /** @throws io.seatlog.command.CorruptedStateException if the block is damaged */
    public static void verifyBlock(byte[] content) {
        CheckValues.verifyCheck(content, DESCRIPTION);
    }
}
