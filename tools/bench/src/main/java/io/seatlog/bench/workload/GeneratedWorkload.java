package io.seatlog.bench.workload;

import io.seatlog.api.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Poisson arrivals whose content is a pure function of the seed and the index.
 *
 * <p>A cart is one owner with one group of adjacent seats. Each region alternates between the hold of a new cart and
 * the release or purchase of the cart that it opened a fixed number of carts earlier. That distance and the shares of
 * purchased and abandoned carts follow from the rate and the duration, so that most seats stay available.
 */
public final class GeneratedWorkload implements Workload {
    /** The rate of the reference load, in commands per second. */
    public static final int REFERENCE_RATE = 400_000;

    private static final long HOLD_TTL_MILLIS = 5_000;
    private static final int MIN_SEAT_COUNT = 10_000;
    private static final int MAX_RATE = 100_000_000;
    private static final double MAX_COMMAND_COUNT = 1.5e9;
    private static final double HOT_SPOT_SECONDS = 2;
    private static final long MAX_IDLE_MICROS = 5_000_000;

    /** The sequence of hot and cold carts repeats with this period, of which each cart distance is a multiple. */
    private static final int CART_PERIOD = 100;

    private static final int PROBABILITY_BITS = 30;

    private final WorkloadProfile profile;
    private final long seed;
    private final int seatCount;
    private final long warmupMicros;
    private final long durationMicros;
    private final long recoveryMicros;
    private final double rate;
    private final Region[] regions;

    /** The hot or the cold seats as one region uses them. Limits are probabilities in units of 2^-30. */
    private record SeatPool(int firstSeat, int seatCount, long cartDistance, long purchaseLimit, long abandonLimit) {}

    /** @param hotOrdinals per cart of a period: the number of hot carts before it, or -1 if it is cold */
    private record Region(double rate, int[] hotOrdinals, SeatPool hotPool, SeatPool coldPool, long cartsPerSpot) {}

    /**
     * @param rate commands per second, in all regions together
     * @param recoveryDuration follows {@code duration}, with at most the reference rate
     */
    public GeneratedWorkload(
            WorkloadProfile profile,
            long seed,
            double rate,
            Duration warmup,
            Duration duration,
            Duration recoveryDuration,
            int regionCount,
            int seatCount) {
        this.profile = profile;
        this.seed = Hashes.mixBits(seed);
        this.seatCount = seatCount;
        this.rate = rate;
        warmupMicros = warmup.toNanos() / 1_000;
        durationMicros = warmupMicros + duration.toNanos() / 1_000;
        recoveryMicros = recoveryDuration.toNanos() / 1_000;
        checkLimits(rate, warmup.plus(duration));
        if (seatCount < MIN_SEAT_COUNT) {
            throw new IllegalArgumentException(
                    "the cluster's seat count is " + seatCount + "; generated workloads need " + MIN_SEAT_COUNT);
        }
        regions = IntStream.range(0, regionCount)
                .mapToObj(region -> createRegion(region, profile.getRegionShare(region, regionCount)))
                .toArray(Region[]::new);
    }

    /** @throws IllegalArgumentException if the rate, the duration or their product is out of range */
    public static void checkLimits(double rate, Duration duration) {
        if (!(rate >= 1 && rate <= MAX_RATE)) {
            throw new IllegalArgumentException(
                    "rate is " + rate + "; expected 1 to " + MAX_RATE + " commands per second");
        }
        if (!duration.isPositive() || duration.compareTo(Duration.ofDays(1)) > 0) {
            throw new IllegalArgumentException("duration is " + duration.toMillis() + " ms; expected 1 ms to 24 h");
        }
        if (rate * duration.toMillis() / 1e3 > MAX_COMMAND_COUNT) {
            throw new IllegalArgumentException("rate %.0f and duration %d s exceed the limit of %.0f commands"
                    .formatted(rate, duration.toSeconds(), MAX_COMMAND_COUNT));
        }
    }

    private Region createRegion(int region, double regionShare) {
        List<Integer> ranks =
                new ArrayList<>(IntStream.range(0, CART_PERIOD).boxed().toList());
        Collections.shuffle(ranks, new Random(seed + region));
        int[] hotOrdinals = new int[CART_PERIOD];
        int hotCount = 0;
        for (int cart = 0; cart < CART_PERIOD; cart++) {
            hotOrdinals[cart] = ranks.get(cart) < profile.hotPercent ? hotCount++ : -1;
        }
        long cartsPerSpot = (long) Math.max(1, rate * regionShare / 2 * HOT_SPOT_SECONDS);
        return new Region(
                rate * regionShare,
                hotOrdinals,
                createPool(true, regionShare),
                createPool(false, regionShare),
                cartsPerSpot);
    }

