package io.seatlog.bench.fault;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.cluster.Fault;
import io.seatlog.cluster.Fault.Action;
import io.seatlog.cluster.FaultSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Faults of random kinds, replicas and times. Those of different replicas can overlap.
 *
 * @param faultDuration of every fault; null for random durations
 * @param maxFaultyCount the most replicas that are faulty at once; null for the largest minority
 * @param fixedFaults part of the schedule, but ignored by the draws
 */
public record RandomFaults(
        int faultCount,
        List<FaultKind> kinds,
        @Nullable Duration faultDuration,
        @Nullable Integer maxFaultyCount,
        FaultSchedule fixedFaults)
        implements FaultSource {
    public static final List<FaultKind> DEFAULT_KINDS =
            List.copyOf(EnumSet.complementOf(EnumSet.of(FaultKind.WIPE, FaultKind.ISOLATE)));

    private static final int MAX_FAULT_COUNT = 1_000;
    private static final int MAX_ATTEMPTS_PER_FAULT = 10_000;
    private static final long MIN_DURATION_MS = 100;
    private static final long MAX_DURATION_MS = 10_000;
    /** The time allowed for a replica to start and catch up. */
    private static final long RECOVERY_MS = 10_000;

    /** One fault from its start to its end. Its first target counts as faulty. */
    private record Interval(FaultKind kind, List<String> targets, double value, long startMs, long endMs) {
        boolean isFaultyAt(long offsetMs) {
            return startMs <= offsetMs && offsetMs <= endMs + (kind.endAction == Action.RESTART ? RECOVERY_MS : 0);
        }

        Fault createStartRow(long offsetMs) {
            return new Fault(offsetMs, kind.startAction, targets, value);
        }
    }

    public RandomFaults {
        checkArgument(
                faultCount >= 1 && faultCount <= MAX_FAULT_COUNT,
                "--random-faults is %s; expected 1 to %s",
                faultCount,
                MAX_FAULT_COUNT);
        checkArgument(!kinds.isEmpty(), "--fault-kinds is empty; expected some of %s", List.of(FaultKind.values()));
        if (faultDuration != null && faultDuration.toMillis() < 1) {
            throw new IllegalArgumentException(
                    "--fault-duration is " + faultDuration.toMillis() + " ms; expected at least 1 ms");
        }
        checkArgument(
                maxFaultyCount == null || maxFaultyCount >= 1,
                "--max-faulty is %s; expected at least 1",
                maxFaultyCount);
        kinds = List.copyOf(EnumSet.copyOf(kinds));
    }

    /** Returns true if the schedule leaves every client a connected majority of {@code replicaCount} replicas. */
    public boolean keepsMajorityReachable(int replicaCount) {
        return 2L * resolveMaxFaultyCount(replicaCount) < replicaCount
                && !kinds.contains(FaultKind.ISOLATE)
                && fixedFaults.getFaults().isEmpty();
    }

    private int resolveMaxFaultyCount(int replicaCount) {
        return Objects.requireNonNullElse(maxFaultyCount, (replicaCount - 1) / 2);
    }

    @Override
    public FaultSchedule createSchedule(List<String> replicaNames, Duration loadDuration, long seed) {
        fixedFaults.checkTargets(replicaNames);
        // The load outlasts the faults, so that it measures the return of each replica too.
        long lastEndMs = loadDuration.toMillis() - Math.min(RECOVERY_MS, loadDuration.toMillis() / 4);
        int faultyLimit = resolveMaxFaultyCount(replicaNames.size());
        var random = new SplittableRandom(seed);
        List<Interval> intervals = new ArrayList<>();
        while (intervals.size() < faultCount) {
            intervals.add(Stream.generate(() -> drawInterval(replicaNames, lastEndMs, random))
                    .limit(MAX_ATTEMPTS_PER_FAULT)
                    .filter(candidate ->
                            candidate.endMs <= lastEndMs && canAddInterval(candidate, intervals, faultyLimit))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "--random-faults is %d, but only %d fit in the first %d ms of the load with --max-faulty %d; use fewer or shorter faults, or a longer load"
                                    .formatted(faultCount, intervals.size(), lastEndMs, faultyLimit))));
        }
        return FaultSchedule.fromFaults(listRows(intervals));
    }

    private Interval drawInterval(List<String> replicaNames, long lastEndMs, RandomGenerator random) {
        FaultKind kind = kinds.get(random.nextInt(kinds.size()));
        List<String> shuffledNames = new ArrayList<>(replicaNames);
        Collections.shuffle(shuffledNames, random);
        List<String> targets =
                shuffledNames.stream().limit(kind == FaultKind.CUT ? 2 : 1).toList();
        long durationMs = faultDuration == null
                ? random.nextLong(MIN_DURATION_MS, MAX_DURATION_MS + 1)
                : faultDuration.toMillis();
        long startMs = random.nextLong(Math.max(0, lastEndMs - durationMs) + 1);
        return new Interval(kind, targets, kind.drawValue(random), startMs, startMs + durationMs);
    }

    private static boolean canAddInterval(Interval candidate, List<Interval> intervals, int faultyLimit) {
        List<Interval> overlapping = intervals.stream()
                .filter(other -> other.isFaultyAt(candidate.startMs) || candidate.isFaultyAt(other.startMs))
                .toList();
        // The number of faulty replicas rises only at the start of an interval.
        long peakFaultyCount = overlapping.stream()
                .mapToLong(other -> Math.max(other.startMs, candidate.startMs))
                .map(offsetMs -> overlapping.stream()
                        .filter(other -> other.isFaultyAt(offsetMs))
                        .count())
                .max()
                .orElse(0);
        return peakFaultyCount < faultyLimit
                && overlapping.stream()
                        .noneMatch(other -> other.targets.getFirst().equals(candidate.targets.getFirst()));
    }

    private List<Fault> listRows(List<Interval> intervals) {
        List<Fault> rows = new ArrayList<>(fixedFaults.getFaults());
        for (Interval interval : intervals) {
            rows.add(interval.createStartRow(interval.startMs));
            rows.add(new Fault(interval.endMs, interval.kind.endAction, interval.targets.subList(0, 1), 0));
            if (interval.kind.endAction == Action.HEAL) {
                // A heal unblocks all links of its target, including those that an overlapping fault still blocks.
                intervals.stream()
                        .filter(other -> other.kind.endAction == Action.HEAL)
                        .filter(other -> other.startMs <= interval.endMs && interval.endMs < other.endMs)
                        .forEach(other -> rows.add(other.createStartRow(interval.endMs)));
            }
        }
        return rows;
    }
}
