package io.seatlog.bench.check;

import io.seatlog.api.Status;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import java.util.BitSet;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Checks that a consumer of the change feed got exactly the changes that succeed in the model: once each, and those of one event in
 * the model's order. One thread adds the changes.
 */
public final class FeedChecker {
    /** For a change whose order is not compared. */
    public static final long NO_EVENT = 0;

    private static final long INDEX_MASK = (1L << Workload.INDEX_BITS) - 1;

    private final PlatformWorkload workload;
    private final RequestIds requestIds;
    private final RequestLedger ledger;
    private final Findings findings;

    /** The submission's index, and above it the event's rank plus one. The model may be far behind, so they wait for the end. */
    private final LongStream.Builder changes = LongStream.builder();

    private volatile boolean isComplete;

    FeedChecker(PlatformWorkload workload, RequestIds requestIds, RequestLedger ledger, Findings findings) {
        this.workload = workload;
        this.requestIds = requestIds;
        this.ledger = ledger;
        this.findings = findings;
    }

    /** Ignores the changes of other clients. */
    public void addChange(UUID requestId, long eventId) {
        long index = requestIds.decodeIndex(requestId.getMostSignificantBits(), requestId.getLeastSignificantBits());
        if (index != Workload.NO_INDEX) {
            changes.add((workload.getCatalog().findRank(eventId) + 1L) << Workload.INDEX_BITS | index);
        }
    }

    /** Declares that the consumer has every change of the run. */
    public void markComplete() {
        isComplete = true;
    }

    /** Reports why the consumer has stopped before the end. */
    public void recordFailure(String reason) {
        findings.addUnchecked("the end of the change feed: " + reason);
    }

    /** Call once, when the model has every command. */
    void checkChanges() {
        if (!isComplete) {
            findings.addUnchecked("the change feed, which the consumer did not read to the end");
            return;
        }
        var receivedIndexes = new BitSet();
        int[] lastPositions = new int[workload.getCatalog().getEventCount()];
        changes.build().forEachOrdered(change -> checkChange(change, receivedIndexes, lastPositions));
        ledger.streamSubmissions()
                .filter(index -> workload.getOriginal(index) == index)
                .filter(index -> !receivedIndexes.get(Math.toIntExact(index)) && isSuccessfulChange(index))
                .forEach(index -> reportViolation(index, "succeeded, but is not in the feed"));
    }

    private void checkChange(long change, BitSet receivedIndexes, int[] lastPositions) {
        int index = Math.toIntExact(change & INDEX_MASK);
        int rank = (int) (change >>> Workload.INDEX_BITS) - 1;
        long execution = ledger.getExecution(index);
        if (receivedIndexes.get(index)) {
            reportViolation(index, "is in the feed twice");
        } else if (RequestLedger.getStatus(execution) != Status.OK) {
            reportViolation(index, "is in the feed, but did not succeed");
        } else if (rank >= 0) {
            int position = RequestLedger.getPosition(execution);
            if (position < lastPositions[rank]) {
                reportViolation(index, "is in the feed after a later command on its event");
            }
            lastPositions[rank] = position;
        }
        receivedIndexes.set(index);
    }

    private boolean isSuccessfulChange(long index) {
        return RequestLedger.getStatus(ledger.getExecution(index)) == Status.OK
                && switch (workload.createCommand(index, 0)) {
                    case CatalogCommand.ReadCart _, CatalogCommand.ReadEvent _ -> false;
                    default -> true;
                };
    }

    private void reportViolation(long index, String finding) {
        findings.addViolation(
                ViolationKind.WRONG_FEED,
                () -> "submission %d (%s) %s".formatted(index, workload.createCommand(index, 0), finding));
    }
}
