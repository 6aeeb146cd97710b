package io.seatlog.replica.pipeline;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How long the commands that a replica has executed for its own submitters spent in each {@link Phase}. Thread-safe. */
public final class PhaseTimes {
    /** The upper bounds of {@link #copyHistogram}, which has one more bucket for longer times. */
    public static final List<Long> BOUNDS_MICROS =
            List.of(250L, 1_000L, 2_500L, 5_000L, 10_000L, 25_000L, 100_000L, 150_000L, 210_000L, 500_000L, 2_000_000L);

    private static final int PHASE_COUNT = Phase.values().length;

    /** The total times of one group differ by at most 1%. */
    private static final int GROUPS_PER_FACTOR_E = 100;

    /**
     * The commands of about one total time. Unlike the percentiles of single phases, these show why the slowest were slow.
     *
     * @param index rises with the total time
     * @param phaseMicros by phase, the sum over the commands
     */
    public record Group(int index, long commandCount, List<Long> phaseMicros) {}

    /** The sums by phase, and then the number of commands. */
    private final NavigableMap<Integer, long[]> sumsByGroup = new TreeMap<>();

    private final long[][] histograms = new long[PHASE_COUNT][BOUNDS_MICROS.size() + 1];

    /** @param timesMicros ascending: the start of each phase, and the end of the last */
    synchronized void recordCommands(int commandCount, long[] timesMicros) {
        int index = (int) (Math.log1p((double) (timesMicros[PHASE_COUNT] - timesMicros[0])) * GROUPS_PER_FACTOR_E);
        long[] sums = sumsByGroup.computeIfAbsent(index, _ -> new long[PHASE_COUNT + 1]);
        sums[PHASE_COUNT] += commandCount;
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            long micros = timesMicros[phase + 1] - timesMicros[phase];
            sums[phase] += micros * commandCount;
            int bucket = 0;
            while (bucket < BOUNDS_MICROS.size() && micros > BOUNDS_MICROS.get(bucket)) {
                bucket++;
            }
            histograms[phase][bucket] += commandCount;
        }
    }

    /** Returns the groups in ascending order. */
    public synchronized List<Group> listGroups() {
        return sumsByGroup.entrySet().stream()
                .map(entry -> new Group(
                        entry.getKey(),
                        entry.getValue()[PHASE_COUNT],
                        Arrays.stream(entry.getValue(), 0, PHASE_COUNT).boxed().toList()))
                .toList();
    }

    public synchronized long[] copyHistogram(Phase phase) {
        return histograms[phase.ordinal()].clone();
    }

    public synchronized long sumMicros(Phase phase) {
        return sumsByGroup.values().stream()
                .mapToLong(sums -> sums[phase.ordinal()])
                .sum();
    }
}
