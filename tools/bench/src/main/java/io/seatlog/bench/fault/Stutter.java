package io.seatlog.bench.fault;

import io.seatlog.cluster.Fault;
import io.seatlog.cluster.FaultSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Short pauses of one random replica at a time, throughout the load. */
public record Stutter() implements FaultSource {
    private static final long MIN_PAUSE_MS = 50;
    private static final long MAX_PAUSE_MS = 400;
    private static final long MIN_GAP_MS = 700;
    private static final long MAX_GAP_MS = 2_500;

    @Override
    public FaultSchedule createSchedule(List<String> replicaNames, Duration loadDuration, long seed) {
        var random = new SplittableRandom(seed);
        List<Fault> faults = new ArrayList<>();
        long resumeMs = 0;
        while (true) {
            long pauseMs = resumeMs + random.nextLong(MIN_GAP_MS, MAX_GAP_MS + 1);
            resumeMs = pauseMs + random.nextLong(MIN_PAUSE_MS, MAX_PAUSE_MS + 1);
            if (resumeMs >= loadDuration.toMillis()) {
                return FaultSchedule.fromFaults(faults);
            }
            List<String> targets = List.of(replicaNames.get(random.nextInt(replicaNames.size())));
            faults.add(new Fault(pauseMs, Fault.Action.PAUSE, targets, 0));
            faults.add(new Fault(resumeMs, Fault.Action.RESUME, targets, 0));
        }
    }
}
