package io.seatlog.core.protocol;

import com.google.common.collect.Lists;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.Validate;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Waiting;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.RecoveryEvidence.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One ballot over the undecided timestamps of one coordinator. It takes the same few round trips for any number of
 * instances, and proposes at most one value per timestamp.
 */
final class RecoveryBallot {
    private final Recover request;
    private final int coordinator;
    private final Thresholds thresholds;
    private final Ledger ledger;
    private final Outbox outbox;
    private final Counters counters;
    private final RecoveryEvidence evidence = new RecoveryEvidence();

    /** The instances for which no value has been proposed yet, by timestamp. */
    private final Map<Long, Validation> validations = new TreeMap<>();

    private final List<Accept> sentAccepts = new ArrayList<>();
    private final IntervalSet sentNops = new IntervalSet();
    private final List<Interval> unsentNops = new ArrayList<>();
    private int quorumMask;
    private long through;

    RecoveryBallot(Recover request, Thresholds thresholds, Ledger ledger, Outbox outbox, Counters counters) {
        this.request = request;
        this.coordinator = request.coordinator();
        this.thresholds = thresholds;
        this.ledger = ledger;
        this.outbox = outbox;
        this.counters = counters;
        through = Ledger.getEnd(request.intervals());
    }

    long getBallot() {
        return request.ballot();
    }

    /** Whether a quorum has answered the Recover. */
    boolean hasQuorum() {
        return quorumMask != 0;
    }

    boolean isFinished() {
        return ledger.getDecidedThrough(coordinator) >= through;
    }

    /** Returns the replicas without which a validation cannot end. */
    int getRequiredMask() {
        return validations.values().stream()
                .mapToInt(Validation::getMissingMask)
                .reduce(0, (a, b) -> a | b);
    }

    /** The caller has already applied the decisions in {@code reply} to the ledger. */
    void onRecoverOk(int sender, RecoverOk reply) {
        if ((evidence.getReplierMask() >> sender & 1) != 0
                || reply.through() <= request.intervals().getFirst().after()) {
            return;
        }
        evidence.addReply(sender, reply);
        if (quorumMask != 0) {
            applyLateReply(sender);
        } else if (thresholds.isQuorum(evidence.getReplierMask())) {
            quorumMask = evidence.getReplierMask();
            through = Math.min(through, evidence.getThrough());
            applyQuorumReplies();
        }
        sendNops();
    }

    void onValidateOk(int sender, ValidateOk reply) {
        Validation validation = validations.get(reply.id().timestamp());
        if (validation == null || !validation.addReply(sender, reply)) {
            return;
        }
        RecoveryBranch outcome = validation.evaluateReplies(thresholds);
        if (outcome == RecoveryBranch.WAITING) {
            counters.countBranch(outcome);
            outbox.sendToAll(new Waiting(reply.id(), validation.matchCount));
        } else {
            concludeValidation(validation, outcome);
        }
    }

    /** Proposes a value for each waiting instance whose suspects allow it, and sends the Nops chosen so far. */
    void resolveWaiting(Set<InstanceId> wellWitnessed) {
        for (Validation validation : List.copyOf(validations.values())) {
            if (ledger.isDecided(validation.proposal.id())) {
                validations.remove(validation.proposal.id().timestamp());
            } else if (validation.getMissingMask() == 0) {
                RecoveryBranch outcome = validation.evaluateSuspects(ledger, wellWitnessed);
                if (outcome != null) {
                    concludeValidation(validation, outcome);
                }
            }
        }
        sendNops();
    }

    /** Sends every request that is still unanswered. */
    void sendRequests() {
        if (quorumMask == 0 || !validations.isEmpty()) {
            outbox.sendToEach(~evidence.getReplierMask(), request);
        }
        Set<InstanceId> suspects = new TreeSet<>();
        for (Validation validation : validations.values()) {
            outbox.sendToEach(validation.getMissingMask(), new Validate(validation.proposal, getBallot()));
            if (validation.getMissingMask() == 0) {
                outbox.sendToPeers(new Waiting(validation.proposal.id(), validation.matchCount));
                suspects.addAll(validation.getSuspects());
            }
        }
        pullSuspects(suspects);
        sentAccepts.removeIf(accept -> ledger.isDecided(accept.id()));
        sentAccepts.forEach(outbox::sendToAll);
        for (Interval interval : sentNops.listIntervals()) {
            unsentNops.addAll(ledger.getLog(coordinator).decided.listGaps(interval));
        }
        sendNops();
    }

