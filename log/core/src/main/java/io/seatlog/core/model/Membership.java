package io.seatlog.core.model;

import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in an epoch. A newcomer that has yet to hear of its epoch has the first one, without being its member.
 *
 * @param openingSeal the seal whose successor is {@code epoch}; null in the first epoch
 */
public record Membership(
        int memberId, Epoch epoch, @Nullable Seal openingSeal, EpochSupport support, HeapPlanner heapPlanner) {
    public static Membership createFirst(int memberId, Thresholds thresholds, EpochSupport support) {
        return new Membership(
                memberId,
                Epoch.createFirst(
                        thresholds.replicaCount(), thresholds.maxFailures(), thresholds.maxFastPathFailures()),
                null,
                support,
                HeapPlanner.NONE);
    }

    /** Only for the first epoch. */
    public Membership withFirstClusterVersion(int version) {
        return new Membership(memberId, epoch.withClusterVersion(version), openingSeal, support, heapPlanner);
    }

    public Membership withHeapPlanner(HeapPlanner planner) {
        return new Membership(memberId, epoch, openingSeal, support, planner);
    }

    /** Whether the replica is a member or a learner. */
    public boolean isReplica() {
        return epoch.hasReplica(memberId);
    }

    /** See {@link Seal#formerMembers}. */
    public List<Member> getFormerMembers() {
        return openingSeal == null ? List.of() : openingSeal.formerMembers();
    }

    /** Whether a later epoch is known to have started, so that this one must decide nothing. */
    public boolean isSuperseded() {
        return epoch.number() < support.getMinEpochNumber();
    }
}
