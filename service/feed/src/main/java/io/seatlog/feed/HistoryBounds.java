package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/**
 * The ranks that a feed does not expect to have. The floor only rises. The other two follow from the peers' reports, and
 * are revised when a peer offers more.
 *
 * @param floorMicros retention has deleted the changes through this rank
 * @param startMicros at least {@code floorMicros}; the history that peers can provide without a gap starts after it
 * @param lostRanges later ranks that no replica had when all last answered
 */
record HistoryBounds(long floorMicros, long startMicros, ImmutableRangeSet<Long> lostRanges) {
    static final HistoryBounds NONE = new HistoryBounds(0, 0, ImmutableRangeSet.of());

    HistoryBounds {
        startMicros = Math.max(startMicros, floorMicros);
        lostRanges = ImmutableRangeSet.copyOf(lostRanges.subRangeSet(Range.greaterThan(startMicros)));
    }

    HistoryBounds raiseFloor(long newFloorMicros) {
        return new HistoryBounds(Math.max(floorMicros, newFloorMicros), startMicros, lostRanges);
    }

    /**
     * Moves the start after the last gap that no answering peer can fill and for which a replica knows a reason. Needs the
     * reports of all but f peers.
     *
     * @param gaps all ranks above the floor that the feed lacks
     * @param originMicros the horizon of a restored snapshot that no feed has preceded, or 0
     */
    HistoryBounds applyReports(PeerReports reports, RangeSet<Long> gaps, long originMicros, FeedStore store) {
        RangeSet<Long> absentRanges = TreeRangeSet.create(gaps);
        absentRanges.removeAll(reports.findOfferedRanges());
        long explainedMicros = Math.max(Math.max(startMicros, originMicros), reports.findHighestStartMicros());
        RangeSet<Long> explainedRanges = absentRanges.subRangeSet(Range.atMost(explainedMicros));
        long newStartMicros =
                explainedRanges.isEmpty() ? floorMicros : explainedRanges.span().upperEndpoint();
        if (reports.countUnknownPeers() > 0 || store.hasReadErrors()) {
            return new HistoryBounds(floorMicros, newStartMicros, lostRanges.intersection(absentRanges));
        }
        // All feed directories were emptied, or their floors are unknown.
        Range<Long> firstRange = absentRanges.rangeContaining(newStartMicros + 1);
        return new HistoryBounds(
                floorMicros,
                firstRange == null || store.hasDamage() ? newStartMicros : firstRange.upperEndpoint(),
                ImmutableRangeSet.copyOf(absentRanges));
    }

    /** Release 0.5.0 reads and writes only the floor. */
    byte[] encodeFrame() {
        var content = new ByteWriter(32);
        content.writeVarint(floorMicros);
        content.writeVarint(startMicros);
        for (Range<Long> range : lostRanges.asRanges()) {
            content.writeVarint(range.lowerEndpoint());
            content.writeVarint(range.upperEndpoint());
        }
        return Frames.createFrame(content);
    }

    static HistoryBounds decodeContent(ByteReader content) {
        long floorMicros = content.readVarint();
        long startMicros = content.getRemaining() > 0 ? content.readVarint() : 0;
        ImmutableRangeSet.Builder<Long> lostRanges = ImmutableRangeSet.builder();
        while (content.getRemaining() > 0) {
            lostRanges.add(Range.openClosed(content.readVarint(), content.readVarint()));
        }
        return new HistoryBounds(floorMicros, startMicros, lostRanges.build());
    }
}
