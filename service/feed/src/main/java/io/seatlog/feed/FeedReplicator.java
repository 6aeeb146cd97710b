package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns what the peers' feeds have, and fills this replica's gaps from them. Neither of its threads delays the other. */
final class FeedReplicator {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedReplicator.class);
    private static final long STEP_MILLIS = 250;
    private static final int BUSY_STEPS_PER_ROUND = 4;
    private static final int IDLE_STEPS_PER_ROUND = 40;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    private final RecentChanges recent;
    private final FeedWriter writer;
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private final List<Thread> threads = List.of(
            Thread.ofPlatform().daemon().name("feed-reports").unstarted(this::runRounds),
            Thread.ofPlatform().daemon().name("feed-filler").unstarted(this::runFiller));
    private volatile List<FeedPeer> peers = List.of();
    private volatile int copyCount = Integer.MAX_VALUE;
    private volatile PeerReports reports = PeerReports.UNKNOWN;
    private volatile RangeSet<Long> replicatedRanges = ImmutableRangeSet.of();

    FeedReplicator(RecentChanges recent, FeedWriter writer) {
        this.recent = recent;
        this.writer = writer;
    }

    synchronized void setPeers(List<FeedPeer> newPeers, int newCopyCount) {
        peers = List.copyOf(newPeers);
        copyCount = newCopyCount;
        threads.stream().filter(thread -> thread.getState() == Thread.State.NEW).forEach(Thread::start);
    }

    void stopThreads() {
        stopRequest.countDown();
        // Only the filler writes files.
        if (threads.getLast().isAlive()) {
            Uninterruptibles.joinUninterruptibly(threads.getLast(), STOP_TIMEOUT);
        }
    }

    PeerReports getReports() {
        return reports;
    }

    /** Returns the ranks that enough peers have durably to outlast any tolerated loss of disks. */
    RangeSet<Long> getReplicatedRanges() {
        return replicatedRanges;
    }

    /** Returns the ranks that should be retained, but are neither in memory nor in {@code store}. */
    RangeSet<Long> findGaps(FeedStore store) {
        RangeSet<Long> gaps = TreeRangeSet.create();
        long floorMicros = store.getFloorMicros();
        gaps.add(Range.openClosed(floorMicros, Math.max(floorMicros, recent.getFloorMicros())));
        gaps.removeAll(store.getSegmentMap().getCoverage());
        return gaps;
    }

    /** Returns false once the replicator stops. */
    private boolean waitOneStep() {
        return !Uninterruptibles.awaitUninterruptibly(stopRequest, STEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void runRounds() {
        int stepCount = IDLE_STEPS_PER_ROUND;
        long roundHeadMicros = 0;
        do {
            FeedStore store = writer.getStore();
            boolean isBusy = recent.countBytesAfter(roundHeadMicros) > 0
                    || reports.hasRefusingPeer()
                    || writer.getFailure() != null
                    || store == null
                    || !findGaps(store).isEmpty();
            if (++stepCount >= (isBusy ? BUSY_STEPS_PER_ROUND : IDLE_STEPS_PER_ROUND)) {
                stepCount = 0;
                roundHeadMicros = recent.getHeadMicros();
                collectReports();
            }
        } while (waitOneStep());
    }

    private void collectReports() {
        reports = PeerReports.collectReports(peers);
        replicatedRanges = PeerReports.findCommonRanges(reports.listDurableRanges(), copyCount);
    }

    private void runFiller() {
        PeerReports exhaustedReports = PeerReports.UNKNOWN;
        while (waitOneStep()) {
            FeedStore store = writer.getStore();
            PeerReports currentReports = reports;
            if (store != null && currentReports != exhaustedReports) {
                exhaustedReports = currentReports;
                try {
                    fillGaps(store);
                } catch (IOException | RuntimeException exception) {
                    LOGGER.warn("Cannot fill the gaps of the change feed: {}", exception.toString());
                }
            }
        }
    }

    private void fillGaps(FeedStore store) throws IOException {
        var filler = new GapFiller(store, () -> stopRequest.getCount() == 0);
        while (stopRequest.getCount() > 0 && filler.fillSlice(findGaps(store), reports, recent.getHeadMicros())) {
            LOGGER.debug("The change feed lacks the ranks {}", findGaps(store));
        }
        // What precedes the history of every replica, as after an upgrade or a restore, is no gap.
        RangeSet<Long> existingRanges = reports.findObtainableRanges();
        existingRanges.add(Range.greaterThan(recent.getFloorMicros()));
        existingRanges.addAll(store.getSegmentMap().getCoverage());
        store.raiseFloor(existingRanges.span().lowerEndpoint());
    }
}
