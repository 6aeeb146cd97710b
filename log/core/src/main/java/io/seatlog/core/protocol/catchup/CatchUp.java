package io.seatlog.core.protocol.catchup;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.PullDone;
import io.seatlog.core.message.Message.Truncated;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.admission.TableLimit;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.liveness.RepairWindow;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Pulls the proposals and decisions that peers have and this replica lacks, and answers their pulls. */
public final class CatchUp {
    /** How long a prefix may trail what a peer has reported; the direct message may be on a slower path. */
    private static final long GRACE = 30_000;

    /** A source's answers to other pulls extend a large pull up to this age, since its own answer may be lost. */
    private static final long MAX_PULL_DURATION = 5_000_000;

    /** A gap of more bytes is pulled in slices of about this size, from all peers at once. */
    private static final long SLICE_BYTES = 3 << 20;

    private static final long MIN_ANSWER_BYTES = 16 << 10;

    /** An answer of this size fits into TCP's initial congestion window, so it takes one round trip. */
    private static final long SMALL_ANSWER_BYTES = 8 << 10;

    /** The span of timestamps from which the bytes of a gap are estimated. */
    private static final long RATE_SAMPLE = 1_000_000;

    /** A peer that has failed to deliver a slice gets no concurrent slice for this long. */
    private static final long SLICE_PAUSE = 2_000_000;

    /** A prefix that a peer has reported, and when this replica first trailed it. */
    private static final class Target {
        long through;
        long setAt;

        boolean isOverdue(long ownThrough, long reportedThrough, long now) {
            if (ownThrough >= through) {
                through = reportedThrough;
                setAt = now;
            }
            return ownThrough < Math.min(through, reportedThrough) && now - setAt >= GRACE;
        }
    }

    /** A pull whose outcome has not been evaluated. */
    private static final class OpenPull {
        final Peer source;
        final Interval bounds;

        /** Whether it covers only a part of a gap, so that other peers may be asked for the rest meanwhile. */
        final boolean isSlice;

        boolean isAnswered;
        boolean isLarge;

        /** Whether the gap spans enough time for {@link #isLarge}, but is estimated at {@link #SMALL_ANSWER_BYTES} or less. */
        boolean expectsSmallAnswer;

        long pulledAt;

        /** The proposals that the source has delivered since, for any pull. */
        long receivedBytes;

        /** When the pull was sent, or its source last delivered a proposal. */
        long progressAt;

        long pulledKnownThrough;
        long pulledDecidedThrough;

        OpenPull(Peer source, Interval bounds, boolean isSlice) {
            this.source = source;
            this.bounds = bounds;
            this.isSlice = isSlice;
        }
    }

    private static final class Cursor {
        final Target known = new Target();
        final Target decided = new Target();

        /** At most one per source. */
        final List<OpenPull> pulls = new ArrayList<>();
    }

    private final InstanceStore store;
    private final FailureDetector detector;
    private final SnapshotFetcher snapshotFetcher;
    private final BacklogLimit backlogLimit;
    private final TableLimit tableLimit;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final List<Cursor> cursors = new ArrayList<>();
    private final long[] slicesPausedUntil;

    /** Per source, the size of an answer that arrives within the timeout. The rest of a late one would be requested twice. */
    private final long[] maxAnswerBytes;

