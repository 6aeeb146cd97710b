package io.seatlog.bench.fault;

import io.seatlog.cluster.FaultSchedule;
import java.time.Duration;
import java.util.List;

/** Where the faults of a run come from. */
public interface FaultSource {
    /**
     * Equal arguments give an equal schedule.
     *
     * @param loadDuration excludes the warm-up
     */
    FaultSchedule createSchedule(List<String> replicaNames, Duration loadDuration, long seed);

    default boolean dependsOnSeed() {
        return !(this instanceof Fixed);
    }

    record Fixed(FaultSchedule schedule) implements FaultSource {
        public static final Fixed NONE = new Fixed(FaultSchedule.fromFaults(List.of()));

        @Override
        public FaultSchedule createSchedule(List<String> replicaNames, Duration loadDuration, long seed) {
            return schedule;
        }
    }
}
