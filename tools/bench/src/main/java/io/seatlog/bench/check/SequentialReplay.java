package io.seatlog.bench.check;

import io.seatlog.api.Status;
import io.seatlog.api.history.StatePage;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes each command on the model when the first replica reports it. Each history without a gap contains the
 * predecessors of all its commands, so any interleaving of such histories gives a valid order. Thread-safe.
 */
final class SequentialReplay {
    /** Commands are counted by timestamp interval, of 2^17 microseconds each. */
    static final int INTERVAL_BITS = 17;

    final FirstReports firstReports;

    private final CheckedRun run;
    private final RequestLedger ledger;
    private final Findings findings;
    private final SeatModel model;
    private final @Nullable PlatformModel platformModel;
    private final Map<UUID, Long> foreignIndexes = new HashMap<>();
    private final Long2LongHashMap countsByInterval = new Long2LongHashMap(0);
    private final SeatRequest executedRequest = new SeatRequest();
    private final SeatRequest submittedRequest = new SeatRequest();
    private @Nullable SectionReadChecker readChecker;
    private long maxTimestampMicros;
    private int position;
    private long foreignCount;
    private long startUnixMillis;
    private volatile boolean initialized;
    private volatile long initialWatermarkMicros;
    private volatile long initialHorizonMicros;
    private volatile long watermarkMicros;

    SequentialReplay(CheckedRun run, RequestLedger ledger, Findings findings) {
        this.run = run;
        this.ledger = ledger;
        this.findings = findings;
        firstReports = new FirstReports(run.replicaNames().size());
        model = new SeatModel(run.seatCount());
        platformModel = run.workload() instanceof PlatformWorkload platform ? new PlatformModel(platform) : null;
    }

    synchronized void setStartUnixMillis(long unixMillis) {
        startUnixMillis = unixMillis;
    }

    synchronized void setReadChecker(SectionReadChecker checker) {
        readChecker = checker;
    }

    synchronized void loadInitialState(StatePage page) {
        for (int index = 0; index < page.getOwnersCount(); index++) {
            model.setSeat(page.getFirstSeat() + index, page.getOwners(index), page.getExpiriesMs(index));
        }
        watermarkMicros = page.getWatermarkMicros();
        initialWatermarkMicros = page.getWatermarkMicros();
        initialHorizonMicros = page.getHorizonMicros();
        initialized = page.getLast();
    }

    boolean isInitialized() {
        return initialized;
    }

    /** Returns a timestamp through which the initial state reflects every command. */
    long getInitialWatermarkMicros() {
        return initialWatermarkMicros;
    }

    /** Returns a timestamp after which the initial state reflects no command. */
    long getInitialHorizonMicros() {
        return initialHorizonMicros;
    }

    /** Returns a timestamp through which the model has executed every command. */
    long getWatermarkMicros() {
        return watermarkMicros;
    }

    synchronized void advanceWatermark(long newWatermarkMicros) {
        watermarkMicros = Math.max(watermarkMicros, newWatermarkMicros);
        if (platformModel != null) {
            platformModel.advanceWatermark(watermarkMicros);
        }
    }

    synchronized long getCommandCount() {
        return position;
    }

    synchronized long getForeignCount() {
        return foreignCount;
    }

    synchronized Map<Long, Long> copyCountsByInterval() {
        return Map.copyOf(countsByInterval);
    }

    long findLedgerIndex(long requestIdHigh, long requestIdLow) {
        long index = run.requestIds().decodeIndex(requestIdHigh, requestIdLow);
        return index != Workload.NO_INDEX ? index : findForeignIndex(new UUID(requestIdHigh, requestIdLow));
    }

    private long findForeignIndex(UUID requestId) {
        synchronized (foreignIndexes) {
            int count = foreignIndexes.size();
            if (count == RequestLedger.MAX_FOREIGN_COUNT) {
                throw new IllegalStateException("other clients submitted more than " + count + " commands");
            }
            return foreignIndexes.computeIfAbsent(requestId, _ -> RequestLedger.FIRST_FOREIGN_INDEX + count);
        }
    }

