package io.seatlog.bench.check;

import io.seatlog.api.history.ExecutedInstance;
import io.seatlog.api.history.Gap;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.StatePage;
import io.seatlog.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Verifies the events of one replica against the replay, and extends the replay with new commands. Each event takes
 * three steps in order, and each step can have a thread of its own.
 *
 * <p>After a gap the replica's state reflects commands that the model may lack, so its new commands wait until the
 * history is <em>contiguous</em> again: until the model has everything that the gap can hide.
 */
final class ReplicaHistory {
    private final String name;
    private final SequentialReplay replay;
    private final RequestLedger ledger;
    private final Findings findings;
    private final BooleanSupplier isAnyContiguousHistoryActive;
    private final ExecutionVerifier verifier;
    private final List<Segment> segments = new ArrayList<>();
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
        this.isAnyContiguousHistoryActive = isAnyContiguousHistoryActive;
        verifier = new ExecutionVerifier(name, seatCount, replay, ledger, findings);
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

    /** The first step for an event. It leaves to {@link #replayEvent} what may need no decoding, or cannot be decoded. */
    void decodeEvent(HistoryEvent event, DecodedInstance instance) {
        instance.clear();
        if (event.hasInstance()
                && replay.isInitialized()
                && event.getInstance().getTimestampMicros() > replay.getInitialWatermarkMicros()) {
            // A history that waits for others must not make them wait in turn.
            FirstReports.Match match = contiguous ? replay.firstReports.addReport(event.getInstance()) : null;
            if (match != null && (match.isFirst() || match.report().hasContent(event.getInstance()))) {
                instance.match = match;
                if (!match.isFirst()) {
                    return;
                }
            }
            try {
                instance.load(event.getInstance(), replay::findLedgerIndex);
            } catch (RuntimeException _) {
                // The next step fails in the same way, after the earlier events.
            }
        }
    }

    /** The last step for an event. */
    void verifyEvent(DecodedInstance instance) {
        if (instance.segment != null) {
            verifier.verifyInstance(instance, instance.segment);
        }
    }

    /** The second step. Returns false if the event must be offered again once other histories have advanced. */
    boolean replayEvent(HistoryEvent event, DecodedInstance instance) {
        if (!replay.isInitialized()) {
            if (initialStateSource && event.hasStatePage()) {
                loadInitialState(event.getStatePage());
            }
            // The initial state reflects all earlier events of its source.
            return initialStateSource;
        }
        switch (event.getEventCase()) {
            case INSTANCE -> {
                return replayInstance(event.getInstance(), instance);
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

    private boolean replayInstance(ExecutedInstance event, DecodedInstance instance) {
        if (event.getTimestampMicros() <= replay.getInitialWatermarkMicros()) {
            return true;
        }
        FirstReports.Match match = instance.match;
        if (match != null && !match.isFirst()) {
            instance.match = null;
            instance.event = event;
            instance.positions = match.report().awaitPositions();
            if (instance.positions.count() > 0) {
                instance.segment = segments.getLast();
                return true;
            }
        }
        if (!instance.isLoaded()) {
            instance.load(event, replay::findLedgerIndex);
        }
        FirstReports.Positions positions = FirstReports.Positions.NONE;
        if (hasUnknownCommand(instance)) {
            if (event.getTimestampMicros() > replay.getWatermarkMicros() && !acquireContiguity()) {
                return false;
            }
            prefetchSink = replay.prefetchSeats(instance.getBatch());
            positions = replay.executePendingCommands(instance);
        }
        if (match != null && match.isFirst()) {
            match.report()
                    .setPositions(
                            positions.count() == instance.getEntryCount() ? positions : FirstReports.Positions.NONE);
        }
        instance.segment = segments.getLast();
        return true;
    }

    private boolean hasUnknownCommand(DecodedInstance instance) {
        for (int entry = 0; entry < instance.getEntryCount(); entry++) {
            if (replay.isPending(instance, entry)
                    || (instance.getOutcome(entry) == Outcome.DUPLICATE
                            && instance.isOwnRequest(entry)
                            && RequestLedger.getPosition(ledger.getExecution(instance.getLedgerIndex(entry))) == 0)) {
                return true;
            }
        }
        return false;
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
