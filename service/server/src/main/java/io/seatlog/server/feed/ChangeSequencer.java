package io.seatlog.server.feed;

import io.seatlog.server.feed.ChangeIterator.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Sorts executed commands by a rank that all replicas agree on, so that one number is a cursor on any of them.
 *
 * <p>A command's rank is the maximum of its timestamp and the ranks of the earlier commands on its seats. It depends
 * only on the per-seat order, which is the same everywhere, and never decreases along that order. A command that has
 * yet to execute has a rank above the watermark, so the ranks through the watermark are complete. Ranks above a cursor
 * stem from timestamps above it, so the sequencer can start, with no state, at the first such timestamp.
 *
 * <p>The commands stay in the log, and the ranks of the seats are only cached, so the memory does not depend on the
 * number of seats per command.
 */
final class ChangeSequencer {
    static final int MAX_GROUP_COMMANDS = 4096;
    static final int MAX_GROUP_SEATS = 1 << 15;

    /** A range and its tree node, without compressed references. */
    private static final int BYTES_PER_RANGE = 112;

    // These two keep the ranges of one step within a subscriber's part of the limit on pending bytes.
    private static final int STEP_COMMANDS_DIVISOR = 4;
    private static final int STEP_ENTRIES_DIVISOR = 32;

    private final ExecutionLog log;
    private final ChangeIterator changes;
    private final SeatRanks ranks;
    private final NavigableSet<Range> pendingRanges = new TreeSet<>(Comparator.comparingLong(Range::rankMicros)
            .thenComparingLong(Range::sequence)
            .thenComparingInt(Range::startResult));
    private final long startMicros;
    private long nextSequence;
    private int nextResult;
    private int nextByteOffset;
    private long watermarkMicros;

    /**
     * Drops the commands whose rank is at most {@code startMicros}.
     *
     * @param startSequence no timestamp before this entry is above {@code startMicros}
     */
    ChangeSequencer(ExecutionLog log, long startMicros, long startSequence) {
        this.log = log;
        this.startMicros = startMicros;
        nextSequence = startSequence;
        changes = new ChangeIterator(log);
        ranks = new SeatRanks(log.getSubscriberBudget().slotCount());
    }

    /** Returns the first entry that has not been added completely. */
    long getNextSequence() {
        return nextSequence;
    }

    /** Returns a rank through which every command has been added. */
    long getWatermarkMicros() {
        return watermarkMicros;
    }

    /** Returns the memory for the commands that have been added and not polled. */
    long getPendingBytes() {
        return (long) BYTES_PER_RANGE * pendingRanges.size();
    }

    /**
     * Adds the next commands before {@code endSequence}, up to one table of seats.
     *
     * @return false if the log no longer retains an entry; the sequencer is then unusable
     */
    boolean addCommands(long endSequence) {
        int maxSeatCount = ranks.getMaxSeatCount();
        List<Range> step = new ArrayList<>();
        long minTimestampMicros = Long.MAX_VALUE;
        int seatCount = 0;
        int commandCount = 0;
        boolean isFull = false;
        while (!isFull && nextSequence < endSequence && step.size() < maxSeatCount / STEP_ENTRIES_DIVISOR) {
            ExecutionLog.Entry entry = log.findEntry(nextSequence);
            if (entry == null) {
                return false;
            }
            int resultCount = entry.executed().results().getCount();
            long timestampMicros = entry.executed().timestampMicros();
            if (!changes.loadRange(new Range(timestampMicros, nextSequence, nextResult, nextByteOffset, resultCount))) {
                return false;
            }
            while (!isFull && changes.moveToNext()) {
                minTimestampMicros = Math.min(minTimestampMicros, timestampMicros);
                seatCount += changes.getCommand().getKeyCount();
                commandCount++;
                isFull = seatCount >= maxSeatCount || commandCount >= maxSeatCount / STEP_COMMANDS_DIVISOR;
            }
            step.add(new Range(timestampMicros, nextSequence, nextResult, nextByteOffset, changes.getNextResult()));
            watermarkMicros = Math.max(watermarkMicros, entry.watermarkMicros());
            boolean isEntryComplete = changes.getNextResult() == resultCount;
            nextSequence += isEntryComplete ? 1 : 0;
            nextResult = isEntryComplete ? 0 : changes.getNextResult();
            nextByteOffset = isEntryComplete ? 0 : changes.getNextByteOffset();
        }
        ranks.reserveSeats(seatCount);
        return restoreEvictedRanks(step, minTimestampMicros) && assignRanks(step);
    }