    /** Returns true if the entry affects the seats, and neither the model nor its initial state reflects it. */
    boolean isPending(DecodedInstance instance, int entry) {
        long index = instance.getLedgerIndex(entry);
        if (instance.getOutcome(entry) != Outcome.EXECUTED
                || RequestLedger.getPosition(ledger.getExecution(index)) != 0) {
            return false;
        }
        return index < RequestLedger.FIRST_FOREIGN_INDEX
                || instance.getTimestampMicros() > Math.min(watermarkMicros, initialHorizonMicros);
    }

    /** See {@link PlatformModel#finishEvents}. Empty for a run on numbered seats. */
    synchronized Map<Long, List<Long>> finishEvents(int maxEventCount) {
        return platformModel == null ? Map.of() : platformModel.finishEvents(maxEventCount);
    }

    SubmissionChecker createSubmissionChecker() {
        return new SubmissionChecker(run, ledger, findings, this::recordConflict);
    }

    private synchronized void recordConflict(long index) {
        ledger.recordConflict(index);
    }

    /** See {@link SeatModel#prefetchSeats}. It needs no lock. */
    long prefetchSeats(BatchReader batch) {
        return model.prefetchSeats(batch.getAllKeys(), batch.getTotalKeyCount());
    }

    /** The serial part of the check. {@link SubmissionChecker} does the rest for these commands. Returns their positions. */
    synchronized FirstReports.Positions executePendingCommands(DecodedInstance instance) {
        int previousPosition = position;
        maxTimestampMicros = Math.max(maxTimestampMicros, instance.getTimestampMicros());
        for (int entry = 0; entry < instance.getEntryCount(); entry++) {
            if (isPending(instance, entry)) {
                executeCommand(instance, entry);
            }
        }
        if (position > previousPosition) {
            long interval = instance.getTimestampMicros() >> INTERVAL_BITS;
            countsByInterval.put(interval, countsByInterval.get(interval) + position - previousPosition);
        }
        return new FirstReports.Positions(previousPosition + 1, position - previousPosition);
    }

    private void executeCommand(DecodedInstance instance, int entry) {
        position = Math.incrementExact(position);
        long index = instance.getLedgerIndex(entry);
        int siteHash = instance.computeSiteHash(entry);
        CatalogCommand catalogCommand = instance.getCatalogCommand(entry);
        if (catalogCommand != null) {
            int resultCode = executeCatalogCommand(instance, entry, catalogCommand);
            for (; index != Workload.NO_INDEX; index = run.workload().getNextRepeat(index)) {
                ledger.recordExecution(index, position, siteHash, resultCode);
            }
            return;
        }
        if (!instance.loadRequest(entry, run.seatCount(), executedRequest)) {
            reportUnsubmitted(instance, entry, "is not a valid command");
            ledger.recordExecution(index, position, siteHash, instance.getResultCode(entry));
            return;
        }
        Status status = model.executeCommand(
                executedRequest, instance.getTimestampMicros(), computeStartMillis(instance, entry));
        int resultCode = RequestLedger.encodeResult(status, model.getDetail());
        if (index >= RequestLedger.FIRST_FOREIGN_INDEX) {
            foreignCount++;
            if (run.isExclusive()) {
                reportUnsubmitted(instance, entry, "has an ID that no client used: " + executedRequest);
            }
            ledger.recordExecution(index, position, siteHash, resultCode);
            return;
        }
        // The ID holds the scheduled time, rounded down, and no request is sent before that.
        long submissionMillis =
                RequestIds.getUnixMillis(instance.getCommand(entry).getRequestIdHigh());
        instance.setPredecessorMillis(
                entry, model.recordSubmission(executedRequest, submissionMillis) - startUnixMillis);
        if (run.workload().getNextRepeat(index) == Workload.NO_INDEX) {
            ledger.recordExecution(index, position, siteHash, resultCode);
        } else {
            recordRepeats(index, siteHash, resultCode);
        }
    }

    private long computeStartMillis(DecodedInstance instance, int entry) {
        long lagMillis =
                run.hasCorrectClocks() ? 0 : instance.getBatch().getBatch().maxLagMillis();
        return Math.max(
                instance.getTimestampMicros() / 1000 + lagMillis,
                Command.decodeRequestMillis(instance.getCommand(entry).getRequestIdHigh()));
    }