    public CatchUp(
            InstanceStore store,
            FailureDetector detector,
            SnapshotFetcher snapshotFetcher,
            BacklogLimit backlogLimit,
            TableLimit tableLimit,
            ClusterClock clock,
            Outbox outbox) {
        this.store = store;
        this.detector = detector;
        this.snapshotFetcher = snapshotFetcher;
        this.backlogLimit = backlogLimit;
        this.tableLimit = tableLimit;
        this.clock = clock;
        this.outbox = outbox;
        slicesPausedUntil = new long[store.getReplicaCount()];
        maxAnswerBytes = new long[store.getReplicaCount()];
        Arrays.fill(maxAnswerBytes, MessageSizes.MAX_ANSWER_BYTES);
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            cursors.add(new Cursor());
        }
    }

    public void runChecks() {
        for (int coordinator = 0; coordinator < cursors.size(); coordinator++) {
            pullIfBehind(coordinator);
        }
    }

    /**
     * All large answers of a source share one queue, so any proposal from it shows that the queue advances. It extends
     * the timeout by its size, so that a trickle from a faulty source does not.
     */
    public void onPayload(int sender, int byteCount) {
        for (Cursor cursor : cursors) {
            for (OpenPull pull : cursor.pulls) {
                if (pull.source.index == sender) {
                    pull.receivedBytes += byteCount;
                    long latest = Math.min(clock.getMonotonicMicros(), pull.pulledAt + MAX_PULL_DURATION);
                    pull.progressAt = Math.min(latest, pull.progressAt + byteCount * Timeouts.TRANSFER_PER_BYTE);
                }
            }
        }
    }

    public void onPullDone(int sender, PullDone done) {
        for (OpenPull pull : cursors.get(done.coordinator()).pulls) {
            pull.isAnswered |= pull.source.index == sender && pull.pulledAt == done.pullId();
        }
    }

    public void onPull(int sender, Pull pull) {
        int coordinator = pull.coordinator();
        CoordinatorLog log = store.getLog(coordinator);
        var unknown = new IntervalSet();
        pull.unknown().forEach(unknown::add);
        List<Message> answer = new ArrayList<>();
        List<Interval> nops = new ArrayList<>();
        long byteCount = 0;
        long through = Long.MAX_VALUE;
        for (Interval requested : pull.undecided()) {
            Interval interval = requested.intersect(store.getTruncatedThrough(), through);
            for (Instance instance : log.instances.listEntries(interval.after(), interval.through())) {
                if (!instance.isNop && unknown.contains(instance.timestamp)) {
                    answer.add(new Payload(instance.proposal));
                    byteCount += MessageSizes.estimateBytes(instance.proposal);
                }
                if (instance.committedDeps != null) {
                    answer.add(new Commit(instance.id, instance.committedDeps));
                }
                if (byteCount > Math.min(pull.maxBytes(), MessageSizes.MAX_ANSWER_BYTES)
                        || answer.size() > MessageSizes.MAX_INTERVAL_COUNT) {
                    through = instance.timestamp;
                    break;
                }
            }
            nops.addAll(log.listNopIntervals(interval.intersect(0, through)));
        }
        answer.add(new CommitNop(coordinator, nops));
        answer.add(new Truncated(store.getTruncatedThrough()));
        answer.add(new PullDone(coordinator, pull.id()));
        RepairWindow window = detector.getPeer(sender).repairWindow;
        long cost = RepairWindow.computeCost(byteCount, (long) RepairWindow.INSTANCE_HEADER_BYTES * answer.size());
        boolean isBulk = cost > window.getAvailableBytes();
        if (!isBulk) {
            window.addBytes(cost, clock.getMonotonicMicros());
        }
        for (Message message : answer) {
            if (isBulk) {
                outbox.sendBulk(sender, message);
            } else {
                outbox.send(sender, message);
            }
        }
    }

    private void pullIfBehind(int coordinator) {
        long now = clock.getMonotonicMicros();
        Cursor cursor = cursors.get(coordinator);
        long knownThrough = store.getKnownThrough(coordinator);
        long decidedThrough = store.getDecidedThrough(coordinator);
        cursor.pulls.removeIf(pull -> finishPull(store.getLog(coordinator), pull));
        ToLongFunction<Peer> getKnown = peer ->
                peer.heartbeat == null ? 0 : peer.heartbeat.knownThrough().get(coordinator);
        ToLongFunction<Peer> getDecided = peer ->
                peer.heartbeat == null ? 0 : peer.heartbeat.decidedThrough().get(coordinator);
        long reportedKnown = findHighest(getKnown);
        boolean lacksProposals = cursor.known.isOverdue(knownThrough, reportedKnown, now);
        boolean lacksDecisions = cursor.decided.isOverdue(decidedThrough, findHighest(getDecided), now);
        if (!lacksProposals && !lacksDecisions) {
            return;
        }
        int aheadMask = detector.getPeerMask(peer -> peer.isInContact(now)
                && !peer.hasDiscardedInstances()
                && (lacksDecisions
                        ? getDecided.applyAsLong(peer) > decidedThrough
                        : getKnown.applyAsLong(peer) > knownThrough));
        int usableMask = aheadMask & ~backlogLimit.getIgnoredMask();
        // Executing the history would build a table that does not fit, so this replica waits for a snapshot that does.
        int oversizedMask = tableLimit.isOwnTableOversized() ? aheadMask : snapshotFetcher.getOversizedMask();
        int retainingMask = store.getDiscardedThrough() > 0
                ? 0
                : usableMask & ~oversizedMask & detector.getPeerMask(peer -> peer.truncatedThrough <= decidedThrough);
        snapshotFetcher.replaceOverdueSource(aheadMask & ~retainingMask);
        abandonSlowPulls(cursor, retainingMask);
        if (!cursor.pulls.stream().allMatch(pull -> pull.isSlice)) {
            return;
        }
        if (retainingMask == 0 && snapshotFetcher.getWatermark() > 0) {
            // The gaps above the snapshot would otherwise be pulled only after its installation.
            long after = Math.max(decidedThrough, snapshotFetcher.getWatermark() - Proposal.STALENESS_BOUND_MICROS);
            pullNextSlice(coordinator, new Interval(after, reportedKnown), usableMask, getDecided);
            return;
        }
        if (!cursor.pulls.isEmpty()) {
            pullNextSlice(coordinator, new Interval(decidedThrough, reportedKnown), retainingMask, getDecided);
            return;
        }
        Peer source = backlogLimit.needsSnapshot() ? null : chooseSource(retainingMask);
        Peer snapshotSource = chooseSource(aheadMask & ~retainingMask);
        // The only peers that still retain the instances may be unable to deliver them.
        if (snapshotSource != null
                && !snapshotFetcher.isActive()
                && (source == null || source.getRecentFailureTime(now) > snapshotSource.getRecentFailureTime(now))) {
            snapshotFetcher.startTransfer(aheadMask & ~retainingMask);
        }
        if (source == null) {
            return;
        }
        // A peer that is the only route to the coordinator is asked for all it has. Otherwise newer data is in flight.
        boolean isRelayed = (detector.getSuspectedMask() >> coordinator & 1) != 0;
        var bounds = new Interval(decidedThrough, isRelayed ? reportedKnown + Timeouts.CONTACT : reportedKnown);
        long sliceEnd = findSliceEnd(coordinator, knownThrough, SLICE_BYTES);
        boolean isSlice = sliceEnd < reportedKnown;
        var pull = new OpenPull(source, isSlice ? bounds.intersect(0, sliceEnd) : bounds, isSlice);
        pull.isLarge = isSlice || reportedKnown - knownThrough > Timeouts.STUCK_LAG;
        // Without a byte rate, the size of the gap is unknown.
        pull.expectsSmallAnswer = pull.isLarge
                && sliceEnd != Long.MAX_VALUE
                && reportedKnown <= findSliceEnd(coordinator, knownThrough, SMALL_ANSWER_BYTES);
        sendPull(coordinator, pull);
    }

    /** A slow source may have been the only one ahead. Its pull has no timeout until it echoes, and would block a faster one. */
    private void abandonSlowPulls(Cursor cursor, int candidateMask) {
        int slowMask = cursor.pulls.isEmpty() ? 0 : detector.getSlowMinorityMask();
        if (slowMask == 0 || (candidateMask & ~slowMask) == 0) {
            return;
        }
        for (OpenPull pull : List.copyOf(cursor.pulls)) {
            if (!pull.isSlice && (slowMask >> pull.source.index & 1) != 0) {
                pull.source.failedAt = clock.getMonotonicMicros();
                cursor.pulls.remove(pull);
            }
        }
    }

    /** Asks a peer without an open pull for the oldest undecided timestamps in {@code bounds} that no open pull covers. */
    private void pullNextSlice(int coordinator, Interval bounds, int candidateMask, ToLongFunction<Peer> getDecided) {
        List<OpenPull> pulls = cursors.get(coordinator).pulls;
        int freeMask = candidateMask
                & detector.getPeerMask(peer -> clock.getMonotonicMicros() >= slicesPausedUntil[peer.index]
                        && pulls.stream().noneMatch(pull -> pull.source.equals(peer)));
        if (freeMask == 0) {
            return;
        }
        // Newer timestamps may be in flight.
        Interval settled = bounds.intersect(0, bounds.through() - Timeouts.STUCK_LAG);
        var uncovered = new IntervalSet();
        store.getLog(coordinator).decided.listGaps(settled).forEach(uncovered::add);
        pulls.forEach(pull -> uncovered.remove(pull.bounds));
        List<Interval> gaps = uncovered.listIntervals();
        if (gaps.isEmpty()) {
            return;
        }
        long after = gaps.getFirst().after();
        Peer source = chooseSource(freeMask
                & detector.getPeerMask(peer -> peer.truncatedThrough <= after && getDecided.applyAsLong(peer) > after));
        if (source != null) {
            long through = pulls.stream()
                    .mapToLong(pull -> pull.bounds.after())
                    .filter(start -> start > after)
                    .reduce(Math.min(findSliceEnd(coordinator, after, SLICE_BYTES), bounds.through()), Math::min);
            var pull = new OpenPull(source, new Interval(after, through), true);
            pull.isLarge = true;
            sendPull(coordinator, pull);
        }
    }

    /** Assumes that the coordinator has kept the byte rate that it had at the end of its known prefix. */
    private long findSliceEnd(int coordinator, long after, long sliceBytes) {
        long knownThrough = store.getKnownThrough(coordinator);
        long byteCount = 0;
        for (Instance instance :
                store.getLog(coordinator).instances.listEntries(knownThrough - RATE_SAMPLE, knownThrough)) {
            byteCount += MessageSizes.estimateBytes(instance.proposal);
        }
        return byteCount == 0 ? Long.MAX_VALUE : after + RATE_SAMPLE * sliceBytes / byteCount;
    }

    private void sendPull(int coordinator, OpenPull pull) {
        if (pull.bounds.after() > backlogLimit.getPullLimit()) {
            return;
        }
        CoordinatorLog log = store.getLog(coordinator);
        List<Interval> undecided = limitIntervals(log.decided.listGaps(pull.bounds));
        List<Interval> unknown =
                limitIntervals(log.known.listGaps(pull.bounds.intersect(0, InstanceStore.getEnd(undecided))));
        pull.pulledAt = clock.getMonotonicMicros();
        outbox.send(
                pull.source.index,
                new Pull(coordinator, pull.pulledAt, maxAnswerBytes[pull.source.index], unknown, undecided));
        // New proposals advance the known prefix too, which must not hide that a source delivers no decision.
        pull.pulledKnownThrough = unknown.isEmpty() ? Long.MAX_VALUE : findFirstGap(log.known, pull.bounds.after());
        pull.pulledDecidedThrough = findFirstGap(log.decided, pull.bounds.after());
        pull.progressAt = pull.pulledAt;
        cursors.get(coordinator).pulls.add(pull);
    }

    /** Returns whether the pull has been answered or has timed out, and then records whether its source has failed. */
    private boolean finishPull(CoordinatorLog log, OpenPull pull) {
        if (!pull.isAnswered && !isTimedOut(pull)) {
            return false;
        }
        long maxBytes = maxAnswerBytes[pull.source.index];
        if (pull.isAnswered) {
            maxBytes = Math.max(maxBytes, 2 * pull.receivedBytes);
        } else if (pull.receivedBytes > 0) {
            maxBytes = Math.min(maxBytes, pull.receivedBytes / 4);
        }
        maxAnswerBytes[pull.source.index] = Math.clamp(maxBytes, MIN_ANSWER_BYTES, MessageSizes.MAX_ANSWER_BYTES);
        boolean hasAdvanced = findFirstGap(log.known, pull.bounds.after()) > pull.pulledKnownThrough
                || findFirstGap(log.decided, pull.bounds.after()) > pull.pulledDecidedThrough;
        if (!pull.isAnswered || !hasAdvanced) {
            pull.source.failedAt = clock.getMonotonicMicros();
            if (pull.isSlice) {
                slicesPausedUntil[pull.source.index] = pull.source.failedAt + SLICE_PAUSE;
            }
        }
        return true;
    }

    /** Returns the highest timestamp through which {@code timestamps} has no gap above {@code after}. */
    static long findFirstGap(IntervalSet timestamps, long after) {
        return timestamps
                .listGaps(new Interval(after, Long.MAX_VALUE))
                .getFirst()
                .after();
    }

    /** Uses the current round trips, since those at the time of the pull may reflect a fault that has ended. */
    private boolean isTimedOut(OpenPull pull) {
        Peer source = pull.source;
        if (!source.hasEchoed(pull.pulledAt) && !source.isSuspected && source.isInContact(clock.getMonotonicMicros())) {
            return false;
        }
        long timeout = Math.min(pull.source.getRetransmissionTimeout(), detector.getRetransmissionTimeout());
        // Three timeouts for a lost pull can exceed PULL_RETENTION, so a small answer gets only one.
        boolean isSmall = pull.expectsSmallAnswer && pull.receivedBytes <= SMALL_ANSWER_BYTES;
        boolean mayBeSending = pull.isSlice || (pull.isLarge && !isSmall && pull.source.failedAt <= pull.pulledAt);
        return clock.getMonotonicMicros() - pull.progressAt >= timeout * (mayBeSending ? 3 : 1);
    }

    private long findHighest(ToLongFunction<Peer> getReported) {
        long now = clock.getMonotonicMicros();
        long highest = 0;
        for (Peer peer : detector.getPeers()) {
            highest = peer.isInContact(now) ? Math.max(highest, getReported.applyAsLong(peer)) : highest;
        }
        return highest;
    }

    /**
     * Returns the nearest of the least busy candidates without a recent failure, or else the one whose failure is longest
     * ago. Large pulls thus use several links at once.
     */
    private @Nullable Peer chooseSource(int candidateMask) {
        long now = clock.getMonotonicMicros();
        return detector.getPeers().stream()
                .filter(peer -> (candidateMask >> peer.index & 1) != 0)
                .min(Comparator.<Peer>comparingLong(peer -> peer.getRecentFailureTime(now))
                        .thenComparingLong(this::countLargePulls)
                        .thenComparingLong(peer -> peer.roundTripMicros))
                .orElse(null);
    }

    private long countLargePulls(Peer peer) {
        return cursors.stream()
                .flatMap(cursor -> cursor.pulls.stream())
                .filter(pull -> pull.isLarge && peer.equals(pull.source))
                .count();
    }

    private static List<Interval> limitIntervals(List<Interval> intervals) {
        return intervals.subList(0, Math.min(intervals.size(), MessageSizes.MAX_INTERVAL_COUNT));
    }
}
