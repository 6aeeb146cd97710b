package io.seatlog.core.protocol.epoch;

import io.seatlog.command.Epoch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.model.Membership;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds the epoch to a replica's status. */
public final class EpochStatus {
    private EpochStatus() {}

    /** @param removingEpoch the first epoch without this replica, if it has stopped for that reason */
    public static LogStatus extendStatus(
            LogStatus status,
            Membership membership,
            @Nullable Epoch removingEpoch,
            boolean isHolding,
            HeldSubmissions held,
            List<String> promotionNotices) {
        Map<Metric, Long> metrics = new EnumMap<>(status.metrics());
        metrics.put(Metric.EPOCH, membership.epoch().number());
        metrics.put(Metric.EPOCH_ENDING, isHolding ? 1L : 0L);
        metrics.put(Metric.CLUSTER_VERSION, (long) membership.epoch().clusterVersion());
        metrics.merge(Metric.IN_FLIGHT_COMMANDS, held.getCommandCount(), Long::sum);
        if (removingEpoch != null) {
            String notice = "Is no member of epoch %d. Stop it, and delete its data directory."
                    .formatted(removingEpoch.number());
            return new LogStatus(LogStatus.State.STOPPING, List.of(), metrics, List.of(notice));
        }
        if (!membership.isReplica()) {
            String notice = "Waits to hear from a member that it has been added; see docs/membership.md.";
            return new LogStatus(status.state(), List.of(), metrics, List.of(notice));
        }
        if (membership.isSuperseded()) {
            String notice =
                    "Not voting: the disk is in epoch %d, but epoch %d has started. Waits to hear from one of its members."
                            .formatted(
                                    membership.epoch().number(),
                                    membership.support().getMinEpochNumber());
            return new LogStatus(status.state(), List.of(), metrics, List.of(notice));
        }
        if (isHolding) {
            return new LogStatus(LogStatus.State.SERVING, status.suspectedReplicas(), metrics, List.of());
        }
        List<String> notices = new ArrayList<>(status.notices());
        notices.addAll(promotionNotices);
        LogStatus.State state = status.state();
        if (!membership.epoch().hasMember(membership.memberId())
                && (state == LogStatus.State.STARTING || state == LogStatus.State.REJOINING)) {
            state = LogStatus.State.CATCHING_UP;
            notices.addFirst("Is a learner: it copies the state, and votes once every newcomer has caught up.");
        }
        return new LogStatus(state, status.suspectedReplicas(), metrics, notices);
    }
}
