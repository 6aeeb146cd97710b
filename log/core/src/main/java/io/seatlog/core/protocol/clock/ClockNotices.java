package io.seatlog.core.protocol.clock;

import java.util.ArrayList;
import java.util.List;

/** Tells the operator which clocks disagree. */
public final class ClockNotices {
    private ClockNotices() {}

    public static List<String> listNotices(ClusterClock clock) {
        List<String> notices = new ArrayList<>();
        long wallClockLead = clock.getWallClockLeadMicros();
        if (clock.getLeadOverMajorityMicros() > ClusterClock.ALERT_THRESHOLD) {
            notices.add("The stored cluster time is more than 1 s ahead of a majority of the replicas' clocks."
                    + " Correct the clocks; if they are correct, see docs/operations.md#cluster-time-ahead.");
        } else if (clock.getLeadOverMajorityMicros() < -ClusterClock.ALERT_THRESHOLD) {
            notices.add("Cluster time is more than 1 s behind a majority of the replicas' clocks."
                    + " Correct the clocks; if they are correct, stop all replicas and then start them.");
        } else if (Math.abs(wallClockLead) > ClusterClock.ALERT_THRESHOLD) {
            notices.add("This machine's clock is more than 1 s %s cluster time. See docs/operations.md#wrong-clock."
                    .formatted(wallClockLead > 0 ? "ahead of" : "behind"));
        }
        if (clock.isProvisional()) {
            notices.add("Cluster time is provisional and may be behind, because no majority of the replicas' clocks"
                    + " confirms it. Correct the clocks, or start the other replicas.");
        }
        return notices;
    }
}
