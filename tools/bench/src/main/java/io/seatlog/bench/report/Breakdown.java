package io.seatlog.bench.report;

import io.seatlog.bench.load.TimeWindow;
import io.seatlog.cluster.Fault;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subsets of the requests that a report summarizes separately.
 *
 * @param faultedRegions the replicas that a fault names
 * @param afterHeal from the last heal; null if the schedule has none
 */
public record Breakdown(
        List<String> faultedRegions,
        TimeWindow firstFiveSeconds,
        @Nullable TimeWindow afterHeal) {
    public static Breakdown fromFaults(List<Fault> faults, long warmupMicros) {
        Set<String> faultedRegions = new LinkedHashSet<>();
        TimeWindow afterHeal = null;
        for (Fault fault : faults) {
            switch (fault.action()) {
                case HEAL -> afterHeal = TimeWindow.startAt(warmupMicros + fault.offsetMs() * 1_000);
                // A cut is the fault of a link, and of neither replica.
                case CUT -> {}
                default -> faultedRegions.addAll(fault.targets());
            }
        }
        return new Breakdown(
                List.copyOf(faultedRegions), new TimeWindow(warmupMicros, warmupMicros + 5_000_000), afterHeal);
    }

    public List<TimeWindow> listWindows() {
        return afterHeal == null ? List.of(firstFiveSeconds) : List.of(firstFiveSeconds, afterHeal);
    }
}
