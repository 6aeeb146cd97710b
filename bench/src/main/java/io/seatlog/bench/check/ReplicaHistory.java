package io.seatlog.bench.check;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.seatlog.api.history.ExecutedInstance;
import io.seatlog.api.history.Gap;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.StatePage;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongHashMap;

/**
 * Verifies the events of one replica against the replay, and extends the replay with new commands. One thread calls
 * {@link #processEvent}.
 *
 * <p>After a gap the replica's state reflects commands that the model may lack, so its new commands wait until the
 * history is <em>contiguous</em> again: until the model has everything that the gap can hide.
 */
final class ReplicaHistory {
    /** The events between two gaps. */
    private static final class Segment {
        final Gap gap;
        final Long2LongHashMap countsByInterval = new Long2LongHashMap(0);
        long watermarkMicros;

        Segment(Gap gap) {
            this.gap = gap;
            watermarkMicros = gap.getWatermarkMicros();
        }
    }

    private final String name;
    private final SequentialReplay replay;
    private final RequestLedger ledger;
    private final Findings findings;
    private final BooleanSupplier isAnyContiguousHistoryActive;
    private final SubmissionChecker submissionChecker;
    private final DecodedInstance instance = new DecodedInstance();
    private final List<Segment> segments = new ArrayList<>();
    // Per seat: the model position of the last command that this replica executed in the current segment.
    private final MemorySegment lastPositions;
    private final int seatCount;
    private int skippedSeatCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the prefetching loads alive.
    private long prefetchSink;

    private volatile boolean initialStateSource;
    private volatile boolean contiguous;
    private volatile boolean delivering = true;
    private volatile boolean stateCompared;

    ReplicaHistory(
            String name,
            int seatCount,
            SequentialReplay replay,
            RequestLedger ledger,
            Findings findings,
            BooleanSupplier isAnyContiguousHistoryActive) {
        this.name = name;
        this.replay = replay;
        this.ledger = ledger;
        this.findings = findings;
        submissionChecker = replay.createSubmissionChecker();
        this.isAnyContiguousHistoryActive = isAnyContiguousHistoryActive;
        this.seatCount = seatCount;
        lastPositions = SeatTables.allocateTable((long) Integer.BYTES * seatCount);
        segments.add(
                new Segment(Gap.newBuilder().setHorizonMicros(Long.MAX_VALUE).build()));
    }

    String getName() {
        return name;
    }

    /** Makes this replica's next state the model's initial state. */
    void expectInitialState() {
        initialStateSource = true;
    }

    void setDelivering(boolean isDelivering) {
        delivering = isDelivering;
    }

    boolean isContiguousAndActive() {
        return contiguous && delivering;
    }

    boolean isStateCompared() {
        return stateCompared;
    }

    /** Returns false if the event must be offered again once other histories have advanced. */
    boolean processEvent(HistoryEvent event) {
        if (!replay.isInitialized()) {
            if (initialStateSource && event.hasStatePage()) {
                loadInitialState(event.getStatePage());
            }
            // The initial state reflects all earlier events of its source.
            return initialStateSource;
        }
        switch (event.getEventCase()) {
            case INSTANCE -> {
                return processInstance(event.getInstance());
            }
            case STATE_PAGE -> {
                return compareState(event.getStatePage());
            }
            case WATERMARK_MICROS -> advanceWatermark(event.getWatermarkMicros());
            case GAP -> startSegment(event.getGap());
            case EVENT_NOT_SET -> throw new IllegalArgumentException("the history has an event of an unknown type");
        }
        return true;
    }

    private void loadInitialState(StatePage page) {
        if (page.getLast()) {
            startSegment(Gap.newBuilder()
                    .setWatermarkMicros(page.getWatermarkMicros())
                    .setHorizonMicros(page.getHorizonMicros())
                    .build());
            contiguous = true;
        }
        replay.loadInitialState(page);
    }

    private void startSegment(Gap gap) {
        contiguous = false;
        segments.add(new Segment(gap));
        lastPositions.fill((byte) 0);
        updateContiguity();
    }

    private void advanceWatermark(long watermarkMicros) {
        segments.getLast().watermarkMicros = watermarkMicros;
        if (updateContiguity()) {
            replay.advanceWatermark(watermarkMicros);
        }
    }

    private boolean updateContiguity() {
        long horizonMicros = Math.max(segments.getLast().gap.getHorizonMicros(), replay.getInitialHorizonMicros());
        if (!contiguous && replay.getWatermarkMicros() >= horizonMicros) {
            contiguous = true;
        }
        return contiguous;
    }

    /** Returns true if this history can add commands to the model. */
    private boolean acquireContiguity() {
        if (updateContiguity()) {
            return true;
        }
        // Without a contiguous history, the model continues from a gap whose watermark it has reached. A snapshot is
        // captured at its watermark, so its later commands were reported before that watermark was.
        Segment segment = segments.getLast();
        synchronized (replay) {
            if (segment.gap.getWatermarkMicros() > replay.getWatermarkMicros()
                    || isAnyContiguousHistoryActive.getAsBoolean()) {
                return false;
            }
            contiguous = true;
        }
        replay.advanceWatermark(segment.watermarkMicros);
        findings.addNote("every history had a gap, and the replay continued from that of " + name
                + "; a command hidden by all gaps would show as a violation");
        return true;
    }

