package io.seatlog.bench.workload;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;

/** The arrivals of one region of a generated workload. Regions take turns in blocks of indexes. */
final class PoissonArrivals implements Workload.Arrivals {
    private static final long BLOCK_MASK = (1L << Workload.BLOCK_BITS) - 1;

    private final int region;
    private final int regionCount;
    private final SplittableRandom random;
    private final Schedule schedule;
    private long sequence = -1;
    private double activeMicros;

    /**
     * @param meanGapMicros the mean time between arrivals, by the time that has passed without the idle period
     * @param idleMicros the length of a period without arrivals, which starts at {@code idleStartMicros}
     */
    record Schedule(DoubleUnaryOperator meanGapMicros, long idleStartMicros, long idleMicros, long endMicros) {}

    PoissonArrivals(int region, int regionCount, long seed, Schedule schedule) {
        this.region = region;
        this.regionCount = regionCount;
        this.schedule = schedule;
        random = new SplittableRandom(Hashes.mixBits(seed + region));
    }

    static int getRegion(long index, int regionCount) {
        return (int) (index >>> Workload.BLOCK_BITS) % regionCount;
    }

    /** Returns how many arrivals of the same region precede {@code index}. */
    static long getSequence(long index, int regionCount) {
        return (((index >>> Workload.BLOCK_BITS) / regionCount) << Workload.BLOCK_BITS) | (index & BLOCK_MASK);
    }

    static LongStream streamBlockIndexes(int region, int regionCount, long arrivalCount) {
        return LongStream.rangeClosed(0, arrivalCount >> Workload.BLOCK_BITS)
                .map(block -> (block * regionCount + region) << Workload.BLOCK_BITS);
    }

    @Override
    public boolean advanceCursor() {
        sequence++;
        activeMicros += schedule.meanGapMicros.applyAsDouble(activeMicros) * random.nextExponential();
        return activeMicros + schedule.idleMicros < schedule.endMicros;
    }

    @Override
    public long getIndex() {
        return computeIndex(region, regionCount, sequence);
    }

    static long computeIndex(int region, int regionCount, long sequence) {
        return (((sequence >>> Workload.BLOCK_BITS) * regionCount + region) << Workload.BLOCK_BITS)
                | (sequence & BLOCK_MASK);
    }

    @Override
    public long getOffsetMicros() {
        return (long) activeMicros + (activeMicros < schedule.idleStartMicros ? 0 : schedule.idleMicros);
    }
}
