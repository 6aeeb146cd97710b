package io.seatlog.bench;

import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.WorkloadProfile;
import java.nio.file.Path;
import java.time.Duration;

/** Where the requests of a run come from. */
public sealed interface LoadSource {
    /** @param rate commands per second, in all regions together */
    record Generated(WorkloadProfile profile, double rate, Duration duration) implements LoadSource {
        public Generated {
            GeneratedWorkload.checkLimits(rate, duration);
        }
    }

    record Trace(Path file) implements LoadSource {}
}
