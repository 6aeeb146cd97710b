package io.seatlog.core.protocol.epoch;

import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import java.util.List;

/** Proposes the promotion of the learners once all have caught up. Every voter does so in turn, so no operator is needed. */
public final class LearnerPromoter {
    /** Exceeds the time from a query until all voters know the seal. */
    private static final long TURN_MICROS = 2_000_000;

    private final CoreConfig config;
    private final ChangeProposer changes;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private long nextAttemptAt;
    private String refusal = "";

    public LearnerPromoter(CoreConfig config, ChangeProposer changes, FailureDetector detector, ClusterClock clock) {
        this.config = config;
        this.changes = changes;
        this.detector = detector;
        this.clock = clock;
    }

    void runChecks() {
        if (detector.getLearners().isEmpty() || config.isLearner()) {
            return;
        }
        long now = clock.getMonotonicMicros();
        if (!detector.getLearners().stream().allMatch(learner -> hasCaughtUp(learner, now))) {
            nextAttemptAt =
                    now + TURN_MICROS * Integer.bitCount(detector.getContactMask() & ((1 << config.self()) - 1));
            refusal = "";
        } else if (now >= nextAttemptAt && changes.canStartChange()) {
            nextAttemptAt = now + TURN_MICROS * config.getReplicaCount();
            Epoch successor = config.getEpoch().createSuccessor().promoteLearners();
            changes.requestPromotion(
                    successor, result -> refusal = result instanceof ChangeResult.Refused(String reason) ? reason : "");
        }
    }

    public List<String> listNotices() {
        return refusal.isEmpty() ? List.of() : List.of("The newcomers cannot vote yet: " + refusal + ".");
    }

    private static boolean hasCaughtUp(Peer learner, long now) {
        return learner.heartbeat != null && learner.heartbeat.isWarm() && learner.isInContact(now);
    }
}
