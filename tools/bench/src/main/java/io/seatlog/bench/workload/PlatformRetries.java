package io.seatlog.bench.workload;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Sends evenly spaced request IDs a second time, whether or not they have been answered. Half are hedges from the next region after
 * 250 ms. The others come from the same region after 250 ms to 4 s.
 *
 * @param percent the share of the request IDs
 */
record PlatformRetries(int percent, int regionCount, long seed) {
    /** Below this bit, a retry's index is that of the nth command of the original's region, for the nth retry. */
    private static final long RETRY_BIT = 1L << (Workload.INDEX_BITS - 1);

    private static final long MIN_AGE_MICROS = 250_000;
    private static final double MAX_AGE_FACTOR = 16;

    private record Retry(long index, long offsetMicros, long originalOffsetMicros) {}

    long getOriginal(long index) {
        return index < RETRY_BIT
                ? index
                : replaceSequence(
                        index - RETRY_BIT, PoissonArrivals.getSequence(index - RETRY_BIT, regionCount) * 100 / percent);
    }

    /** Returns the index of the retry of {@code index}, or {@link Workload#NO_INDEX}. */
    long findRetry(long index) {
        if (percent == 0 || index >= RETRY_BIT) {
            return Workload.NO_INDEX;
        }
        long sequence = PoissonArrivals.getSequence(index, regionCount);
        long retrySequence = Math.ceilDiv(sequence * percent, 100);
        return retrySequence * 100 < (sequence + 1) * percent
                ? RETRY_BIT + replaceSequence(index, retrySequence)
                : Workload.NO_INDEX;
    }

    /** Returns the region that sends {@code index}. */
    int getRegion(long index) {
        int hedgeOffset = index >= RETRY_BIT && isHedge(index) ? 1 : 0;
        return (PoissonArrivals.getRegion(index % RETRY_BIT, regionCount) + hedgeOffset) % regionCount;
    }

    /** @param openOriginals returns a new cursor over the first attempts of a region */
    Workload.Arrivals openArrivals(int region, long endMicros, IntFunction<Workload.Arrivals> openOriginals) {
        return percent == 0 ? openOriginals.apply(region) : new MergedArrivals(region, endMicros, openOriginals);
    }

    private long replaceSequence(long index, long sequence) {
        return PoissonArrivals.computeIndex(PoissonArrivals.getRegion(index, regionCount), regionCount, sequence);
    }

    private boolean isHedge(long retryIndex) {
        return (Hashes.mixBits(seed + retryIndex) & 1) == 0;
    }

    private long computeAgeMicros(long retryIndex) {
        double exponent = isHedge(retryIndex) ? 0 : (Hashes.mixBits(seed + retryIndex) >>> 11) * 0x1p-53;
        return (long) (MIN_AGE_MICROS * Math.pow(MAX_AGE_FACTOR, exponent));
    }

    private final class MergedArrivals implements Workload.Arrivals {
        private final int region;
        private final long endMicros;
        private final Workload.Arrivals originals;

        /** The first attempts whose retries this region may send. */
        private final List<Workload.Arrivals> sources;

        private final Queue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::offsetMicros));
        private boolean hasOriginal;
        private long index;
        private long offsetMicros;
        private long originalOffsetMicros;

        MergedArrivals(int region, long endMicros, IntFunction<Workload.Arrivals> openOriginals) {
            this.region = region;
            this.endMicros = endMicros;
            originals = openOriginals.apply(region);
            hasOriginal = originals.advanceCursor();
            sources = IntStream.of(region, Math.floorMod(region - 1, regionCount))
                    .distinct()
                    .mapToObj(openOriginals)
                    .toList();
        }

        @Override
        public boolean advanceCursor() {
            long nextMicros = hasOriginal ? originals.getOffsetMicros() : endMicros;
            for (Workload.Arrivals source : sources) {
                while (source.getOffsetMicros() < nextMicros && source.advanceCursor()) {
                    scheduleRetry(source);
                }
            }
            if (!retries.isEmpty() && retries.element().offsetMicros < nextMicros) {
                Retry retry = retries.remove();
                index = retry.index;
                offsetMicros = retry.offsetMicros;
                originalOffsetMicros = retry.originalOffsetMicros;
                return true;
            }
            if (!hasOriginal) {
                return false;
            }
            index = originals.getIndex();
            offsetMicros = nextMicros;
            originalOffsetMicros = nextMicros;
            hasOriginal = originals.advanceCursor();
            return true;
        }

        private void scheduleRetry(Workload.Arrivals source) {
            long retryIndex = findRetry(source.getIndex());
            if (retryIndex != Workload.NO_INDEX && getRegion(retryIndex) == region) {
                long micros = source.getOffsetMicros();
                retries.add(new Retry(retryIndex, micros + computeAgeMicros(retryIndex), micros));
            }
        }

        @Override
        public long getIndex() {
            return index;
        }

        @Override
        public long getOffsetMicros() {
            return offsetMicros;
        }

        @Override
        public long getOriginalOffsetMicros() {
            return originalOffsetMicros;
        }
    }
}
