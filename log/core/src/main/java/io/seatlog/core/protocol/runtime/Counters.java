package io.seatlog.core.protocol.runtime;

import io.seatlog.command.Metric;
import java.util.EnumMap;
import java.util.Map;

/** The counters that the protocol's classes increment. */
public final class Counters {
    private final Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
    private final Map<RecoveryBranch, Long> branches = new EnumMap<>(RecoveryBranch.class);

    public Counters() {
        for (Metric metric : Metric.values()) {
            metrics.put(metric, 0L);
        }
    }

    public void add(Metric metric, long amount) {
        metrics.merge(metric, amount, Long::sum);
    }

    public void countBranch(RecoveryBranch branch) {
        branches.merge(branch, 1L, Long::sum);
    }

    public Map<Metric, Long> copyMetrics() {
        return new EnumMap<>(metrics);
    }

    public Map<RecoveryBranch, Long> copyBranches() {
        return new EnumMap<>(branches);
    }
}
