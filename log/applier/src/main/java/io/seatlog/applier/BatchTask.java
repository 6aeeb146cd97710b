package io.seatlog.applier;

import io.seatlog.command.Probe;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies one batch at a time, in {@link Step}s. One step may run ahead of the next by several batches. */
final class BatchTask {
    enum Step {
        DECODE,
        RESERVE,
        PREPARE,
        EXECUTE,
        ENCODE,
        STORE,
        REPORT;

        private static final Step[] VALUES = values();

        boolean usesTable() {
            return this == RESERVE || this == STORE;
        }

        boolean isCallerOnly() {
            return this == EXECUTE || this == REPORT;
        }

        /** Whether it must see the batches in order. */
        boolean isOrdered() {
            return usesTable() || isCallerOnly();
        }

        Step getNext() {
            return VALUES[(ordinal() + 1) % VALUES.length];
        }
    }

    private record Input(int batchIndex, OrderedBatch batch, DeduplicationTable table, BatchObserver observer) {}

    private static final byte EXECUTED = (byte) Outcome.EXECUTED.ordinal();
    private static final byte EXPIRED = (byte) Outcome.REQUEST_EXPIRED.ordinal();
    private static final byte DUPLICATE = (byte) Outcome.DUPLICATE.ordinal();
    private static final byte CONFLICT = (byte) Outcome.REQUEST_ID_CONFLICT.ordinal();
    private static final byte IN_FUTURE = (byte) Outcome.REQUEST_ID_IN_FUTURE.ordinal();

    Step nextStep = Step.DECODE;
    boolean isClaimed;

    private final PendingCommands pendingCommands;
    private final int taskIndex;
    private final long retryWindowMicros;
    private final LookupBatch lookups = new LookupBatch();
    private final BatchPreparer preparer;
    private final DecodedBatch ownDecoded;

    /** {@link #ownDecoded}, or one that the {@link #preparer} has prepared. */
    private DecodedBatch decoded;

    private @Nullable Input input;
    private long timestampMicros;
    private int entryCount;
    private byte[] outcomes = {};
    private int[] newIndexes = {};
    private @Nullable Results results;
    private long resultSum;

    BatchTask(
            PendingCommands pendingCommands,
            int taskIndex,
            long retryWindowMicros,
            BatchPreparer preparer,
            DecodedBatch ownDecoded) {
        this.pendingCommands = pendingCommands;
        this.taskIndex = taskIndex;
        this.retryWindowMicros = retryWindowMicros;
        this.preparer = preparer;
        this.ownDecoded = ownDecoded;
        decoded = ownDecoded;
    }

