package io.seatlog.bench.load;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** One region's results by the second in which their requests were scheduled, from the end of the warm-up. Thread-safe. */
public final class ScheduledCounters {
    private static final long SECOND_MICROS = 1_000_000;

    /** @param second the end of the interval */
    public record Second(int second, long refused, long unknown, double slowestAnswerMs) {}

    private final AtomicLongArray refusedCounts;
    private final AtomicLongArray unknownCounts;
    private final AtomicLongArray slowestMicros;

    ScheduledCounters(long durationMicros) {
        int secondCount = Math.toIntExact(Math.ceilDiv(durationMicros, SECOND_MICROS));
        refusedCounts = new AtomicLongArray(secondCount);
        unknownCounts = new AtomicLongArray(secondCount);
        slowestMicros = new AtomicLongArray(secondCount);
    }

    public static List<Second> mergeRegions(List<ScheduledCounters> regions) {
        return IntStream.range(0, regions.getFirst().slowestMicros.length())
                .mapToObj(index -> new Second(
                        index + 1,
                        regions.stream()
                                .mapToLong(region -> region.refusedCounts.get(index))
                                .sum(),
                        regions.stream()
                                .mapToLong(region -> region.unknownCounts.get(index))
                                .sum(),
                        regions.stream()
                                        .mapToLong(region -> region.slowestMicros.get(index))
                                        .reduce(0, Math::max)
                                / 1e3))
                .toList();
    }

    void recordLatency(long offsetMicros, long latencyMicros) {
        int index = getIndex(offsetMicros);
        if (latencyMicros > slowestMicros.get(index)) {
            slowestMicros.accumulateAndGet(index, latencyMicros, Math::max);
        }
    }

    void countRefusal(long offsetMicros) {
        refusedCounts.incrementAndGet(getIndex(offsetMicros));
    }

    void countUnknown(long offsetMicros) {
        unknownCounts.incrementAndGet(getIndex(offsetMicros));
    }

    /** The last second includes the end of the run. */
    private int getIndex(long offsetMicros) {
        return (int) Math.min(offsetMicros / SECOND_MICROS, slowestMicros.length() - 1);
    }
}
