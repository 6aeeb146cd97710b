package io.seatlog.core.protocol.epoch;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.model.Thresholds;
import java.util.List;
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

    /** Returns the members of {@code successor} that are also in {@code epoch}. */
    static List<Member> listContinuingMembers(Epoch epoch, Epoch successor) {
        return successor.members().stream()
                .filter(member -> epoch.hasMember(member.id()))
                .toList();
    }

    private static Optional<String> findMemberViolation(Epoch epoch, Epoch successor) {
        try {
            Thresholds.createForEpoch(successor);
        } catch (IllegalArgumentException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
        if (successor.nextMemberId() < epoch.nextMemberId()) {
            return Optional.of("the next member ID is %d, and cannot go back to %d"
                    .formatted(epoch.nextMemberId(), successor.nextMemberId()));
        }
        for (Member member : successor.members()) {
            if (!epoch.hasMember(member.id()) && member.id() < epoch.nextMemberId()) {
                return Optional.of("%s has the ID %d of a removed member, expected at least %d"
                        .formatted(member.name(), member.id(), epoch.nextMemberId()));
            }
        }
        int continuingCount = listContinuingMembers(epoch, successor).size();
        if (continuingCount < successor.getQuorumSize()) {
            return Optional.of(
                    "no quorum would be left: %d members need %d votes, but only %d of them are members now, and a newcomer votes only after it has copied the state; make the change in smaller steps"
                            .formatted(successor.members().size(), successor.getQuorumSize(), continuingCount));
        }
        return Optional.empty();
    }
}
