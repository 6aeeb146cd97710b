package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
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
    private static final int MAX_STEPS_PER_REPAIR = 240;
    private static final long NO_RANK = Long.MAX_VALUE;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    private final RecentChanges recent;
    private final FeedWriter writer;
    private final Runnable afterStep;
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

    private volatile long originMicros;
    private volatile long firstDurableMicros = NO_RANK;
    private int stepsPerRepair;
    private int stepsSinceRepair;

    /** @param afterStep runs four times per second, on a thread that never waits for the feed's disk */
    FeedReplicator(RecentChanges recent, FeedWriter writer, Runnable afterStep) {
        this.recent = recent;
        this.writer = writer;
        this.afterStep = afterStep;
    }

    void startThreads() {
        threads.forEach(Thread::start);
    }

    synchronized void setPeers(List<FeedPeer> newPeers, int newCopyCount) {
        peers = List.copyOf(newPeers);
        copyCount = newCopyCount;
        publishReports(new HashMap<>(reports.reportsByPeer()));
        requestRound();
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

    /** Whether so few peers are unknown that one of the others has every change that has enough copies. */
    private boolean isSufficient(PeerReports candidate) {
        return candidate.countUnknownPeers() < copyCount;
    }

    /** Whether f+1 peers write as usual, and have the changes through {@code rankMicros}. */
    boolean hasWritingPeers(long rankMicros) {
        return reports.countWritingPeers() >= copyCount && replicatedRanges.contains(rankMicros);
    }

    /** Returns the highest durable rank in the first sufficient reports, or Long.MAX_VALUE before those. */
    long getFirstDurableMicros() {
        return firstDurableMicros;
    }

    /** See {@link HistoryBounds#applyReports}. */
    void setOriginMicros(long rankMicros) {
        originMicros = rankMicros;
    }

    long getOriginMicros() {
        return originMicros;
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

    /** Returns whether a peer offers the unreadable {@code rankMicros}. The filler starts at its next report. */
    boolean requestRepair(long rankMicros) {
        requestRound();
        return reports.findOfferedRanges().contains(rankMicros);
    }

    /** See {@link PeerReports#findReplicatedRanges}. */
    RangeSet<Long> getReplicatedRanges() {
        return replicatedRanges;
    }

    /** Returns the ranks that should be retained, but are neither in memory nor in {@code store}. */
    RangeSet<Long> findGaps(FeedStore store) {
        return findGapsAfter(store.getBounds().startMicros(), store);
    }

    private RangeSet<Long> findGapsAfter(long rankMicros, FeedStore store) {
        RangeSet<Long> gaps = TreeRangeSet.create();
        long headMicros = recent.getHeadMicros();
        gaps.add(Range.openClosed(headMicros, Math.max(headMicros, neededMicros.get())));
        gaps.add(Range.atMost(recent.getFloorMicros()));
        gaps.remove(Range.atMost(rankMicros));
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
                    || firstDurableMicros == NO_RANK
                    || store == null
                    || !findGaps(store).isEmpty()
                    || store.findUnconfirmedRanges().intersects(Range.atMost(recent.getFloorMicros()));
            if (isRequested || ++stepCount >= (isBusy ? BUSY_STEPS_PER_ROUND : IDLE_STEPS_PER_ROUND)) {
                stepCount = 0;
                roundHeadMicros = recent.getHeadMicros();
                peers.forEach(this::requestReport);
            }
            if (store != null) {
                updateBounds(store);
            }
            afterStep.run();
            if (isRequested) {
                Uninterruptibles.sleepUninterruptibly(REQUESTED_ROUND_INTERVAL);
            }
        } while (roundTimer.waitForStep(STEP_MILLIS));
    }

    private void updateBounds(FeedStore store) {
        PeerReports currentReports = reports;
        // Until its first event, a replica does not know all of its gaps.
        if (!isSufficient(currentReports) || recent.getHeadMicros() == 0) {
            return;
        }
        HistoryBounds previous = store.getBounds();
        HistoryBounds next = store.updateBounds(bounds ->
                bounds.applyReports(currentReports, findGapsAfter(bounds.floorMicros(), store), originMicros, store));
        if (next.startMicros() > Math.max(previous.startMicros(), next.floorMicros())) {
            LOGGER.info("The change feed starts after the rank {}", next.startMicros());
        }
        if (!previous.lostRanges().enclosesAll(next.lostRanges())) {
            LOGGER.error("No replica has the ranks {} of the change feed", next.lostRanges());
        }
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
        if (report != null) {
            writer.addCapacities(report.capacities());
        }
        fillerTimer.wakeThread();
    }

    /** A removed member counts as no copy. */
    private synchronized void publishReports(Map<FeedPeer, FeedPeer.Report> reportsByPeer) {
        reportsByPeer.keySet().retainAll(peers);
        reports = new PeerReports(Map.copyOf(reportsByPeer), peers.size() - reportsByPeer.size());
        replicatedRanges = reports.findReplicatedRanges(copyCount);
        if (firstDurableMicros == NO_RANK && isSufficient(reports)) {
            firstDurableMicros = reports.findHighestDurableMicros();
        }
    }

    private void runFiller() {
        PeerReports exhaustedReports = PeerReports.UNKNOWN;
        while (fillerTimer.waitForStep(STEP_MILLIS)) {
            FeedStore store = writer.getStore();
            PeerReports currentReports = reports;
            if (store == null) {
                continue;
            }
            try {
                repairIfDue(store);
                if (currentReports != exhaustedReports) {
                    exhaustedReports = currentReports;
                    fillGaps(store);
                }
            } catch (RuntimeException exception) {
                LOGGER.warn("Cannot fill the gaps of the change feed: {}", exception.toString());
            }
        }
    }

    /** The interval doubles, since a damaged disk can take long for each attempt. */
    private void repairIfDue(FeedStore store) {
        if (!store.needsRepair()) {
            stepsPerRepair = 0;
        } else if (++stepsSinceRepair > stepsPerRepair) {
            stepsSinceRepair = 0;
            stepsPerRepair = Math.clamp(2L * stepsPerRepair, 1, MAX_STEPS_PER_REPAIR);
            store.repairSegments();
        }
    }

    private void fillGaps(FeedStore store) {
        // A peer confirms nothing just after its start, and a second copy of its whole history might not fit.
        var filler = new GapFiller(store, fillerTimer::isStopping, UnconfirmedRanges::selectTail);
        do {
            updateBounds(store);
        } while (!fillerTimer.isStopping()
                && filler.fillSlice(findGaps(store), reports, Math.max(recent.getHeadMicros(), neededMicros.get())));
        // The writer replaces the later ones.
        filler.replaceUnconfirmedRanges(reports, recent.getFloorMicros());
    }
}
