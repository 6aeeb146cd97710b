package io.seatlog.core.protocol.recovery;

import com.google.common.collect.Lists;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Waiting;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.recovery.RecoveryEvidence.Candidate;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One ballot over the undecided timestamps of one coordinator. It takes the same few round trips for any number of
 * instances, and proposes at most one value per timestamp.
 *
 * <p>The quorum of a unanimous ballot is all replicas, of which up to f may have forgotten votes and accepted values.
 */
final class RecoveryBallot {
    private record Chosen(Candidate candidate, TimestampVector deps) {}

    /** A storm is sent in several turns, so that heartbeats continue and the acceptors work in parallel. */
    private static final int MAX_ACCEPTS_PER_TURN = 2_000;

    /** Every peer answers the pull of the suspects. */
    private static final int SUSPECT_PULL_BYTES = 64 << 10;

    private final Recover request;
    private final int coordinator;
    private final Thresholds thresholds;
    private final InstanceStore store;
    private final BallotSender requestSender;
    private final Outbox outbox;
    private final Counters counters;
    private final RecoveryEvidence evidence = new RecoveryEvidence();

    /** The instances for which no value has been proposed yet, by timestamp. */
    private final Map<Long, Validation> validations = new TreeMap<>();

    private final Queue<Chosen> unsentAccepts = new ArrayDeque<>();
    private final List<Chosen> sentAccepts = new ArrayList<>();
    private final IntervalSet sentNops = new IntervalSet();
    private final List<Interval> unsentNops = new ArrayList<>();
    private int quorumMask;
    private long through;

    RecoveryBallot(
            Recover request,
            Thresholds thresholds,
            InstanceStore store,
            BallotSender requestSender,
            Outbox outbox,
            Counters counters) {
        this.request = request;
        this.coordinator = request.coordinator();
        this.thresholds = thresholds;
        this.store = store;
        this.requestSender = requestSender;
        this.outbox = outbox;
        this.counters = counters;
        through = InstanceStore.getEnd(request.intervals());
    }

    long getBallot() {
        return request.ballot();
    }

    /** Returns null unless the ballot is unanimous. */
    @Nullable
    TimestampVector getIncarnations() {
        return request.incarnations();
    }

    /** Whether a quorum has answered the Recover. */
    boolean hasQuorum() {
        return quorumMask != 0;
    }

    boolean isFinished() {
        return store.getDecidedThrough(coordinator) >= through;
    }

    /** Returns the replicas without which a validation cannot end. */
    int getRequiredMask() {
        return validations.values().stream()
                .mapToInt(Validation::getMissingMask)
                .reduce(0, (a, b) -> a | b);
    }

    /** The caller has already applied the decisions in {@code reply} to the instance store. */
    void onRecoverOk(int sender, RecoverOk reply) {
        if ((evidence.getReplierMask() >> sender & 1) != 0
                || !Objects.equals(reply.incarnations(), getIncarnations())
                || reply.through() <= request.intervals().getFirst().after()
                || !reply.instances().stream().allMatch(this::isKnown)) {
            return;
        }
        evidence.addReply(sender, reply, store);
        if (quorumMask != 0) {
            applyLateReply(sender);
        } else if (hasEnoughReplies()) {
            quorumMask = evidence.getReplierMask();
            through = Math.min(through, evidence.getThrough());
            applyQuorumReplies();
        }
        sendAccepts();
        sendNops();
    }

    void onValidateOk(int sender, ValidateOk reply) {
        Validation validation = validations.get(reply.id().timestamp());
        if (validation == null || !validation.addReply(sender, reply)) {
            return;
        }
        RecoveryBranch outcome = validation.evaluateReplies(thresholds, evidence.getForgottenVotes(thresholds));
        if (outcome == RecoveryBranch.WAITING) {
            counters.countBranch(outcome);
            outbox.sendToAll(new Waiting(reply.id(), validation.getMatchCount()));
        } else {
            concludeValidation(validation, outcome);
            // Behind a storm, the Accept waits for its turn.
            if (unsentAccepts.size() == 1) {
                sendAccepts();
            }
        }
    }

    boolean hasUnsentAccepts() {
        return !unsentAccepts.isEmpty();
    }

    /** Sends some of the dependencies that have been chosen. */
    void sendAccepts() {
        for (int count = 0; count < MAX_ACCEPTS_PER_TURN && hasUnsentAccepts(); count++) {
            sendAccept(unsentAccepts.remove());
        }
    }

