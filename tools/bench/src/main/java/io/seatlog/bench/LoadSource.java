package io.seatlog.bench;

import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformTraffic;
import io.seatlog.bench.workload.WorkloadProfile;
import java.nio.file.Path;
import java.time.Duration;

/** Where the requests of a run come from. */
public sealed interface LoadSource {
    /**
     * @param rate commands per second, in all regions together
     * @param recoveryDuration load at the reference rate that follows {@code duration}, as after an overload
     * @param eventCount for the platform workload
     * @param traffic for the platform workload
     */
    record Generated(
            WorkloadProfile profile,
            double rate,
            Duration duration,
            Duration recoveryDuration,
            int eventCount,
            PlatformTraffic traffic)
            implements LoadSource {
        public Generated {
            GeneratedWorkload.checkLimits(rate, duration);
            PlatformCatalog.checkEventCount(eventCount);
        }

        public Generated(
                WorkloadProfile profile, double rate, Duration duration, Duration recoveryDuration, int eventCount) {
            this(profile, rate, duration, recoveryDuration, eventCount, PlatformTraffic.STEADY);
        }

        public Generated(WorkloadProfile profile, double rate, Duration duration, Duration recoveryDuration) {
            this(profile, rate, duration, recoveryDuration, PlatformCatalog.DEFAULT_EVENT_COUNT);
        }

        public Generated(WorkloadProfile profile, double rate, Duration duration) {
            this(profile, rate, duration, Duration.ZERO);
        }
    }

    record Trace(Path file) implements LoadSource {}
}
