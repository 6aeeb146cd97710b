package io.seatlog.applier;

import io.seatlog.command.BatchProcessor;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.NewCommands;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.Arrays;

/**
 * Applies one batch at a time, in three steps. The first and the last use only the deduplication table, and the second
 * only the state machine. Each step must see the batches in order, but one step may run ahead of the next.
 */
final class BatchTask {
    private static final byte EXECUTED = (byte) Outcome.EXECUTED.ordinal();
    private static final byte EXPIRED = (byte) Outcome.REQUEST_EXPIRED.ordinal();
    private static final byte DUPLICATE = (byte) Outcome.DUPLICATE.ordinal();
    private static final byte CONFLICT = (byte) Outcome.REQUEST_ID_CONFLICT.ordinal();
    private static final byte IN_FUTURE = (byte) Outcome.REQUEST_ID_IN_FUTURE.ordinal();

    private final PendingCommands pendingCommands;
    private final int batchIndex;
    private final BatchReader commands;
    private final long retryWindowMicros;
    private final LookupBatch lookups = new LookupBatch();
    private final BatchProcessor processor;
    private final NewCommands newCommands;
    private int[] newIndexes = {};
    private long timestampMicros;
    private int[] commandIndexes = {};
    private byte[] outcomes = {};
    private boolean needsRequestHashes;

    BatchTask(PendingCommands pendingCommands, int batchIndex, long retryWindowMicros, BatchProcessor processor) {
        this.processor = processor;
        this.pendingCommands = pendingCommands;
        this.batchIndex = batchIndex;
        this.retryWindowMicros = retryWindowMicros;
        commands = pendingCommands.getReader(batchIndex);
        newCommands = new NewCommands(commands);
    }

    /** Decodes the batch, decides which commands are new, and reserves their request IDs. */
    void reserveRequestIds(OrderedBatch batch, DeduplicationTable table) {
        table.verifyFields();
        commands.load(batch.batch());
        timestampMicros = batch.timestampMicros();
        needsRequestHashes = batch.needsRequestHashes();
        commandIndexes = batch.listCommandIndexes();
        outcomes = new byte[commandIndexes.length];
        if (newIndexes.length < commandIndexes.length) {
            newIndexes = new int[2 * commandIndexes.length];
        }
        int newCount = 0;
        prefetchIndexSlots(table);
        for (int entry = 0; entry < commandIndexes.length; entry++) {
            outcomes[entry] = reserveRequestId(entry);
            if (outcomes[entry] == EXECUTED) {
                newIndexes[newCount++] = commandIndexes[entry];
            }
        }
        newCommands.selectCommands(newIndexes, newCount, timestampMicros);
        processor.prepareCommands(newCommands);
    }

    /**
     * Adds one lookup per command. It is empty if the request ID has expired, or is in the future and has no bucket, and
     * {@link #outcomes} then says which.
     */
    private void prefetchIndexSlots(DeduplicationTable table) {
        for (int entry = 0; entry < commandIndexes.length; entry++) {
            int commandIndex = commandIndexes[entry];
            long idHigh = commands.getRequestIdHigh(commandIndex);
            boolean isExpired = getAgeMicros(idHigh) > retryWindowMicros || table.isExpiredByRewind(idHigh);
            if (isExpired) {
                table.recordExpiredId(idHigh);
            }
            outcomes[entry] = isExpired ? EXPIRED : IN_FUTURE;
            // Timestamps can decrease, so an ID that is in the future now may have executed.
            boolean isEmpty = isExpired || (isInFuture(idHigh) && !table.hasBucket(idHigh));
            lookups.addLookup(
                    isEmpty ? null : table.getOrCreateBucket(idHigh).getOrCreateIndex(idHigh),
                    table.hashRequestId(idHigh, commands.getRequestIdLow(commandIndex)));
        }
        lookups.prefetchSlots();
    }

    private long getAgeMicros(long idHigh) {
        return OrderedBatch.computeAgeMicros(idHigh, timestampMicros);
    }

    private boolean isInFuture(long idHigh) {
        return getAgeMicros(idHigh) < -FutureRequestId.MAX_LEAD_MICROS;
    }

