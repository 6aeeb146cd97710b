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
    // Per seat: the model position of the last command that this replica executed in the current segment.
    private final MemorySegment lastPositions;
    // The same per event. A different order of a cart's or an owner's commands shows in their results.
    private final Long2LongHashMap lastEventPositions = new Long2LongHashMap(0);
    private @Nullable Segment currentSegment;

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
        }
        submissionChecker.checkSubmissions(instance);
        prefetchPositions(instance.getBatch());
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
        if (executedCount > 0) {
            Long2LongHashMap counts = segment.countsByInterval;
            long interval = instance.getTimestampMicros() >> SequentialReplay.INTERVAL_BITS;
            counts.put(interval, counts.get(interval) + executedCount);
        }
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
        int previousPosition = 0;
        Command command = instance.getCommand(entry);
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
        if (previousPosition == position || !RequestLedger.hasSite(execution, instance.computeSiteHash(entry))) {
            reportViolation(ViolationKind.DUPLICATE_EXECUTION, instance, entry, "had already executed");
            return false;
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