    /** Returns how many instances the replies have mentioned. */
    int getInstanceCount() {
        return evidence.getCandidateCount();
    }

    /** Proposes a value for each waiting instance whose suspects allow it, and sends the Nops chosen so far. */
    void resolveWaiting(Set<InstanceId> wellWitnessed) {
        for (Validation validation : List.copyOf(validations.values())) {
            if (store.isDecided(validation.proposal.id())) {
                validations.remove(validation.proposal.id().timestamp());
            } else if (validation.getMissingMask() == 0) {
                RecoveryBranch outcome = validation.evaluateSuspects(store, wellWitnessed);
                if (outcome != null) {
                    concludeValidation(validation, outcome);
                }
            }
        }
        sendNops();
    }

    /** Sends the requests that are still unanswered to the replicas of {@code replicaMask}, as far as their links allow. */
    void sendRequests(int replicaMask) {
        requestSender.startRound();
        if (quorumMask == 0 || !validations.isEmpty()) {
            outbox.sendToEach(replicaMask & ~evidence.getReplierMask(), createRequest());
        }
        Set<InstanceId> suspects = new TreeSet<>();
        for (Validation validation : validations.values()) {
            requestSender.sendValidate(
                    replicaMask & validation.getMissingMask(), getCandidate(validation), getBallot());
            if (validation.getMissingMask() == 0) {
                outbox.sendToPeers(new Waiting(validation.proposal.id(), validation.getMatchCount()));
                suspects.addAll(validation.getSuspects());
            }
        }
        pullSuspects(suspects);
        sentAccepts.removeIf(chosen -> store.isDecided(chosen.candidate.proposal.id()));
        sentAccepts.forEach(
                chosen -> requestSender.resendAccept(replicaMask, chosen.candidate, getBallot(), chosen.deps));
        for (Interval interval : sentNops.listIntervals()) {
            unsentNops.addAll(store.getLog(coordinator).decided.listGaps(interval));
        }
        sendNops();
    }

    /** Proposals that have arrived since an earlier request, even of an earlier ballot, are not requested again. */
    private Recover createRequest() {
        List<Interval> intervals = request.intervals();
        var bounds = new Interval(intervals.getFirst().after(), InstanceStore.getEnd(intervals));
        List<Interval> unknown = store.getLog(coordinator).known.listGaps(bounds);
        return new Recover(
                coordinator,
                getBallot(),
                intervals,
                unknown.size() > MessageSizes.MAX_INTERVAL_COUNT ? List.of(bounds) : unknown,
                getIncarnations());
    }

    /**
     * A reply to an earlier incarnation, which used the same ballot, may omit a proposal that this one lacks. The instance
     * would pass for an unused timestamp.
     */
    private boolean isKnown(InstanceReport report) {
        return store.getLog(coordinator).known.contains(report.id().timestamp());
    }

    private boolean hasEnoughReplies() {
        return getIncarnations() == null
                ? thresholds.isQuorum(evidence.getReplierMask())
                : evidence.getReplierMask() == thresholds.getAllMask()
                        && Integer.bitCount(
                                        evidence.getForgottenVotes(thresholds).lostMask())
                                <= thresholds.maxFailures();
    }

    private void applyQuorumReplies() {
        CoordinatorLog log = store.getLog(coordinator);
        for (Interval requested : request.intervals()) {
            Interval interval = requested.intersect(0, through);
            log.instances.listEntries(interval.after(), interval.through()).forEach(this::chooseValue);
            // The instance store holds every proposal that a reply mentions.
            for (Interval unknown : log.known.listGaps(interval)) {
                counters.countBranch(RecoveryBranch.UNMENTIONED);
                unsentNops.add(unknown);
            }
        }
    }

    private void chooseValue(Instance instance) {
        InstanceId id = instance.id;
        Candidate candidate = evidence.getCandidate(id);
        ForgottenVotes forgottenVotes = evidence.getForgottenVotes(thresholds);
        if (instance.isDecided()) {
            counters.countBranch(RecoveryBranch.COMMITTED);
        } else if (candidate == null) {
            proposeNop(id, RecoveryBranch.UNMENTIONED);
        } else if (evidence.isNopAccepted(candidate)) {
            proposeNop(id, RecoveryBranch.ACCEPTED_NOP);
        } else if (candidate.acceptedDeps != null) {
            proposeDeps(candidate, candidate.acceptedDeps, RecoveryBranch.ACCEPTED_DEPS);
        } else if ((quorumMask >> coordinator & 1) != 0 && !forgottenVotes.canHaveForgotten(coordinator)) {
            proposeNop(id, RecoveryBranch.COORDINATOR_IN_QUORUM);
        } else if (Integer.bitCount(candidate.matchMask) < thresholds.getMinimumWitnessCount()) {
            proposeNop(id, RecoveryBranch.TOO_FEW_MATCHES);
        } else if (hasMatchingQuorum(candidate)) {
            proposeDeps(candidate, candidate.proposal.initialDeps(), RecoveryBranch.MATCHING_QUORUM);
        } else {
            validations.put(id.timestamp(), new Validation(candidate.proposal, candidate.matchMask, quorumMask));
            requestSender.sendValidate(quorumMask, candidate, getBallot());
        }
    }