    private byte reserveRequestId(int entry) {
        if (lookups.isEmpty(entry)) {
            return outcomes[entry];
        }
        int position = findSlot(entry);
        IndexSegment segment = lookups.getSegment(entry);
        if (segment.getAddress(position) != 0) {
            return DUPLICATE;
        }
        if (isInFuture(commands.getRequestIdHigh(commandIndexes[entry]))) {
            return IN_FUTURE;
        }
        segment.writeSlot(
                position, lookups.getHash(entry), PendingCommands.createAddress(batchIndex, commandIndexes[entry]));
        return EXECUTED;
    }

    private int findSlot(int entry) {
        int commandIndex = commandIndexes[entry];
        return lookups.findPosition(
                entry,
                commands.getRequestIdHigh(commandIndex),
                commands.getRequestIdLow(commandIndex),
                pendingCommands);
    }

    void executeNewCommands() {
        processor.executeCommands(newCommands);
    }

    /** Stores the new results in the table, and returns them together with the first results of the retries. */
    AppliedBatch storeResults() {
        processor.encodeResults(newCommands);
        int[] resultOffsets = newCommands.getResultOffsets();
        for (int entry = 0, position = 0; entry < commandIndexes.length; entry++) {
            if (outcomes[entry] == EXECUTED) {
                storeResult(entry, resultOffsets[position], resultOffsets[++position]);
            }
        }
        AppliedBatch applied = newCommands.getCount() == commandIndexes.length
                ? finishBatch(Arrays.copyOf(resultOffsets, commandIndexes.length + 1), newCommands.getResultWriter())
                : insertOtherResults(resultOffsets);
        lookups.clearLookups();
        return applied;
    }

    private AppliedBatch finishBatch(int[] offsets, ByteWriter data) {
        var results = new Results(commandIndexes, outcomes, offsets, data.toByteArray());
        data.writeLong(0); // The hash reads whole words.
        long resultSum = 0;
        for (int entry = 0; entry < commandIndexes.length; entry++) {
            resultSum += Hashes.hashResult(
                    commands.getRequestIdHigh(commandIndexes[entry]),
                    commands.getRequestIdLow(commandIndexes[entry]),
                    outcomes[entry],
                    data.getArray(),
                    offsets[entry],
                    offsets[entry + 1]);
        }
        return new AppliedBatch(results, resultSum, needsRequestHashes ? lookups.copyHashes() : new long[0]);
    }

    private void storeResult(int entry, int resultStart, int resultEnd) {
        int commandIndex = commandIndexes[entry];
        int foundPosition = lookups.getFoundPosition(entry);
        int position = foundPosition >= 0 ? foundPosition : findSlot(entry);
        IndexSegment segment = lookups.getSegment(entry);
        long address = segment.arena.appendEntry(
                commands.getRequestIdHigh(commandIndex),
                commands.getRequestIdLow(commandIndex),
                Hashes.computeStoredFingerprint(commands, commandIndex),
                newCommands.getResultWriter().getArray(),
                resultStart,
                resultEnd - resultStart);
        segment.setSlot(position, lookups.getHash(entry), address);
    }

    /** Every first attempt is in this batch or an earlier one, so its result is in the table. */
    private AppliedBatch insertOtherResults(int[] resultOffsets) {
        ByteWriter newResults = newCommands.getResultWriter();
        var allResults = new ByteWriter(newResults.getLength() + Long.BYTES);
        int[] offsets = new int[commandIndexes.length + 1];
        int newPosition = 0;
        for (int entry = 0; entry < commandIndexes.length; entry++) {
            if (outcomes[entry] == DUPLICATE) {
                int position = findSlot(entry);
                IndexSegment segment = lookups.getSegment(entry);
                long address = segment.getAddress(position);
                if (segment.arena.matchesCommand(address, commands, commandIndexes[entry])) {
                    segment.arena.copyResult(address, allResults);
                } else {
                    outcomes[entry] = CONFLICT;
                }
            } else if (outcomes[entry] == IN_FUTURE) {
                long requestMillis = Command.decodeRequestMillis(commands.getRequestIdHigh(commandIndexes[entry]));
                new FutureRequestId(requestMillis, timestampMicros / 1000).encodeResult(allResults);
            } else if (outcomes[entry] == EXECUTED) {
                int start = resultOffsets[newPosition++];
                allResults.writeBytes(newResults.getArray(), start, resultOffsets[newPosition] - start);
            }
            offsets[entry + 1] = allResults.getLength();
        }
        return finishBatch(offsets, allResults);
    }
}