    private void applyQuorumReplies() {
        var unmentioned = new IntervalSet();
        for (Interval interval : request.intervals()) {
            ledger.getLog(coordinator)
                    .decided
                    .listGaps(interval.intersect(0, through))
                    .forEach(unmentioned::add);
        }
        for (Candidate candidate : evidence.getCandidates()) {
            InstanceId id = candidate.proposal.id();
            if (!unmentioned.contains(id.timestamp())) {
                counters.countBranch(RecoveryBranch.COMMITTED);
                continue;
            }
            unmentioned.remove(Interval.createSingleton(id.timestamp()));
            if (evidence.isNopAccepted(candidate)) {
                proposeNop(id, RecoveryBranch.ACCEPTED_NOP);
            } else if (candidate.acceptedDeps != null) {
                proposeDeps(candidate.proposal, candidate.acceptedDeps, RecoveryBranch.ACCEPTED_DEPS);
            } else if (candidate.matchCount == Integer.bitCount(quorumMask)) {
                // All n may have matched, and then anyone may have committed.
                proposeDeps(candidate.proposal, candidate.proposal.initialDeps(), RecoveryBranch.NO_SUSPECTS);
            } else if ((quorumMask >> coordinator & 1) != 0) {
                proposeNop(id, RecoveryBranch.COORDINATOR_IN_QUORUM);
            } else if (candidate.matchCount < thresholds.getMinimumWitnessCount()) {
                proposeNop(id, RecoveryBranch.TOO_FEW_MATCHES);
            } else {
                validations.put(id.timestamp(), new Validation(candidate.proposal, candidate.matchCount, quorumMask));
                outbox.sendToEach(quorumMask, new Validate(candidate.proposal, getBallot()));
            }
        }
        for (Interval interval : unmentioned.listIntervals()) {
            counters.countBranch(RecoveryBranch.UNMENTIONED);
            unsentNops.add(interval);
        }
    }

    /** The quorum together with the late replier is a quorum too, so the first rules apply to it. */
    private void applyLateReply(int sender) {
        for (Candidate candidate : evidence.getCandidates()) {
            InstanceId id = candidate.proposal.id();
            if (!validations.containsKey(id.timestamp()) || ledger.isDecided(id)) {
                continue;
            }
            if (evidence.isNopAccepted(candidate)) {
                proposeNop(id, RecoveryBranch.LATE_ACCEPTED);
            } else if (candidate.acceptedDeps != null) {
                proposeDeps(candidate.proposal, candidate.acceptedDeps, RecoveryBranch.LATE_ACCEPTED);
            } else if (sender == coordinator) {
                proposeNop(id, RecoveryBranch.LATE_COORDINATOR);
            }
        }
    }

    private void concludeValidation(Validation validation, RecoveryBranch outcome) {
        if (Validation.isValid(outcome)) {
            proposeDeps(validation.proposal, validation.proposal.initialDeps(), outcome);
        } else {
            proposeNop(validation.proposal.id(), outcome);
        }
    }

    private void proposeDeps(Proposal proposal, TimestampVector deps, RecoveryBranch branch) {
        counters.countBranch(branch);
        validations.remove(proposal.id().timestamp());
        var accept = new Accept(proposal.id(), getBallot(), deps, proposal);
        sentAccepts.add(accept);
        outbox.sendToAll(accept);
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
                IntervalSet known = ledger.getLog(index).known;
                List<Interval> unknown = undecided.stream()
                        .filter(interval -> !known.encloses(interval))
                        .toList();
                outbox.sendToPeers(new Pull(index, unknown, undecided));
            }
        }
    }
}
