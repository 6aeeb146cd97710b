package io.seatlog.core.protocol;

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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Pulls the proposals and decisions that peers have and this replica lacks, and answers their pulls. */
final class CatchUp {
    /** How long a prefix may trail what a peer has reported; the direct message may be on a slower path. */
    private static final long GRACE = 30_000;

    /** A source's answers to other pulls extend a large pull up to this age, since its own answer may be lost. */
    private static final long MAX_PULL_DURATION = 5_000_000;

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

    private static final class Cursor {
        final Target known = new Target();
        final Target decided = new Target();

        /** The peer that the last pull went to, until its outcome is evaluated. */
        @Nullable
        Peer source;

        boolean isAnswered;
        boolean isLarge;
        long pulledAt;

        /** When the pull was sent, or its source last delivered a proposal. */
        long progressAt;

        long pulledKnownThrough;
        long pulledDecidedThrough;
    }

    private final Ledger ledger;
    private final FailureDetector detector;
    private final SnapshotFetcher snapshotFetcher;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final List<Cursor> cursors = new ArrayList<>();

    CatchUp(
            Ledger ledger,
            FailureDetector detector,
            SnapshotFetcher snapshotFetcher,
            ClusterClock clock,
            Outbox outbox) {
        this.ledger = ledger;
        this.detector = detector;
        this.snapshotFetcher = snapshotFetcher;
        this.clock = clock;
        this.outbox = outbox;
        for (int coordinator = 0; coordinator < ledger.getReplicaCount(); coordinator++) {
            cursors.add(new Cursor());
        }
    }

    void runChecks() {
        for (int coordinator = 0; coordinator < cursors.size(); coordinator++) {
            pullIfBehind(coordinator);
        }
    }

    /**
     * All large answers of a source share one queue, so any proposal from it shows that the queue advances. It extends
     * the timeout by its size, so that a trickle from a faulty source does not.
     */
    void onPayload(int sender, int byteCount) {
        for (Cursor cursor : cursors) {
            if (cursor.isLarge && cursor.source != null && cursor.source.index == sender) {
                long latest = Math.min(clock.getMonotonicMicros(), cursor.pulledAt + MAX_PULL_DURATION);
                cursor.progressAt = Math.min(latest, cursor.progressAt + byteCount * Timeouts.TRANSFER_PER_BYTE);
            }
        }
    }

    void onPullDone(int sender, int coordinator) {
        Cursor cursor = cursors.get(coordinator);
        if (cursor.source != null && cursor.source.index == sender) {
            cursor.isAnswered = true;
        }
    }

    void onPull(int sender, Pull pull) {
        int coordinator = pull.coordinator();
        CoordinatorLog log = ledger.getLog(coordinator);
        var unknown = new IntervalSet();
        pull.unknown().forEach(unknown::add);
        List<Message> answer = new ArrayList<>();
        List<Interval> nops = new ArrayList<>();
        long byteCount = 0;
        long through = Long.MAX_VALUE;
        for (Interval requested : pull.undecided()) {
            Interval interval = requested.intersect(ledger.getTruncatedThrough(), through);
            for (Instance instance : log.instances.listEntries(interval.after(), interval.through())) {
                if (!instance.isNop && unknown.contains(instance.timestamp)) {
                    answer.add(new Payload(instance.proposal));
                    byteCount += MessageSizes.estimateBytes(instance.proposal);
                }
                if (instance.committedDeps != null) {
                    answer.add(new Commit(instance.id, instance.committedDeps));
                }
                if (byteCount > MessageSizes.MAX_ANSWER_BYTES || answer.size() > MessageSizes.MAX_INTERVAL_COUNT) {
                    through = instance.timestamp;
                    break;
                }
            }
            nops.addAll(log.listNopIntervals(interval.intersect(0, through)));
        }
        answer.add(new CommitNop(coordinator, nops));
        answer.add(new Truncated(ledger.getTruncatedThrough()));
        answer.add(new PullDone(coordinator));
        for (Message message : answer) {
            if (byteCount > MessageSizes.MAX_BATCH_BYTES) {
                outbox.sendBulk(sender, message);
            } else {
                outbox.send(sender, message);
            }
        }
    }

