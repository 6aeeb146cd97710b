package io.seatlog.bench.check;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import java.lang.foreign.MemorySegment;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Compares the order and results of one replica with those of the model, which has its commands. Not thread-safe. */
final class ExecutionVerifier {
    private final String name;
    private final int seatCount;
    private final SequentialReplay replay;
    private final RequestLedger ledger;
    private final Findings findings;
    private final SubmissionChecker submissionChecker;
    // Per seat: the model position of the last command that this replica executed in the current segment, unless it was
    // next in the model.
    private final MemorySegment lastPositions;
    // The same per event. A different order of a cart's or an owner's commands shows in their results.
    private final Long2LongHashMap lastEventPositions = new Long2LongHashMap(0);
    private @Nullable Segment currentSegment;

    /** The current segment has every position of the model through this one. */
    private int completeThrough;

    private int countBeyondComplete;
    private int maxPosition;

    @SuppressWarnings("UnusedVariable") // The store keeps the loads of prefetchPositions alive.
    private int prefetchSink;

    ExecutionVerifier(String name, int seatCount, SequentialReplay replay, RequestLedger ledger, Findings findings) {
        this.name = name;
        this.seatCount = seatCount;
        this.replay = replay;
        this.ledger = ledger;
        this.findings = findings;
        submissionChecker = replay.createSubmissionChecker();
        lastPositions = SeatTables.allocateTable((long) Integer.BYTES * seatCount);
    }

    void verifyInstance(DecodedInstance instance, Segment segment) {
        if (!segment.equals(currentSegment)) {
            currentSegment = segment;
            lastPositions.fill((byte) 0);
            lastEventPositions.clear();
            completeThrough = 0;
            countBeyondComplete = 0;
            maxPosition = 0;
        }
        int executedCount = instance.positions.count();
        if (executedCount > 0 && isNextInModel(instance.positions.first())) {
            completeThrough += executedCount;
            maxPosition = completeThrough;
        } else {
            if (!instance.isLoaded()) {
                instance.load(instance.event, replay::findLedgerIndex);
            }
            executedCount = verifyEntries(instance);
        }
        if (executedCount > 0) {
            Long2LongHashMap counts = segment.countsByInterval;
            long timestampMicros =
                    instance.isLoaded() ? instance.getTimestampMicros() : instance.event.getTimestampMicros();
            long interval = timestampMicros >> SequentialReplay.INTERVAL_BITS;
            counts.put(interval, counts.get(interval) + executedCount);
        }
    }

    /** Such a command follows all that precede it in the model and no other, so its keys need no comparison, now or later. */
    private boolean isNextInModel(int position) {
        return maxPosition == completeThrough && position == completeThrough + 1;
    }

    /** Returns the number of entries that this segment has not counted yet. */
    private int verifyEntries(DecodedInstance instance) {
        submissionChecker.checkSubmissions(instance);
        if (instance.getEntryCount() > 0
                && !isNextInModel(RequestLedger.getPosition(ledger.getExecution(instance.getLedgerIndex(0))))) {
            prefetchPositions(instance.getBatch());
        }
        int executedCount = 0;
        for (int entry = 0; entry < instance.getEntryCount(); entry++) {
            Outcome outcome = instance.getOutcome(entry);
            if (outcome == Outcome.EXECUTED) {
                executedCount += verifyExecution(instance, entry) ? 1 : 0;
            } else if (outcome == Outcome.DUPLICATE && instance.isOwnRequest(entry)) {
                verifyResult(instance, entry);
            } else if (outcome == Outcome.REQUEST_EXPIRED) {
                replay.recordExpiry(instance, entry);
            }
        }
        return executedCount;
    }

    /** Overlaps the cache misses of a batch. */
    private void prefetchPositions(BatchReader batch) {
        long[] seats = batch.getAllKeys();
        int sum = 0;
        for (int index = 0; index < batch.getTotalKeyCount(); index++) {
            sum += lastPositions.getAtIndex(JAVA_INT, Math.clamp(seats[index], 0, seatCount - 1));
        }
        prefetchSink = sum;
    }

    /** Returns true if the entry is a command of the model that this segment has not counted yet. */
    private boolean verifyExecution(DecodedInstance instance, int entry) {
        long execution = ledger.getExecution(instance.getLedgerIndex(entry));
        int position = RequestLedger.getPosition(execution);
        if (position == 0) {
            return false; // The initial state reflects it.
        }
        int previousPosition = isNextInModel(position) ? 0 : recordKeys(instance.getCommand(entry), position);
        if (position <= completeThrough
                || previousPosition == position
                || !RequestLedger.hasSite(execution, instance.computeSiteHash(entry))) {
            reportViolation(ViolationKind.DUPLICATE_EXECUTION, instance, entry, "had already executed");
            return false;
        }
        maxPosition = Math.max(maxPosition, position);
        if (completeThrough + ++countBeyondComplete == maxPosition) {
            completeThrough = maxPosition;
            countBeyondComplete = 0;
        }
        if (previousPosition > position) {
            reportViolation(
                    ViolationKind.DIVERGENT_ORDER,
                    instance,
                    entry,
                    "executed after a later command on one of its seats or events");
        }
        if (RequestLedger.getResultCode(execution) != instance.getResultCode(entry)) {
            verifyResult(instance, entry);
        }
        return true;
    }

    /** Returns the highest position that the command's keys had. */
    private int recordKeys(Command command, int position) {
        int previousPosition = 0;
        for (int index = 0; index < command.getKeyCount(); index++) {
            long key = command.getKey(index);
            if (key >= 0) {
                int seat = Math.clamp(key, 0, seatCount - 1);
                previousPosition = Math.max(previousPosition, lastPositions.getAtIndex(JAVA_INT, seat));
                lastPositions.setAtIndex(JAVA_INT, seat, position);
            } else if (CatalogKeys.isEventKey(key)) {
                previousPosition = Math.max(previousPosition, (int) lastEventPositions.put(key, position));
            }
        }
        return previousPosition;
    }

    private void verifyResult(DecodedInstance instance, int entry) {
        int expectedCode = replay.findResultCode(instance.getLedgerIndex(entry));
        if (instance.getResultCode(entry) != expectedCode) {
            reportViolation(
                    ViolationKind.WRONG_RESULT,
                    instance,
                    entry,
                    "has the result " + RequestLedger.describeResult(instance.getResultCode(entry)) + "; expected "
                            + RequestLedger.describeResult(expectedCode));
        }
    }

    private void reportViolation(ViolationKind kind, DecodedInstance instance, int entry, String reason) {
        findings.addViolation(kind, () -> "on " + name + ", " + instance.describeEntry(entry) + " " + reason);
    }
}
