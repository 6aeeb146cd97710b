package io.seatlog.bench.workload;

import io.seatlog.catalog.IdList;
import io.seatlog.catalog.Item;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The carts of the {@link PlatformWorkload} that have 2 to 40 events, each size equally often, with the best one or two seats in each. The first
 * event is drawn like that of any cart. The others follow Zipf's law among the open events outside the first tour, whose ticket limit would
 * refuse most large carts.
 */
final class PlatformBundles {
    private static final int MAX_EVENTS = 40;
    private static final double MEAN_SEATS = 1.5 * (2 + MAX_EVENTS) / 2;

    /** Its multiples are far apart, so a cart rarely draws an event twice. */
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private static final int QUANTILE_BITS = 16;

    private final PlatformCatalog catalog;
    private final int[] ranksByQuantile;
    private final long seatCount;

    PlatformBundles(PlatformCatalog catalog) {
        this.catalog = catalog;
        int endRank = catalog.getStadiumRank() > 0
                ? catalog.getStadiumRank()
                : catalog.getEventCount() - catalog.getClosedCount();
        int startRank = Math.min(PlatformCatalog.TOUR_EVENTS, endRank / 2);
        double ratio = (endRank + 1.0) / (startRank + 1);
        ranksByQuantile = IntStream.range(0, 1 << QUANTILE_BITS)
                .map(quantile ->
                        (int) ((startRank + 1) * Math.pow(ratio, Math.scalb((double) quantile, -QUANTILE_BITS))) - 1)
                .toArray();
        seatCount = IntStream.range(startRank, endRank)
                .mapToLong(catalog::getCapacity)
                .sum();
    }

    /** Returns how many carts have as many seats as all events from which they draw. */
    double countCartsForAllSeats() {
        return seatCount / MEAN_SEATS;
    }

    List<Long> listEvents(int firstRank, long cartBits) {
        int[] ranks = drawRanks(firstRank, cartBits);
        var eventIds = new long[ranks.length];
        for (int index = 0; index < ranks.length; index++) {
            eventIds[index] = catalog.getEventId(ranks[index]);
        }
        return IdList.wrap(eventIds);
    }

    /** @param itemBits determine the sections and the seat count */
    List<Item> drawItems(int firstRank, long cartBits, long itemBits) {
        int[] ranks = drawRanks(firstRank, cartBits);
        int count = 1 + Hashes.scaleBits(Hashes.mixBits(itemBits + 16), 2);
        var items = new Item[ranks.length];
        for (int index = 0; index < ranks.length; index++) {
            items[index] = drawItem(ranks[index], count, Hashes.mixBits(itemBits + 17 + index));
        }
        return List.of(items);
    }

    private Item drawItem(int rank, int count, long bits) {
        int offset = Hashes.scaleBits(bits, catalog.getCapacity(rank));
        int section = offset < catalog.getSeatedCapacity(rank)
                ? offset / PlatformCatalog.SECTION_SEATS
                : catalog.getSeatedSectionCount(rank);
        return Item.ofCount(catalog.getEventId(rank), section, count);
    }

    /** Returns distinct ranks. */
    private int[] drawRanks(int firstRank, long cartBits) {
        long position = Hashes.mixBits(cartBits + 15);
        int[] ranks = new int[2 + Hashes.scaleBits(Hashes.mixBits(position), MAX_EVENTS - 1)];
        ranks[0] = firstRank;
        for (int drawIndex = 1; drawIndex < ranks.length; drawIndex++, position += GOLDEN_RATIO) {
            ranks[drawIndex] = ranksByQuantile[(int) (position >>> (Long.SIZE - QUANTILE_BITS))];
        }
        // A loop of its own lets the table's cache misses overlap.
        int count = 1;
        for (int drawIndex = 1; drawIndex < ranks.length; drawIndex++) {
            ranks[count] = ranks[drawIndex];
            int firstIndex = 0;
            while (ranks[firstIndex] != ranks[count]) {
                firstIndex++;
            }
            count += firstIndex == count ? 1 : 0;
        }
        return count == ranks.length ? ranks : Arrays.copyOf(ranks, count);
    }
}