    private SeatPool createPool(boolean isHot, double regionShare) {
        int poolSeatCount = isHot ? profile.hotSeatCount : seatCount - profile.hotSeatCount;
        double meanGroupSize = IntStream.range(0, 10)
                .map(decile -> profile.getGroupSize(decile, isHot))
                .average()
                .orElseThrow();
        double cartRate = rate / 2;
        double poolCartRate = cartRate * (isHot ? profile.hotPercent : 100 - profile.hotPercent) / 100;
        // The time in which holds request as many seats as the pool has.
        double turnoverSeconds = poolSeatCount / Math.max(1e-9, poolCartRate * meanGroupSize);
        // Open carts request at most 40% of the hot or 5% of the cold seats, purchases 20% and abandoned carts 5%.
        double openSeconds = Math.min(1, (isHot ? 0.4 : 0.05) * turnoverSeconds);
        double purchaseShare = poolSeatCount == 1 ? 0 : Math.min(0.3, 0.2 * turnoverSeconds / (durationMicros / 1e6));
        double abandonShare = Math.min(0.05, 0.05 * turnoverSeconds / (HOLD_TTL_MILLIS / 1e3));
        long periodCount = Math.round(openSeconds * cartRate * regionShare / CART_PERIOD);
        return new SeatPool(
                isHot ? 0 : profile.hotSeatCount,
                poolSeatCount,
                periodCount * CART_PERIOD,
                (long) Math.scalb(purchaseShare, PROBABILITY_BITS),
                (long) Math.scalb(purchaseShare + abandonShare, PROBABILITY_BITS));
    }

    @Override
    public long getDurationMicros() {
        return durationMicros + recoveryMicros;
    }

    @Override
    public LongStream streamBlockIndexes() {
        double seconds = (durationMicros + recoveryMicros * getRecoveryRateRatio()) / 1e6;
        return IntStream.range(0, regions.length)
                .mapToObj(region -> PoissonArrivals.streamBlockIndexes(
                        region, regions.length, (long) (regions[region].rate * seconds)))
                .flatMapToLong(indexes -> indexes);
    }

    private double getRecoveryRateRatio() {
        return Math.min(1, REFERENCE_RATE / rate);
    }

    public int getRegion(long index) {
        return PoissonArrivals.getRegion(index, regions.length);
    }

    @Override
    public void loadRequest(long index, SeatRequest request) {
        int regionIndex = getRegion(index);
        Region region = regions[regionIndex];
        long sequence = PoissonArrivals.getSequence(index, regions.length);
        long cart = sequence >>> 1;
        int hotOrdinal = region.hotOrdinals[(int) (cart % CART_PERIOD)];
        boolean isHot = hotOrdinal >= 0;
        SeatPool pool = isHot ? region.hotPool : region.coldPool;
        boolean isHold = (sequence & 1) == 0;
        // A cart that closes before the first hold is negative: its release fails, like one after an expiry.
        cart -= isHold ? 0 : pool.cartDistance;

        long cartId = cart * regions.length + regionIndex;
        long seatBits = Hashes.mixBits(seed + cartId * 0x9E3779B97F4A7C15L);
        long ownerBits = Hashes.mixBits(seatBits);
        int groupSize = profile.getGroupSize(Hashes.scaleBits(seatBits >>> 32, 10), isHot);
        int startCount = pool.seatCount - groupSize + 1;
        int firstSeat = pool.firstSeat + Hashes.scaleBits(seatBits, startCount);
        if (isHot && profile == WorkloadProfile.CHAIN) {
            long hotCart = Math.floorDiv(cart, CART_PERIOD) * profile.hotPercent + hotOrdinal;
            firstSeat = Math.floorMod(hotCart + (long) regionIndex * startCount / regions.length, startCount);
        } else if (isHot && profile == WorkloadProfile.MOVING) {
            long spotBits = Hashes.mixBits(seed + Math.floorDiv(cart, region.cartsPerSpot));
            firstSeat += Hashes.scaleBits(spotBits, seatCount - pool.seatCount);
        }
        request.seatCount = groupSize;
        for (int seatIndex = 0; seatIndex < groupSize; seatIndex++) {
            request.seats[seatIndex] = firstSeat + seatIndex;
        }
        request.owner = 1 + (ownerBits >>> PROBABILITY_BITS);
        request.ttlMillis = isHold ? HOLD_TTL_MILLIS : 0;
        long choice = ownerBits & ((1L << PROBABILITY_BITS) - 1);
        if (isHold) {
            request.operation = Operation.HOLD;
        } else if (choice < pool.purchaseLimit) {
            request.operation = Operation.PURCHASE;
        } else {
            request.operation = Operation.RELEASE;
            // Another owner's release fails, so the hold of an abandoned cart expires.
            request.owner += choice < pool.abandonLimit ? 1 : 0;
        }
    }

    @Override
    public Arrivals openArrivals(int region) {
        long idleMicros =
                profile == WorkloadProfile.STEP ? Math.min(MAX_IDLE_MICROS, (durationMicros - warmupMicros) / 4) : 0;
        double meanGapMicros = 1e6 / regions[region].rate;
        double recoveryGapMicros = meanGapMicros / getRecoveryRateRatio();
        var schedule = new PoissonArrivals.Schedule(
                activeMicros -> activeMicros + idleMicros >= durationMicros ? recoveryGapMicros : meanGapMicros,
                warmupMicros,
                idleMicros,
                durationMicros + recoveryMicros);
        return new PoissonArrivals(region, regions.length, seed, schedule);
    }
}
