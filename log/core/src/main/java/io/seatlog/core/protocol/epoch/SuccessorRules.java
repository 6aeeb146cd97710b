package io.seatlog.core.protocol.epoch;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.model.Thresholds;
import java.util.Map;
import java.util.Optional;

/** What may change from one epoch to the next. */
final class SuccessorRules {
    private SuccessorRules() {}

    /** Returns why {@code successor} cannot follow {@code epoch}, whatever the state of the members. */
    static Optional<String> findViolation(Epoch epoch, Epoch successor) {
        if (successor.number() != epoch.number() + 1) {
            return Optional.of("the change is based on epoch %d, but this replica is in epoch %d"
                    .formatted(successor.number() - 1, epoch.number()));
        }
        if (successor.clusterVersion() < epoch.clusterVersion()) {
            return Optional.of("the cluster version is %d, and cannot go back to %d"
                    .formatted(epoch.clusterVersion(), successor.clusterVersion()));
        }
        for (Map.Entry<String, Long> limit : epoch.capacity().entrySet()) {
            long value = successor.capacity().getOrDefault(limit.getKey(), 0L);
            if (value < limit.getValue()) {
                return Optional.of(
                        "%s is %d, and cannot shrink to %d".formatted(limit.getKey(), limit.getValue(), value));
            }
        }
        return findMemberViolation(epoch, successor);
    }

    /** Returns the indexes that the members of {@code successor} have in {@code epoch}, as members or learners. */
    static int findContinuingMask(Epoch epoch, Epoch successor) {
        return successor.members().stream()
                .mapToInt(member -> 1 << epoch.findReplicaIndex(member.id()))
                .sum();
    }

    private static Optional<String> findMemberViolation(Epoch epoch, Epoch successor) {
        try {
            Thresholds.createForEpoch(successor);
            Thresholds.createForEpoch(successor.promoteLearners());
        } catch (IllegalArgumentException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
        if (successor.nextMemberId() < epoch.nextMemberId()) {
            return Optional.of("the next member ID is %d, and cannot go back to %d"
                    .formatted(epoch.nextMemberId(), successor.nextMemberId()));
        }
        for (Member replica : successor.listReplicas()) {
            if (!epoch.hasReplica(replica.id()) && replica.id() < epoch.nextMemberId()) {
                return Optional.of("%s has the ID %d of a removed member, expected at least %d"
                        .formatted(replica.name(), replica.id(), epoch.nextMemberId()));
            }
            if (successor.hasMember(replica.id()) && !epoch.hasReplica(replica.id())) {
                return Optional.of("%s must be a learner before it votes".formatted(replica.name()));
            }
            if (!successor.hasMember(replica.id()) && epoch.hasMember(replica.id())) {
                return Optional.of("%s votes, and cannot become a learner".formatted(replica.name()));
            }
        }
        int maxPromotedFailures =
                Math.max(epoch.maxFailures(), epoch.promotion().maxFailures());
        if (successor.maxFailures() > maxPromotedFailures
                && epoch.getLearners().stream().anyMatch(learner -> successor.hasMember(learner.id()))) {
            return Optional.of("f is %d, expected at most %d, for which the learners were added"
                    .formatted(successor.maxFailures(), maxPromotedFailures));
        }
        if (successor.promoteLearners().members().stream().noneMatch(member -> epoch.hasMember(member.id()))) {
            return Optional.of(
                    "one member must stay, from which newcomers and clients hear of the change; make it in two steps");
        }

        return Optional.empty();
    }
}