    private boolean processInstance(ExecutedInstance event) {
        if (event.getTimestampMicros() <= replay.getInitialWatermarkMicros()) {
            return true;
        }
        instance.load(event, replay);
        if (hasUnknownCommand()) {
            if (event.getTimestampMicros() > replay.getWatermarkMicros() && !acquireContiguity()) {
                return false;
            }
            prefetchSink = replay.prefetchSeats(instance.getBatch());
            replay.executePendingCommands(instance);
            submissionChecker.checkSubmissions(instance);
        }
        prefetchPositions(instance.getBatch());
        int executedCount = 0;
        for (int entry = 0; entry < instance.getEntryCount(); entry++) {
            Outcome outcome = instance.getOutcome(entry);
            if (outcome == Outcome.EXECUTED) {
                executedCount += verifyExecution(entry) ? 1 : 0;
            } else if (outcome == Outcome.DUPLICATE && isOwnRequest(entry)) {
                verifyResult(entry);
            } else if (outcome == Outcome.REQUEST_EXPIRED) {
                replay.recordExpiry(instance, entry);
            }
        }
        if (executedCount > 0) {
            Long2LongHashMap counts = segments.getLast().countsByInterval;
            long interval = event.getTimestampMicros() >> SequentialReplay.INTERVAL_BITS;
            counts.put(interval, counts.get(interval) + executedCount);
        }
        return true;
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

    private boolean isOwnRequest(int entry) {
        return instance.getLedgerIndex(entry) < RequestLedger.FIRST_FOREIGN_INDEX;
    }

    private boolean hasUnknownCommand() {
        for (int entry = 0; entry < instance.getEntryCount(); entry++) {
            if (replay.isPending(instance, entry)
                    || (instance.getOutcome(entry) == Outcome.DUPLICATE
                            && isOwnRequest(entry)
                            && RequestLedger.getPosition(ledger.getExecution(instance.getLedgerIndex(entry))) == 0)) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if the entry is a command of the model that this segment has not counted yet. */
    private boolean verifyExecution(int entry) {
        long execution = ledger.getExecution(instance.getLedgerIndex(entry));
        int position = RequestLedger.getPosition(execution);
        if (position == 0) {
            return false; // The initial state reflects it.
        }
        int previousPosition = 0;
        Command command = instance.getCommand(entry);
        for (int index = 0; index < command.getKeyCount(); index++) {
            int seat = Math.clamp(command.getKey(index), 0, seatCount - 1);
            previousPosition = Math.max(previousPosition, lastPositions.getAtIndex(JAVA_INT, seat));
            lastPositions.setAtIndex(JAVA_INT, seat, position);
        }
        if (previousPosition == position || !RequestLedger.hasSite(execution, instance.computeSiteHash(entry))) {
            reportViolation(ViolationKind.DUPLICATE_EXECUTION, entry, "had already executed");
            return false;
        }
        if (previousPosition > position) {
            reportViolation(ViolationKind.DIVERGENT_ORDER, entry, "executed after a later command on one of its seats");
        }
        if (RequestLedger.getResultCode(execution) != instance.getResultCode(entry)) {
            verifyResult(entry);
        }
        return true;
    }

    private void verifyResult(int entry) {
        int expectedCode = replay.findResultCode(instance.getLedgerIndex(entry));
        if (instance.getResultCode(entry) != expectedCode) {
            reportViolation(
                    ViolationKind.WRONG_RESULT,
                    entry,
                    "has the result " + RequestLedger.describeResult(instance.getResultCode(entry)) + "; expected "
                            + RequestLedger.describeResult(expectedCode));
        }
    }

    private void reportViolation(ViolationKind kind, int entry, String reason) {
        findings.addViolation(kind, () -> "on " + name + ", " + instance.describeEntry(entry) + " " + reason);
    }

    private boolean compareState(StatePage page) {
        if (page.getWatermarkMicros() > replay.getWatermarkMicros() && !acquireContiguity()) {
            return false;
        }
        skippedSeatCount = (page.getFirstSeat() == 0 ? 0 : skippedSeatCount) + replay.compareState(name, page);
        if (page.getLast()) {
            if (skippedSeatCount > 0) {
                findings.addUnchecked(
                        "the final state of " + skippedSeatCount + " seats on " + name + ", which were still changing");
            }
            stateCompared = true;
        }
        return true;
    }

    /** Checks that no segment lacks a command between its gap and its last watermark. Call after the last event. */
    void checkCompleteness(Map<Long, Long> expectedCountsByInterval) {
        long unobservedCount = 0;
        for (Map.Entry<Long, Long> expected : expectedCountsByInterval.entrySet()) {
            long startMicros = expected.getKey() << SequentialReplay.INTERVAL_BITS;
            long endMicros = startMicros + (1L << SequentialReplay.INTERVAL_BITS) - 1;
            long largestCount = 0;
            for (Segment segment : segments) {
                long count = segment.countsByInterval.get((long) expected.getKey());
                largestCount = Math.max(largestCount, count);
                boolean isCovered =
                        startMicros > segment.gap.getHorizonMicros() && endMicros <= segment.watermarkMicros;
                if (isCovered && count != expected.getValue()) {
                    findings.addViolation(
                            count < expected.getValue()
                                    ? ViolationKind.MISSING_COMMAND
                                    : ViolationKind.DUPLICATE_EXECUTION,
                            () -> "%s executed %d commands with timestamps from %d to %d; expected %d"
                                    .formatted(name, count, startMicros, endMicros, expected.getValue()));
                }
            }
            unobservedCount += Math.max(0, expected.getValue() - largestCount);
        }
        if (unobservedCount > 0 && stateCompared) {
            findings.addNote(name + " did not report up to " + unobservedCount
                    + " commands, as after a snapshot; its final state was checked for them, but not their order");
        }
    }
}