    /** Returns the expected result code. The model lacks other clients' events, so their results need only be equal everywhere. */
    private int executeCatalogCommand(DecodedInstance instance, int entry, CatalogCommand command) {
        if (instance.isOwnRequest(entry) && platformModel != null) {
            long submissionMillis =
                    RequestIds.getUnixMillis(instance.getCommand(entry).getRequestIdHigh());
            instance.setPredecessorMillis(
                    entry,
                    platformModel.recordSubmission(instance.getCommand(entry), submissionMillis) - startUnixMillis);
            CatalogResult result = platformModel.executeCommand(
                    command,
                    instance.getTimestampMicros() / 1000,
                    computeStartMillis(instance, entry),
                    instance.getResultCode(entry));
            if (readChecker != null) {
                readChecker.addResult(command, result, maxTimestampMicros);
            }
            return RequestLedger.encodeResult(result);
        }
        foreignCount++;
        if (run.isExclusive() || instance.isOwnRequest(entry)) {
            reportUnsubmitted(instance, entry, "was sent by no client: " + command);
        }
        return instance.getResultCode(entry);
    }

    /** Records the expected reply of each submission with one request ID. */
    private void recordRepeats(long firstIndex, int siteHash, int resultCode) {
        for (long index = firstIndex;
                index != Workload.NO_INDEX;
                index = run.workload().getNextRepeat(index)) {
            run.workload().loadRequest(index, submittedRequest);
            boolean hasSameContent = submittedRequest.hasSameContent(executedRequest);
            ledger.recordExecution(
                    index, position, siteHash, hasSameContent ? resultCode : RequestLedger.CONFLICT_CODE);
        }
    }

    private void reportUnsubmitted(DecodedInstance instance, int entry, String reason) {
        findings.addViolation(
                ViolationKind.UNSUBMITTED_COMMAND_EXECUTED, () -> instance.describeEntry(entry) + " " + reason);
    }

    /** Returns the result code of the request's one execution, which may be that of a repeat with other content. */
    int findResultCode(long index) {
        int resultCode = RequestLedger.getResultCode(ledger.getExecution(index));
        while (resultCode == RequestLedger.CONFLICT_CODE
                && (index = run.workload().getNextRepeat(index)) != Workload.NO_INDEX) {
            resultCode = RequestLedger.getResultCode(ledger.getExecution(index));
        }
        return resultCode;
    }

    synchronized void recordExpiry(DecodedInstance instance, int entry) {
        long index = instance.getLedgerIndex(entry);
        if (index >= RequestLedger.FIRST_FOREIGN_INDEX || !RequestLedger.isSubmitted(ledger.getReply(index))) {
            return;
        }
        long ageMillis = instance.getTimestampMicros() / 1000
                - RequestIds.getUnixMillis(instance.getCommand(entry).getRequestIdHigh());
        if (ageMillis >= 0 && ageMillis < run.retryWindow().toMillis()) {
            findings.addViolation(
                    ViolationKind.WRONG_RESULT,
                    () -> instance.describeEntry(entry) + " expired at age " + ageMillis + " ms");
        }
        for (; index != Workload.NO_INDEX; index = run.workload().getNextRepeat(index)) {
            ledger.recordExpiry(index);
        }
    }

    /** Returns the number of seats that it could not compare, because the model lacks them or has later commands on them. */
    synchronized int compareState(String replicaName, StatePage page) {
        int skippedCount = 0;
        for (int index = 0; index < page.getOwnersCount(); index++) {
            int seat = page.getFirstSeat() + index;
            long owner = page.getOwners(index);
            long expiryMillis = page.getExpiriesMs(index);
            if (seat >= run.seatCount()) {
                // The capacity has grown since the start. The run sends no command on the new seats.
                skippedCount += owner == 0 && expiryMillis == 0 ? 0 : 1;
            } else if (model.getLatestTimestampMicros(seat) > page.getWatermarkMicros()) {
                skippedCount++;
            } else if (model.getOwner(seat) != owner || model.getExpiryMillis(seat) != expiryMillis) {
                findings.addViolation(
                        ViolationKind.DIVERGENT_STATE,
                        () -> "seat %d on %s has owner %d and expiry %d; expected %d and %d"
                                .formatted(
                                        seat,
                                        replicaName,
                                        owner,
                                        expiryMillis,
                                        model.getOwner(seat),
                                        model.getExpiryMillis(seat)));
            }
        }
        return skippedCount;
    }
}
