package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns what the peers' feeds have, and fills this replica's gaps from them. Neither of its threads delays the other. */
final class FeedReplicator {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedReplicator.class);
    private static final long STEP_MILLIS = 250;
    private static final Duration REQUESTED_ROUND_INTERVAL = Duration.ofMillis(25);
    private static final int BUSY_STEPS_PER_ROUND = 4;
    private static final int IDLE_STEPS_PER_ROUND = 40;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    private final RecentChanges recent;
    private final FeedWriter writer;
    private final StepTimer roundTimer = new StepTimer();
    private final StepTimer fillerTimer = new StepTimer();
    private final Set<FeedPeer> askedPeers = ConcurrentHashMap.newKeySet();
    /** The replica is about to continue from this rank, or has done so. */
    private final AtomicLong neededMicros = new AtomicLong();

    private final AtomicBoolean isRoundRequested = new AtomicBoolean();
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
        publishReports(new HashMap<>(reports.reportsByPeer()));
        requestRound();
        threads.stream().filter(thread -> thread.getState() == Thread.State.NEW).forEach(Thread::start);
    }

    void stopThreads() {
        roundTimer.requestStop();
        fillerTimer.requestStop();
        // Only the filler writes files.
        if (threads.getLast().isAlive()) {
            Uninterruptibles.joinUninterruptibly(threads.getLast(), STOP_TIMEOUT);
        }
    }

    PeerReports getReports() {
        return reports;
    }

    /** Whether so few peers are silent that one of the others has every change that has enough copies. */
    boolean hasEnoughReports() {
        return reports.silentCount() < copyCount;
    }

    /** Makes the ranks through {@code rankMicros} a gap, unless this feed has them. */
    void raiseNeededRank(long rankMicros) {
        neededMicros.accumulateAndGet(rankMicros, Math::max);
    }

    long getNeededMicros() {
        return neededMicros.get();
    }

    /** Asks the peers now, since the replica waits for their answers. */
    void requestRound() {
        if (!isRoundRequested.getAndSet(true)) {
            roundTimer.wakeThread();
        }
    }

    /** See {@link PeerReports#findReplicatedRanges}. */
    RangeSet<Long> getReplicatedRanges() {
        return replicatedRanges;
    }

    /** Returns the ranks that should be retained, but are neither in memory nor in {@code store}. */
    RangeSet<Long> findGaps(FeedStore store) {
        RangeSet<Long> gaps = TreeRangeSet.create();
        long headMicros = recent.getHeadMicros();
        gaps.add(Range.openClosed(headMicros, Math.max(headMicros, neededMicros.get())));
        gaps.add(Range.atMost(recent.getFloorMicros()));
        gaps.remove(Range.atMost(store.getFloorMicros()));
        gaps.removeAll(store.getSegmentMap().getCoverage());
        return gaps;
    }

    private void runRounds() {
        int stepCount = IDLE_STEPS_PER_ROUND;
        long roundHeadMicros = 0;
        do {
            boolean isRequested = isRoundRequested.getAndSet(false);
            FeedStore store = writer.getStore();
            boolean isBusy = recent.countBytesAfter(roundHeadMicros) > 0
                    || reports.hasRefusingPeer()
                    || writer.getFailure() != null
                    || store == null
                    || !findGaps(store).isEmpty();
            if (isRequested || ++stepCount >= (isBusy ? BUSY_STEPS_PER_ROUND : IDLE_STEPS_PER_ROUND)) {
                stepCount = 0;
                roundHeadMicros = recent.getHeadMicros();
                peers.forEach(this::requestReport);
            }
            if (isRequested) {
                Uninterruptibles.sleepUninterruptibly(REQUESTED_ROUND_INTERVAL);
            }
        } while (roundTimer.waitForStep(STEP_MILLIS));
    }

    /** A silent peer must not delay the answers of the others. */
    private void requestReport(FeedPeer peer) {
        if (askedPeers.add(peer)) {
            var _ = peer.requestReport(neededMicros.get()).whenComplete((report, _) -> {
                recordReport(peer, report);
                askedPeers.remove(peer);
            });
        }
    }

    private synchronized void recordReport(FeedPeer peer, FeedPeer.@Nullable Report report) {
        Map<FeedPeer, FeedPeer.Report> reportsByPeer = new HashMap<>(reports.reportsByPeer());
        reportsByPeer.compute(peer, (_, _) -> report);
        publishReports(reportsByPeer);
        fillerTimer.wakeThread();
    }

    /** A removed member counts as no copy. */
    private synchronized void publishReports(Map<FeedPeer, FeedPeer.Report> reportsByPeer) {
        reportsByPeer.keySet().retainAll(peers);
        reports = new PeerReports(Map.copyOf(reportsByPeer), peers.size() - reportsByPeer.size());
        replicatedRanges = reports.findReplicatedRanges(copyCount);
    }

    private void runFiller() {
        PeerReports exhaustedReports = PeerReports.UNKNOWN;
        while (fillerTimer.waitForStep(STEP_MILLIS)) {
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
        var filler = new GapFiller(store, fillerTimer::isStopping);
        while (!fillerTimer.isStopping()
                && filler.fillSlice(findGaps(store), reports, Math.max(recent.getHeadMicros(), neededMicros.get()))) {
            LOGGER.debug("The change feed lacks the ranks {}", findGaps(store));
        }
        // What precedes the history of every replica, as after an upgrade or a restore, is no gap.
        RangeSet<Long> existingRanges = reports.findObtainableRanges();
        existingRanges.add(Range.greaterThan(recent.getFloorMicros()));
        existingRanges.addAll(store.getSegmentMap().getCoverage());
        store.raiseFloor(existingRanges.span().lowerEndpoint());
    }
}