    /** Only a rank above a command's timestamp can raise its rank. That is above the watermark, and so still pending. */
    private boolean restoreEvictedRanks(List<Range> step, long minTimestampMicros) {
        if (ranks.getMaxEvictedRankMicros() <= minTimestampMicros) {
            return true;
        }
        for (Range range : step) {
            if (!changes.loadRange(range)) {
                return false;
            }
            while (changes.getTimestampMicros() < ranks.getMaxEvictedRankMicros() && changes.moveToNext()) {
                ranks.addSeats(changes.getCommand());
            }
        }
        for (Range range : pendingRanges.subSet(
                createUpperBound(minTimestampMicros), createUpperBound(ranks.getMaxEvictedRankMicros()))) {
            if (!changes.loadRange(range)) {
                return false;
            }
            while (changes.moveToNext()) {
                ranks.restoreRank(changes.getCommand(), range.rankMicros());
            }
        }
        return true;
    }

    private static Range createUpperBound(long rankMicros) {
        return new Range(rankMicros, Long.MAX_VALUE, 0, 0, 0);
    }

    /** Splits each range where the rank changes. */
    private boolean assignRanks(List<Range> step) {
        for (Range range : step) {
            if (!changes.loadRange(range)) {
                return false;
            }
            long previousRankMicros = 0;
            int startResult = range.startResult();
            int startOffset = range.byteOffset();
            int endResult = startResult;
            int endOffset = startOffset;
            while (changes.moveToNext()) {
                long rankMicros = ranks.assignRank(changes.getCommand(), changes.getTimestampMicros());
                if (rankMicros != previousRankMicros) {
                    addRange(new Range(previousRankMicros, range.sequence(), startResult, startOffset, endResult));
                    previousRankMicros = rankMicros;
                    startResult = endResult;
                    startOffset = endOffset;
                }
                endResult = changes.getNextResult();
                endOffset = changes.getNextByteOffset();
            }
            addRange(new Range(previousRankMicros, range.sequence(), startResult, startOffset, endResult));
        }
        return true;
    }

    /** A pending range always ends with a command of the feed. */
    private void addRange(Range range) {
        if (range.rankMicros() > startMicros && range.startResult() < range.endResult()) {
            pendingRanges.add(range);
        }
    }

    /** Returns the lowest rank that has been added and not polled, or {@link Long#MAX_VALUE}. */
    long getFirstRankMicros() {
        return pendingRanges.isEmpty() ? Long.MAX_VALUE : pendingRanges.first().rankMicros();
    }

    /**
     * Moves commands of the first rank to {@code batch} in execution order, up to the limits of a group.
     *
     * @return false if the log no longer retains one of them
     */
    boolean pollGroup(ChangeColumns batch) {
        long rankMicros = getFirstRankMicros();
        int endCommandCount = batch.getCommandCount() + MAX_GROUP_COMMANDS;
        int endSeatCount = batch.getSeatCount() + MAX_GROUP_SEATS;
        boolean isFull = false;
        while (!isFull && getFirstRankMicros() == rankMicros) {
            Range range = pendingRanges.removeFirst();
            if (!changes.loadRange(range)) {
                return false;
            }
            while (!isFull && changes.moveToNext()) {
                changes.copyCommandTo(batch);
                isFull = batch.getCommandCount() >= endCommandCount || batch.getSeatCount() >= endSeatCount;
            }
            addRange(new Range(
                    rankMicros,
                    range.sequence(),
                    changes.getNextResult(),
                    changes.getNextByteOffset(),
                    range.endResult()));
        }
        return true;
    }
}