    /** Only for the applier's caller. */
    void startBatch(int batchIndex, OrderedBatch batch, DeduplicationTable table, BatchObserver observer) {
        input = new Input(batchIndex, batch, table, observer);
        timestampMicros = batch.timestampMicros();
        entryCount = batch.countCommands();
        decoded = Objects.requireNonNullElse(preparer.takePrepared(batch), ownDecoded);
        pendingCommands.setReader(taskIndex, decoded.commands);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean wasPreparedAhead() {
        return decoded != ownDecoded;
    }

    /** Whether {@link #nextStep} has nothing to do. */
    boolean canSkipStep() {
        return wasPreparedAhead() && (nextStep == Step.DECODE || (nextStep == Step.PREPARE && hasOnlyNewCommands()));
    }

    void runAllSteps() {
        do {
            if (!canSkipStep()) {
                runStep();
            }
            nextStep = nextStep.getNext();
        } while (nextStep != Step.DECODE);
    }

    /** Runs {@link #nextStep}. */
    void runStep() {
        long t = System.nanoTime();
        Step step = nextStep;
        runProbedStep();
        if (step == Step.REPORT) {
            Probe.add(Probe.REPORT, t);
            Probe.SUMS[Probe.CMDS] += entryCount;
        } else if (step != Step.EXECUTE && Thread.currentThread().getName().equals("seatlog-executor")) {
            Probe.add(Probe.OWN, t);
        }
    }

    private void runProbedStep() {
        Input current = Objects.requireNonNull(input);
        switch (nextStep) {
            case DECODE -> decoded.decodeBatch(current.batch);
            case RESERVE -> reserveRequestIds(current.table);
            case PREPARE -> decoded.processor.prepareCommands(decoded.newCommands);
            case EXECUTE -> decoded.processor.executeCommands(decoded.newCommands);
            case ENCODE -> encodeResults();
            case STORE -> {
                storeResults();
                current.observer.onStored(current.batchIndex, Objects.requireNonNull(results), decoded.requestHashes);
            }
            case REPORT -> {
                current.observer.onApplied(current.batchIndex, Objects.requireNonNull(results), resultSum);
                // The table may be replaced, and the heap need not hold both.
                input = null;
                results = null;
                if (wasPreparedAhead()) {
                    preparer.addSpare(decoded);
                    decoded = ownDecoded;
                }
            }
        }
    }

    /** Decides which commands are new. */
    private void reserveRequestIds(DeduplicationTable table) {
        table.verifyFields();
        if (outcomes.length < entryCount) {
            outcomes = new byte[2 * entryCount];
            newIndexes = new int[2 * entryCount];
        }
        prefetchIndexSlots(table);
        int newCount = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            long address = PendingCommands.createAddress(taskIndex, decoded.commandIndexes[entry]);
            if (outcomes[entry] != EXECUTED || !lookups.insertIfHashIsNew(entry, address)) {
                outcomes[entry] = reserveRequestId(entry, address);
            }
            if (outcomes[entry] == EXECUTED) {
                newIndexes[newCount++] = decoded.commandIndexes[entry];
            }
        }
        decoded.newCommands.selectCommands(newIndexes, newCount, timestampMicros);
    }

    /**
     * Adds one lookup per command. It is empty if the request ID has expired, or is in the future and has no bucket, and
     * {@link #outcomes} then says which.
     */
    private void prefetchIndexSlots(DeduplicationTable table) {
        long previousMillis = -1;
        EntryIndex index = null;
        byte outcome = EXECUTED;
        for (int entry = 0; entry < entryCount; entry++) {
            long idHigh = decoded.idHighs[entry];
            if (Command.decodeRequestMillis(idHigh) != previousMillis) {
                previousMillis = Command.decodeRequestMillis(idHigh);
                outcome = judgeRequestTime(idHigh, table);
                // Timestamps can decrease, so an ID that is in the future now may have executed.
                boolean isEmpty = outcome == EXPIRED || (outcome == IN_FUTURE && !table.hasBucket(idHigh));
                if (outcome == EXECUTED && table.isReplayed(idHigh)) {
                    // Only a stored result is known to be the first.
                    outcome = EXPIRED;
                }
                index = isEmpty ? null : table.getOrCreateBucket(idHigh).getOrCreateIndex(idHigh);
            }
            outcomes[entry] = outcome;
            lookups.addLookup(index, decoded.requestHashes[entry]);
        }
        lookups.prefetchSlots();
    }

    /** Returns the outcome of a request ID without an entry. */
    private byte judgeRequestTime(long idHigh, DeduplicationTable table) {
        long ageMicros = OrderedBatch.computeAgeMicros(idHigh, timestampMicros);
        if (ageMicros > retryWindowMicros || table.isExpiredByRewind(idHigh)) {
            table.recordExpiredId(idHigh);
            return EXPIRED;
        }
        return ageMicros < -FutureRequestId.MAX_LEAD_MICROS ? IN_FUTURE : EXECUTED;
    }

