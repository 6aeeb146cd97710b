package io.seatlog.bench.workload;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.IdList;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Poisson arrivals of catalog commands, whose content is a pure function of the seed, the index and the scheduled time. The
 * warm-up has a tenth of the rate.
 *
 * <p>Each region repeats a period of nine commands: the holds of four new carts, the ends of four earlier carts, and one other
 * command. No command waits for a reply, so one whose cart was not held fails, as it would for a real client that is late.
 */
public final class PlatformWorkload implements Workload {
    public static final int REFERENCE_RATE = 600_000;

    private static final int WARMUP_DIVISOR = 10;
    private static final int PERIOD_COMMANDS = 2 * PlatformCarts.PERIOD_CARTS + 1;

    private final PlatformCatalog catalog;
    private final PlatformTraffic traffic;
    private final PlatformCarts carts;
    private final PlatformEventChanges eventChanges;
    private final PlatformRetries retries;
    private final long seed;
    private final int regionCount;
    private final double regionRate;
    private final long warmupMicros;
    private final long durationMicros;
    private final long regionCommandCount;

    public PlatformWorkload(
            PlatformCatalog catalog, long seed, double rate, Duration warmup, Duration duration, int regionCount) {
        this(catalog, PlatformTraffic.STEADY, seed, rate, warmup, duration, regionCount);
    }

    /** @param rate commands per second, in all regions together */
    public PlatformWorkload(
            PlatformCatalog catalog,
            PlatformTraffic traffic,
            long seed,
            double rate,
            Duration warmup,
            Duration duration,
            int regionCount) {
        GeneratedWorkload.checkLimits(rate * traffic.peakFactor(), warmup.plus(duration));
        this.traffic = traffic;
        this.catalog = catalog;
        this.seed = Hashes.mixBits(seed);
        this.regionCount = regionCount;
        retries = new PlatformRetries(traffic.retryPercent(), regionCount, this.seed);
        regionRate = rate / regionCount;
        warmupMicros = warmup.toNanos() / 1_000;
        durationMicros = warmupMicros + duration.toNanos() / 1_000;
        double periodRate = regionRate / PERIOD_COMMANDS;
        double warmupPeriods = periodRate * warmupMicros / 1e6 / WARMUP_DIVISOR;
        double measuredPeriods = periodRate * traffic.computeBaseSeconds(duration);
        regionCommandCount = (long) ((warmupPeriods + measuredPeriods) * PERIOD_COMMANDS);
        carts = new PlatformCarts(
                catalog,
                traffic,
                this.seed,
                regionCount,
                periodRate * traffic.peakFactor(),
                warmupPeriods + measuredPeriods);
        eventChanges = new PlatformEventChanges(
                catalog, regionCount, periodRate * traffic.peakFactor(), (long) warmupPeriods, (long) measuredPeriods);
    }

    public PlatformCatalog getCatalog() {
        return catalog;
    }

    @Override
    public long getDurationMicros() {
        return durationMicros;
    }

    @Override
    public Arrivals openArrivals(int region) {
        return retries.openArrivals(region, durationMicros, this::openOriginals);
    }

    public boolean hasRetries() {
        return traffic.retryPercent() > 0;
    }

    @Override
    public long getOriginal(long index) {
        return retries.getOriginal(index);
    }

    @Override
    public long getNextRepeat(long index) {
        return retries.findRetry(index);
    }

    private Arrivals openOriginals(int region) {
        double gapMicros = 1e6 / regionRate;
        var schedule = new PoissonArrivals.Schedule(
                micros -> micros < warmupMicros
                        ? gapMicros * WARMUP_DIVISOR
                        : gapMicros / traffic.getRateFactor(micros - warmupMicros),
                0,
                0,
                durationMicros);
        return new PoissonArrivals(region, regionCount, seed, schedule);
    }

    @Override
    public LongStream streamBlockIndexes() {
        return IntStream.range(0, regionCount)
                .mapToObj(region -> PoissonArrivals.streamBlockIndexes(region, regionCount, regionCommandCount))
                .flatMapToLong(indexes -> indexes);
    }

    @Override
    public void loadRequest(long index, SeatRequest request) {
        throw new UnsupportedOperationException("the platform workload has no command on numbered seats");
    }

    public int getRegion(long index) {
        return retries.getRegion(index);
    }

    /** @param unixMillis the time in the request ID; it determines only a hold's {@code notAfterMs} */
    public CatalogCommand createCommand(long index, long unixMillis) {
        long originalIndex = getOriginal(index);
        int region = getRegion(originalIndex);
        long sequence = PoissonArrivals.getSequence(originalIndex, regionCount);
        long period = sequence / PERIOD_COMMANDS;
        int position = (int) (sequence % PERIOD_COMMANDS);
        if (position < PERIOD_COMMANDS - 1) {
            return position % 2 == 0
                    ? carts.createHold(region, period, position / 2, unixMillis)
                    : carts.createEnd(region, period, position / 2);
        }
        CatalogCommand change = eventChanges.findChange(region, period);
        return change != null ? change : carts.createOtherCommand(region, period);
    }

    /**
     * Returns true if no other command of this workload can name the cart after this one has succeeded.
     *
     * @param version the cart's afterwards; above 2, it has had the only command that can come between its hold and its release
     */
    public boolean isLastOfCart(CatalogCommand command, long version) {
        return command instanceof CatalogCommand.Release release
                && (version > 2 || carts.hasOnlyHoldAndRelease(release.cartId()));
    }

    public boolean isOnHotEvent(CatalogCommand command) {
        return command instanceof CartCommand cartCommand
                && IdList.copyOf(cartCommand.events()).findIndex(catalog.getEventId(0)) >= 0;
    }
}