    private void pullIfBehind(int coordinator) {
        long now = clock.getMonotonicMicros();
        Cursor cursor = cursors.get(coordinator);
        long knownThrough = ledger.getKnownThrough(coordinator);
        long decidedThrough = ledger.getDecidedThrough(coordinator);
        if (cursor.source != null && (cursor.isAnswered || isTimedOut(cursor, cursor.source))) {
            boolean hasAdvanced =
                    knownThrough > cursor.pulledKnownThrough || decidedThrough > cursor.pulledDecidedThrough;
            if (!cursor.isAnswered || !hasAdvanced) {
                cursor.source.failedAt = now;
            }
            cursor.source = null;
        }
        ToLongFunction<Peer> getKnown = peer ->
                peer.heartbeat == null ? 0 : peer.heartbeat.knownThrough().get(coordinator);
        ToLongFunction<Peer> getDecided = peer ->
                peer.heartbeat == null ? 0 : peer.heartbeat.decidedThrough().get(coordinator);
        long reportedKnown = findHighest(getKnown);
        boolean lacksProposals = cursor.known.isOverdue(knownThrough, reportedKnown, now);
        boolean lacksDecisions = cursor.decided.isOverdue(decidedThrough, findHighest(getDecided), now);
        if (cursor.source != null || !(lacksProposals || lacksDecisions)) {
            return;
        }
        int aheadMask = detector.getPeerMask(peer -> peer.isInContact(now)
                && (lacksDecisions
                        ? getDecided.applyAsLong(peer) > decidedThrough
                        : getKnown.applyAsLong(peer) > knownThrough));
        int retainingMask = aheadMask & detector.getPeerMask(peer -> peer.truncatedThrough <= decidedThrough);
        Peer source = chooseSource(retainingMask);
        Peer snapshotSource = chooseSource(aheadMask & ~retainingMask);
        // The only peers that still retain the instances may be unable to deliver them.
        if (snapshotSource != null
                && !snapshotFetcher.isActive()
                && (source == null || source.getRecentFailureTime(now) > snapshotSource.getRecentFailureTime(now))) {
            snapshotFetcher.startTransfer(snapshotSource.index);
        }
        if (source == null) {
            return;
        }
        // A peer that is the only route to the coordinator is asked for all it has. Otherwise newer data is in flight.
        boolean isRelayed = (detector.getSuspectedMask() >> coordinator & 1) != 0;
        var bounds = new Interval(decidedThrough, isRelayed ? reportedKnown + Timeouts.CONTACT : reportedKnown);
        CoordinatorLog log = ledger.getLog(coordinator);
        List<Interval> undecided = limitIntervals(log.decided.listGaps(bounds));
        List<Interval> unknown = limitIntervals(log.known.listGaps(bounds.intersect(0, Ledger.getEnd(undecided))));
        outbox.send(source.index, new Pull(coordinator, unknown, undecided));
        cursor.source = source;
        cursor.isAnswered = false;
        cursor.pulledKnownThrough = knownThrough;
        cursor.pulledDecidedThrough = decidedThrough;
        cursor.isLarge = reportedKnown - knownThrough > Timeouts.STUCK_LAG;
        cursor.pulledAt = now;
        cursor.progressAt = now;
    }

    /** Uses the current round trips, since those at the time of the pull may reflect a fault that has ended. */
    private boolean isTimedOut(Cursor cursor, Peer source) {
        long timeout = Math.min(source.getRetransmissionTimeout(), detector.getRetransmissionTimeout());
        boolean mayBeSending = cursor.isLarge && source.failedAt <= cursor.pulledAt;
        return clock.getMonotonicMicros() - cursor.progressAt >= timeout * (mayBeSending ? 3 : 1);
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
                .filter(cursor -> cursor.isLarge && peer.equals(cursor.source))
                .count();
    }

    private static List<Interval> limitIntervals(List<Interval> intervals) {
        return intervals.subList(0, Math.min(intervals.size(), MessageSizes.MAX_INTERVAL_COUNT));
    }
}