    private byte reserveRequestId(int entry, long pendingAddress) {
        if (lookups.isEmpty(entry)) {
            return outcomes[entry];
        }
        int position = findSlot(entry);
        IndexSegment segment = lookups.getSegment(entry);
        if (segment.getAddress(position) != 0) {
            return DUPLICATE;
        }
        if (outcomes[entry] == EXECUTED) {
            segment.writeSlot(position, decoded.requestHashes[entry], pendingAddress);
        }
        return outcomes[entry];
    }

    private int findSlot(int entry) {
        return lookups.findPosition(entry, decoded.idHighs[entry], decoded.idLows[entry], pendingCommands);
    }

    private boolean hasOnlyNewCommands() {
        return decoded.newCommands.getCount() == entryCount;
    }

    private void encodeResults() {
        decoded.processor.encodeResults(decoded.newCommands);
        if (hasOnlyNewCommands()) {
            finishResults(
                    SharedArrays.getExecutedOutcomes(entryCount),
                    Arrays.copyOf(decoded.newCommands.getResultOffsets(), entryCount + 1),
                    decoded.newCommands.getResultWriter());
        }
    }

    private void storeResults() {
        int[] resultOffsets = decoded.newCommands.getResultOffsets();
        byte[] resultData = decoded.newCommands.getResultWriter().getArray();
        int newPosition = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            if (outcomes[entry] == EXECUTED) {
                int start = resultOffsets[newPosition++];
                storeResult(entry, resultData, start, resultOffsets[newPosition] - start);
            }
        }
        if (!hasOnlyNewCommands()) {
            insertOtherResults(resultOffsets);
        }
        lookups.clearLookups();
    }

    private void finishResults(byte[] finalOutcomes, int[] offsets, ByteWriter data) {
        results = new Results(entryCount, decoded.commandIndexes, finalOutcomes, offsets, data.toByteArray());
        data.writeLong(0); // The hash reads whole words.
        long sum = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            sum += Hashes.hashResult(
                    decoded.idHighs[entry],
                    decoded.idLows[entry],
                    outcomes[entry],
                    data.getArray(),
                    offsets[entry],
                    offsets[entry + 1]);
        }
        resultSum = sum;
    }

    private void storeResult(int entry, byte[] resultData, int resultStart, int resultBytes) {
        int foundPosition = lookups.getFoundPosition(entry);
        int position = foundPosition >= 0 ? foundPosition : findSlot(entry);
        IndexSegment segment = lookups.getSegment(entry);
        long address = segment.arena.appendEntry(
                decoded.idHighs[entry],
                decoded.idLows[entry],
                decoded.fingerprints[entry],
                resultData,
                resultStart,
                resultBytes);
        segment.setSlot(position, decoded.requestHashes[entry], address);
    }

    /** Every first attempt is in this batch or an earlier one, so its result is in the table. */
    private void insertOtherResults(int[] resultOffsets) {
        ByteWriter newResults = decoded.newCommands.getResultWriter();
        var allResults = new ByteWriter(newResults.getLength() + Long.BYTES);
        int[] offsets = new int[entryCount + 1];
        int newPosition = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            if (outcomes[entry] == DUPLICATE) {
                int position = findSlot(entry);
                IndexSegment segment = lookups.getSegment(entry);
                long address = segment.getAddress(position);
                if (segment.arena.matchesCommand(address, decoded.commands, decoded.commandIndexes[entry])) {
                    segment.arena.copyResult(address, allResults);
                } else {
                    outcomes[entry] = CONFLICT;
                }
            } else if (outcomes[entry] == IN_FUTURE) {
                long requestMillis = Command.decodeRequestMillis(decoded.idHighs[entry]);
                new FutureRequestId(requestMillis, timestampMicros / 1000).encodeResult(allResults);
            } else if (outcomes[entry] == EXECUTED) {
                int start = resultOffsets[newPosition++];
                allResults.writeShortBytes(newResults.getArray(), start, resultOffsets[newPosition] - start);
            }
            offsets[entry + 1] = allResults.getLength();
        }
        finishResults(Arrays.copyOf(outcomes, entryCount), offsets, allResults);
    }
}