    /** The quorum together with the late replier is a quorum too, so the first rules apply to it. */
    private void applyLateReply(int sender) {
        for (Validation validation : List.copyOf(validations.values())) {
            InstanceId id = validation.proposal.id();
            if (id.timestamp() > evidence.getThrough() || store.isDecided(id)) {
                continue;
            }
            Candidate candidate = getCandidate(validation);
            if (evidence.isNopAccepted(candidate)) {
                proposeNop(id, RecoveryBranch.LATE_ACCEPTED);
            } else if (candidate.acceptedDeps != null) {
                proposeDeps(candidate, candidate.acceptedDeps, RecoveryBranch.LATE_ACCEPTED);
            } else if (sender == coordinator) {
                proposeNop(id, RecoveryBranch.LATE_COORDINATOR);
            } else if (hasMatchingQuorum(candidate)) {
                proposeDeps(candidate, candidate.proposal.initialDeps(), RecoveryBranch.MATCHING_QUORUM);
            }
        }
    }

    /**
     * Whether the initial dependencies are the union of a quorum's votes, as a value of the slow path is, and so need no
     * validation. The coordinator always has a matching vote.
     */
    private boolean hasMatchingQuorum(Candidate candidate) {
        return Integer.bitCount(candidate.matchMask) + 1 >= thresholds.getQuorumSize();
    }

    private Candidate getCandidate(Validation validation) {
        return Objects.requireNonNull(evidence.getCandidate(validation.proposal.id()));
    }

    private void concludeValidation(Validation validation, RecoveryBranch outcome) {
        if (Validation.isValid(outcome)) {
            proposeDeps(getCandidate(validation), validation.proposal.initialDeps(), outcome);
        } else {
            proposeNop(validation.proposal.id(), outcome);
        }
    }

    private void proposeDeps(Candidate candidate, TimestampVector deps, RecoveryBranch branch) {
        counters.countBranch(branch);
        InstanceId id = candidate.proposal.id();
        validations.remove(id.timestamp());
        unsentAccepts.add(new Chosen(candidate, deps));
    }

    private void sendAccept(Chosen chosen) {
        sentAccepts.add(chosen);
        requestSender.sendAccept(chosen.candidate, getBallot(), chosen.deps);
    }

    private void proposeNop(InstanceId id, RecoveryBranch branch) {
        counters.countBranch(branch);
        validations.remove(id.timestamp());
        unsentNops.add(Interval.createSingleton(id.timestamp()));
    }

    private void sendNops() {
        unsentNops.forEach(sentNops::add);
        for (List<Interval> intervals : Lists.partition(unsentNops, MessageSizes.MAX_INTERVAL_COUNT)) {
            outbox.sendToAll(new AcceptNop(coordinator, getBallot(), List.copyOf(intervals)));
        }
        unsentNops.clear();
    }

    /** Ordinary catch-up follows decided prefixes, and a suspect may be decided beyond a prefix that waits for us. */
    private void pullSuspects(Set<InstanceId> suspects) {
        for (int suspectCoordinator = 0; suspectCoordinator < thresholds.replicaCount(); suspectCoordinator++) {
            int index = suspectCoordinator;
            List<Interval> undecided = suspects.stream()
                    .filter(suspect -> suspect.coordinator() == index)
                    .limit(MessageSizes.MAX_INTERVAL_COUNT)
                    .map(suspect -> Interval.createSingleton(suspect.timestamp()))
                    .toList();
            if (!undecided.isEmpty()) {
                IntervalSet known = store.getLog(index).known;
                List<Interval> unknown = undecided.stream()
                        .filter(interval -> !known.encloses(interval))
                        .toList();
                outbox.sendToPeers(new Pull(index, 0, SUSPECT_PULL_BYTES, unknown, undecided));
            }
        }
    }
}
