package io.seatlog.core.protocol.commit;

import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.Truncated;
import io.seatlog.core.message.Message.Validate;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.RepairWindow;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.Ballots;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Votes, promises, validates and accepts. A replica that knows the decision answers with it instead. */
public final class Acceptor {
    private record UnanimousBallot(long ballot, TimestampVector incarnations) {}

    private final InstanceStore store;
    private final ConflictFinder conflictFinder;
    private final Rejoin rejoin;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;

    /** Per coordinator, the last unanimous ballot that this process has promised. */
    private final Map<Integer, UnanimousBallot> unanimousBallots = new HashMap<>();

    public Acceptor(InstanceStore store, Rejoin rejoin, FailureDetector detector, ClusterClock clock, Outbox outbox) {
        this.store = store;
        this.conflictFinder = new ConflictFinder(store);
        this.rejoin = rejoin;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
    }

    public void onPreAccept(int sender, Proposal proposal) {
        Instance instance = store.storeProposal(proposal);
        if (!admitRequest(sender, proposal.id(), Ballots.COORDINATOR) || instance == null) {
            return;
        }
        TimestampVector vote = instance.vote;
        if (vote == null) {
            if (instance.acceptedDeps != null) {
                return;
            }
            vote = conflictFinder.computeVote(instance);
            store.write(new Vote(instance.id, vote));
        }
        outbox.send(sender, new Vote(instance.id, vote));
    }

    public void onAccept(int sender, Accept accept) {
        Proposal proposal = accept.proposal();
        Instance instance = proposal == null ? store.getInstance(accept.id()) : store.storeProposal(proposal);
        // Without the batch nothing is accepted, so that a quorum holds the batch of every committed instance.
        if (!admitRequest(sender, accept.id(), accept.ballot()) || instance == null) {
            return;
        }
        var ok = new AcceptOk(instance.id, accept.ballot(), accept.deps());
        if (instance.acceptedDeps == null || instance.acceptedBallot != accept.ballot()) {
            store.write(ok);
        }
        outbox.sendToAll(ok);
    }

    public void onAcceptNop(int sender, AcceptNop accept) {
        int coordinator = accept.coordinator();
        if (!replyIfTruncated(sender, accept.intervals())
                && promiseBallot(sender, coordinator, accept.ballot(), InstanceStore.getEnd(accept.intervals()))) {
            // Up to the rejoin point, this replica may have forgotten a promise of a higher ballot.
            long after = rejoin.isVoting() ? rejoin.getRejoinThrough() : 0;
            List<Interval> intervals = accept.intervals().stream()
                    .map(interval -> interval.intersect(after, Long.MAX_VALUE))
                    .filter(interval -> !interval.isEmpty())
                    .toList();
            acceptNops(new AcceptNopOk(coordinator, accept.ballot(), intervals));
        }
    }

    /** Accepts Nop in {@link Ballots#NOP_ONLY}, for an interval from which a quorum abstains. */
    public void acceptAbstainedNops(int coordinator, Interval interval) {
        long after = Math.max(store.getLog(coordinator).promisedThrough, rejoin.getRejoinThrough());
        Interval accepted = interval.intersect(after, rejoin.getLimit());
        if (!accepted.isEmpty() && rejoin.canVote(accepted.through())) {
            store.raisePromise(coordinator, Ballots.NOP_ONLY, accepted.through());
            acceptNops(new AcceptNopOk(coordinator, Ballots.NOP_ONLY, List.of(accepted)));
        }
    }

    /** Promises to take no part in ballot 0 of the coordinator's timestamps up to {@code through}. Returns false if it cannot vote. */
    public boolean abstain(int coordinator, long through) {
        if (!rejoin.canVote(through)) {
            return false;
        }
        store.raisePromise(coordinator, Ballots.NOP_ONLY, through);
        long after = Math.max(
                store.getLog(coordinator).lastVotedTimestamp,
                Math.max(store.getTruncatedThrough(), rejoin.getRejoinThrough()));
        outbox.sendToAll(new Abstain(coordinator, new Interval(Math.min(after, through), through)));
        return true;
    }

    public void onRecover(int sender, Recover recover) {
        long through = InstanceStore.getEnd(recover.intervals());
        // An answer that decides the whole range needs no promise, which would preempt a ballot on later timestamps.
        boolean isDecided = through <= store.getDecidedThrough(recover.coordinator());
        if (replyIfTruncated(sender, recover.intervals())
                || !(isDecided || promiseRecovery(sender, recover, through))) {
            return;
        }
        RepairWindow window = detector.findRepairWindow(sender);
        var answer = new RecoverAnswer(
                recover,
                store.getLog(recover.coordinator()),
                window == null ? Long.MAX_VALUE : window.getAnswerLimit());
        outbox.send(sender, answer.createReply(rejoin.getDiskState()));
        if (window != null) {
            window.addBytes(answer.getCost(), clock.getMonotonicMicros());
        }
    }

