package io.seatlog.core.execution;

import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.TableBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckValues;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.model.InstanceId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Encodes the first results since the last capture. See journal/request-ids-once.md.
 *
 * <p>A block is a sequence of batches, and a check value. A batch is its epoch, coordinator and timestamp, the size of its
 * entries and the entries. An entry is twice its result's size, plus 1 if the number of skipped commands follows, and
 * the result.
 */
public final class ResultRecorder {
    private static final int BLOCK_BYTES = 128 << 10;
    private static final String DESCRIPTION = "a block of results";

    /** The results of some commands of one instance, in a range of {@code block}. */
    public record RecordedBatch(long epochNumber, InstanceId id, byte[] block, int start, int end) {
        /** {@code table} must have loaded the instance's batch. */
        public void addEntries(TableBuilder table) {
            var input = new ByteReader().reset(block, start, end);
            for (int commandIndex = 0; input.getRemaining() > 0; commandIndex++) {
                long header = input.readVarint();
                commandIndex += (header & 1) == 0 ? 0 : (int) input.readVarint();
                int resultBytes = (int) (header >>> 1);
                table.addEntry(commandIndex, block, input.skipBytes(resultBytes), resultBytes);
            }
        }
    }

    private final CommandApplier applier;
    private final ByteWriter openBlock = new ByteWriter(256);
    private final ByteWriter entries = new ByteWriter(256);
    private final ByteReader result = new ByteReader();
    private final List<ResultDelta.Block> blocks = new ArrayList<>();
    private OptionalLong baseWatermark = OptionalLong.empty();
    private long oldestTimestamp;
    private long newestTimestamp;

    ResultRecorder(CommandApplier applier) {
        this.applier = applier;
    }

    void addResults(long epochNumber, InstanceId id, Results results) {
        entries.truncate(0);
        int nextIndex = 0;
        for (int entry = 0; entry < results.getCount(); entry++) {
            if (results.getOutcome(entry) == Outcome.EXECUTED) {
                int skippedCount = results.getCommandIndex(entry) - nextIndex;
                entries.writeVarint(2L * results.readResult(entry, result).getRemaining() + Math.min(1, skippedCount));
                if (skippedCount > 0) {
                    entries.writeVarint(skippedCount);
                }
                result.copyRemainingTo(entries);
                nextIndex += skippedCount + 1;
            }
        }
        if (nextIndex > 0) {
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
        }
    }

    /** Also drops the expired blocks, so that a stalled capture keeps no more results than the table does. */
    private void closeBlock() {
        if (openBlock.getLength() > 0) {
            blocks.add(new ResultDelta.Block(
                    oldestTimestamp,
                    applier.computeRequestEndMicros(newestTimestamp),
                    CheckValues.appendCheck(openBlock.toByteArray())));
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
    }

    /** @throws io.seatlog.command.CorruptedStateException if the block is damaged */
    public static List<RecordedBatch> readBatches(byte[] content) {
        List<RecordedBatch> batches = new ArrayList<>();
        byte[] block = CheckValues.removeCheck(content, DESCRIPTION);
        var input = ByteReader.wrap(block);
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
        CheckValues.removeCheck(content, DESCRIPTION);
    }
}
