package io.seatlog.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies missing ranges from peers, the latest first: those have the fewest copies and the most readers. */
final class GapFiller {
    private static final Logger LOGGER = LoggerFactory.getLogger(GapFiller.class);
    private static final long MIN_SLICE_MICROS = 10_000_000;
    /** Beyond this age one slice takes the rest. Retention would delete separate slices from before the cluster existed. */
    private static final long MAX_SLICE_MICROS = 3_600_000_000L;

    private static final int MAX_BLOCKS_PER_SYNC = 32;

    private final FeedStore store;
    private final BooleanSupplier isStopping;
    private final UnaryOperator<RangeSet<Long>> selectDoubtfulRanges;

    /** @param selectDoubtfulRanges returns the part of a peer's coverage in which an unconfirmed copy must be replaced later */
    GapFiller(FeedStore store, BooleanSupplier isStopping, UnaryOperator<RangeSet<Long>> selectDoubtfulRanges) {
        this.store = store;
        this.isStopping = isStopping;
        this.selectDoubtfulRanges = selectDoubtfulRanges;
    }

    /** Copies the latest slice of {@code gaps} that a peer has, confirmed if possible. Returns false if none has delivered one. */
    boolean fillSlice(RangeSet<Long> gaps, PeerReports reports, long headMicros) {
        // A laggard needs the unconfirmed ranks too, since no quorum may exist without it.
        return gaps.asDescendingSetOfRanges().stream()
                .anyMatch(
                        gap -> copySlice(gap, reports, headMicros, true) || copySlice(gap, reports, headMicros, false));
    }

    /** Replaces the unconfirmed ranks through {@code maxRankMicros} that a peer has confirmed. */
    void replaceUnconfirmedRanges(PeerReports reports, long maxRankMicros) {
        boolean hasCopied;
        do {
            hasCopied = store.findUnconfirmedRanges().subRangeSet(Range.atMost(maxRankMicros)).asRanges().stream()
                    .anyMatch(range -> copySlice(range, reports, Long.MAX_VALUE, true));
        } while (hasCopied && !isStopping.getAsBoolean());
    }

    private boolean copySlice(Range<Long> gap, PeerReports reports, long headMicros, boolean isConfirmed) {
        List<Map.Entry<FeedPeer, FeedPeer.Report>> sources =
                new ArrayList<>(reports.reportsByPeer().entrySet());
        Collections.shuffle(sources);
        for (Map.Entry<FeedPeer, FeedPeer.Report> source : sources) {
            FeedPeer.Report report = source.getValue();
            RangeSet<Long> offeredRanges = isConfirmed ? report.findConfirmedRanges() : report.unconfirmedRanges();
            Range<Long> slice = selectSlice(offeredRanges.subRangeSet(gap), headMicros);
            if (slice == null) {
                continue;
            }
            if (!isConfirmed) {
                store.getUnconfirmedRanges()
                        .addRanges(selectDoubtfulRanges
                                .apply(report.durableRanges())
                                .subRangeSet(slice));
            }
            if (copyRange(source.getKey(), slice, isConfirmed)) {
                return true;
            }
        }
        return false;
    }

    /** A transfer runs forwards, so the slices double in length to go backwards in few steps. */
    private static @Nullable Range<Long> selectSlice(RangeSet<Long> availableRanges, long headMicros) {
        if (availableRanges.isEmpty()) {
            return null;
        }
        Range<Long> last = availableRanges.asDescendingSetOfRanges().iterator().next();
        long lengthMicros = Math.max(MIN_SLICE_MICROS, headMicros - last.upperEndpoint());
        if (lengthMicros > MAX_SLICE_MICROS) {
            return last;
        }
        return Range.openClosed(
                Math.max(last.lowerEndpoint(), last.upperEndpoint() - lengthMicros), last.upperEndpoint());
    }

    private boolean copyRange(FeedPeer peer, Range<Long> range, boolean isConfirmed) {
        try (var appender =
                new SegmentAppender(store, isConfirmed ? store.getUnconfirmedRanges()::removeRange : _ -> {})) {
            store.checkFreeSpace();
            store.getUnconfirmedRanges().saveRanges();
            try {
                peer.fetchBlocks(range, new FeedPeer.BlockSink() {
                    private int blockCount;

                    @Override
                    public void addBlock(ChangeBlock block) throws IOException {
                        if (isStopping.getAsBoolean()
                                || block.throughMicros() <= store.getBounds().startMicros()) {
                            throw new IOException("the range is no longer needed");
                        }
                        appender.appendBlock(List.of(block));
                        if (++blockCount % MAX_BLOCKS_PER_SYNC == 0) {
                            appender.syncBlocks();
                        }
                    }
                });
            } finally {
                appender.sealSegment();
            }
            return store.getSegmentMap().getCoverage().encloses(range)
                    && !(isConfirmed && store.findUnconfirmedRanges().intersects(range));
        } catch (IOException exception) {
            LOGGER.debug("Cannot copy the ranks {} of the change feed from {}: {}", range, peer, exception.toString());
            return false;
        }
    }
}