    /** The caller has stored the proposal, if the request has one. */
    public void onValidate(int sender, Validate validate) {
        InstanceId id = validate.id();
        Instance instance = store.getInstance(id);
        if (!admitRequest(sender, id, validate.ballot()) || instance == null) {
            return;
        }
        List<InstanceId> suspects = new ArrayList<>();
        // A log loses only a suffix, and a vote after one on a conflicting instance does not match.
        boolean hasVoted = instance.vote != null;
        for (Instance conflict : conflictFinder.listConflicts(instance)) {
            hasVoted |= conflict.vote != null;
            if (!conflict.isDecided()) {
                suspects.add(conflict.id);
            } else if (conflict.committedDeps != null && !conflict.committedDeps.covers(id)) {
                outbox.send(sender, new ValidateOk(id, validate.ballot(), true, List.of(), hasVoted));
                return;
            }
        }
        outbox.send(sender, new ValidateOk(id, validate.ballot(), false, suspects, hasVoted));
    }

    /** Whether this replica has neither promised a higher ballot for the instance nor learned its decision. */
    boolean isOpenAtBallotZero(InstanceId id) {
        return id.timestamp() > store.getLog(id.coordinator()).getClosedThrough()
                && !store.isDecided(id)
                && rejoin.canVote(id.timestamp());
    }

    /** Returns whether to take part in {@code ballot}. Otherwise answers with the decision or a rejection. */
    private boolean admitRequest(int sender, InstanceId id, long ballot) {
        if (replyIfTruncated(sender, id.timestamp() - 1)) {
            return false;
        }
        if (store.isDecided(id)) {
            Instance instance = store.getInstance(id);
            TimestampVector deps = instance == null ? null : instance.committedDeps;
            List<Interval> singleton = List.of(Interval.createSingleton(id.timestamp()));
            outbox.send(sender, deps == null ? new CommitNop(id.coordinator(), singleton) : new Commit(id, deps));
            return false;
        }
        if (ballot != Ballots.COORDINATOR) {
            return promiseBallot(sender, id.coordinator(), ballot, id.timestamp());
        }
        CoordinatorLog log = store.getLog(id.coordinator());
        if (id.timestamp() <= log.getClosedThrough()) {
            outbox.send(sender, new Promise(id.coordinator(), Ballots.NOP_ONLY, log.getClosedThrough()));
        }
        return isOpenAtBallotZero(id);
    }

    private boolean promiseRecovery(int sender, Recover recover, long through) {
        int coordinator = recover.coordinator();
        if (recover.incarnations() != null) {
            if (!rejoin.hasIncarnations(recover.incarnations())) {
                return false;
            }
            var ballot = new UnanimousBallot(recover.ballot(), recover.incarnations());
            CoordinatorLog log = store.getLog(coordinator);
            // An equal ballot is rejected too, since its owner may have forgotten that it has used it.
            if (ballot.ballot <= log.promisedBallot && !ballot.equals(unanimousBallots.get(coordinator))) {
                outbox.send(sender, new Promise(coordinator, log.promisedBallot, log.promisedThrough));
                return false;
            }
            unanimousBallots.put(coordinator, ballot);
        }
        return promiseBallot(sender, coordinator, recover.ballot(), through);
    }

    /** A ballot that started after the rejoin began, and that all have promised, is above every forgotten promise. */
    private boolean canJoinUnanimousBallot(int coordinator, long ballot, long through) {
        UnanimousBallot promised = unanimousBallots.get(coordinator);
        return promised != null
                && promised.ballot == ballot
                && rejoin.hasIncarnations(promised.incarnations)
                && through <= rejoin.getLimit();
    }

    private boolean promiseBallot(int sender, int coordinator, long ballot, long through) {
        CoordinatorLog log = store.getLog(coordinator);
        if (ballot < log.promisedBallot) {
            outbox.send(sender, new Promise(coordinator, log.promisedBallot, log.promisedThrough));
            return false;
        }
        if (!rejoin.canVote(through) && !canJoinUnanimousBallot(coordinator, ballot, through)) {
            return false;
        }
        store.raisePromise(coordinator, ballot, through);
        return true;
    }

    private boolean replyIfTruncated(int sender, List<Interval> intervals) {
        return replyIfTruncated(
                sender, intervals.stream().mapToLong(Interval::after).min().orElse(Long.MAX_VALUE));
    }

    /** @param after the request concerns timestamps above this one */
    private boolean replyIfTruncated(int sender, long after) {
        long truncatedThrough = store.getTruncatedThrough();
        boolean isTruncated = after < truncatedThrough;
        if (isTruncated) {
            outbox.send(sender, new Truncated(truncatedThrough));
        }
        return isTruncated;
    }

    private void acceptNops(AcceptNopOk ok) {
        store.write(ok);
        outbox.sendToAll(ok);
    }
}
