package io.seatlog.bench.workload;

import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events and sold carts that the platform workload loads first, as a function of their indexes. Events are ranked by
 * popularity, and rank 0 is the hot event. The first 45% of each section are sold.
 */
public final class PlatformCatalog {
    public static final int DEFAULT_EVENT_COUNT = 250_000;
    public static final int MAX_EVENT_COUNT = 900_000;

    /** Each run has its own range of IDs, so that it needs no empty cluster. */
    public static final long EVENT_IDS_PER_RUN = 1_000_000;

    static final int SECTION_SEATS = 1_000;
    static final int HOT_GENERAL_PERCENT = 30;

    private static final int MIN_SEATS = 100;
    private static final int MAX_SEATS = 150_000;
    private static final int MEAN_SEATS = 2_000;
    private static final int STADIUM_SEATS = 60_000;
    private static final int MIN_SEATS_WITH_GENERAL = 5_000;
    private static final int ROW_LENGTH = 20;
    static final int TOUR_EVENTS = 20;
    private static final int TICKET_LIMIT = 8;
    private static final int MAX_CLOSED_EVENTS = 500;
    private static final int MIN_EVENTS_WITH_STADIUM = 100;

    /** Each 20 seats of a section's capacity add four sold carts of 1, 2, 2 and 4 seats: 9 seats, or 45%. */
    private static final int[] CART_STARTS = {0, 1, 3, 5, 9};

    private static final int CARTS_PER_GROUP = CART_STARTS.length - 1;
    private static final int CAPACITY_PER_GROUP = 20;
    private static final int CART_INDEX_BITS = 16;
    private static final int RUN_SHIFT = 40;

    private final int[] capacities;
    private final long runNumber;

    /** @param runNumber from 1 */
    public PlatformCatalog(int eventCount, long runNumber) {
        checkEventCount(eventCount);
        this.runNumber = runNumber;
        capacities = new int[eventCount];
        double[] weights = IntStream.range(0, eventCount)
                .mapToDouble(
                        rank -> Math.pow(rank, -0.8) * (0.15 + Hashes.scaleBits(Hashes.mixBits(rank), 1_000) / 600.0))
                .toArray();
        double lowScale = 0;
        double highScale = 1e12;
        while (highScale - lowScale > 1) {
            double scale = (lowScale + highScale) / 2;
            if (fillCapacities(weights, scale) > (long) MEAN_SEATS * (eventCount - 1)) {
                highScale = scale;
            } else {
                lowScale = scale;
            }
        }
        fillCapacities(weights, lowScale);
    }

    public static void checkEventCount(int eventCount) {
        if (eventCount < 1 || eventCount > MAX_EVENT_COUNT) {
            throw new IllegalArgumentException("events is " + eventCount + "; expected 1 to " + MAX_EVENT_COUNT);
        }
    }

    /** Returns a {@code catalog_seats} that is enough for {@code eventCount} events. */
    public static long computeNeededSeats(int eventCount) {
        return (long) MEAN_SEATS * eventCount + 2 * MAX_SEATS;
    }

    /** Returns the seats of all events but the hot one. */
    private long fillCapacities(double[] weights, double scale) {
        capacities[0] = MAX_SEATS;
        long seatCount = 0;
        for (int rank = 1; rank < capacities.length; rank++) {
            int capacity = rank == getStadiumRank()
                    ? STADIUM_SEATS
                    : (int) Math.clamp(scale * weights[rank], MIN_SEATS, MAX_SEATS);
            capacities[rank] = capacity - capacity % MIN_SEATS;
            seatCount += capacities[rank];
        }
        return seatCount;
    }

    public int getEventCount() {
        return capacities.length;
    }

    /** Returns how many of the least popular events are closed at first. */
    int getClosedCount() {
        return Math.min(MAX_CLOSED_EVENTS, capacities.length / 5);
    }

    /** Returns the large event that is cancelled during the run, or -1. */
    int getStadiumRank() {
        return capacities.length < MIN_EVENTS_WITH_STADIUM ? -1 : capacities.length - getClosedCount() - 1;
    }

    /** Ranks beyond the loaded events are free for events that the run creates. */
    public long getEventId(int rank) {
        return runNumber * EVENT_IDS_PER_RUN + 1 + rank;
    }

    /** Returns the rank of a loaded event, and -1 for any other ID. */
    public int findRank(long eventId) {
        long rank = eventId - getEventId(0);
        return rank >= 0 && rank < capacities.length ? (int) rank : -1;
    }

    /** Returns an ID of this run for a cart or an owner. Those of the loaded carts have a {@code number} below 2^36. */
    long createId(long number) {
        return runNumber << RUN_SHIFT | number;
    }

    int getCapacity(int rank) {
        return capacities[rank];
    }

    /** General admission follows the seated sections. */
    int getGeneralCapacity(int rank) {
        int capacity = capacities[rank];
        return capacity < MIN_SEATS_WITH_GENERAL ? 0 : capacity / MIN_SEATS * (rank == 0 ? HOT_GENERAL_PERCENT : 20);
    }

    int getSeatedCapacity(int rank) {
        return capacities[rank] - getGeneralCapacity(rank);
    }

    public int getSeatedSectionCount(int rank) {
        return Math.ceilDiv(getSeatedCapacity(rank), SECTION_SEATS);
    }

    public int getSectionCapacity(int rank, int section) {
        return section == getSeatedSectionCount(rank)
                ? getGeneralCapacity(rank)
                : Math.min(SECTION_SEATS, getSeatedCapacity(rank) - section * SECTION_SEATS);
    }

    public int countSoldSeats(int rank, int section) {
        return getSectionCapacity(rank, section) / CAPACITY_PER_GROUP * CART_STARTS[CARTS_PER_GROUP];
    }

    /** Every third run of consecutive ranks is a tour with one ticket limit, the first included. */
    public CreateEvent createEvent(int rank) {
        List<Section> sections = new ArrayList<>();
        for (int section = 0; section < getSeatedSectionCount(rank); section++) {
            sections.add(Section.createSeated(getSectionCapacity(rank, section), ROW_LENGTH));
        }
        if (getGeneralCapacity(rank) > 0) {
            sections.add(Section.createGeneral(getGeneralCapacity(rank)));
        }
        boolean isInTour = rank / TOUR_EVENTS % 3 == 0;
        return new CreateEvent(
                getEventId(rank),
                rank < capacities.length - getClosedCount() ? EventState.OPEN : EventState.CLOSED,
                0,
                isInTour ? getEventId(rank - rank % TOUR_EVENTS) : 0,
                isInTour ? TICKET_LIMIT : 0,
                0,
                sections);
    }

    public int countSoldCarts(int rank) {
        return capacities[rank] / CAPACITY_PER_GROUP * CARTS_PER_GROUP;
    }

    /** Each cart has an owner of its own. */
    public SoldCart createSoldCart(int rank, int cartIndex) {
        int capacityOffset = cartIndex / CARTS_PER_GROUP * CAPACITY_PER_GROUP;
        int count = CART_STARTS[cartIndex % CARTS_PER_GROUP + 1] - CART_STARTS[cartIndex % CARTS_PER_GROUP];
        int firstSeat = capacityOffset % SECTION_SEATS / CAPACITY_PER_GROUP * CART_STARTS[CARTS_PER_GROUP]
                + CART_STARTS[cartIndex % CARTS_PER_GROUP];
        Item item = capacityOffset < getSeatedCapacity(rank)
                ? new Item(getEventId(rank), capacityOffset / SECTION_SEATS, firstSeat, count)
                : Item.ofCount(getEventId(rank), getSeatedSectionCount(rank), count);
        long id = createId((long) rank << CART_INDEX_BITS | cartIndex);
        return new SoldCart(id, id, List.of(item));
    }

    /** Returns the loaded cart with this ID, or null. */
    public @Nullable SoldCart findSoldCart(long cartId) {
        long rank = (cartId - createId(0)) >>> CART_INDEX_BITS;
        int cartIndex = (int) cartId & ((1 << CART_INDEX_BITS) - 1);
        return rank < capacities.length && cartIndex < countSoldCarts((int) rank)
                ? createSoldCart((int) rank, cartIndex)
                : null;
    }

    /** Returns the seats of all loaded carts of an event, as one item per section. */
    public List<Item> listSoldSeats(int rank) {
        int seatedCount = getSeatedSectionCount(rank);
        return IntStream.rangeClosed(0, seatedCount)
                .filter(section -> countSoldSeats(rank, section) > 0)
                .mapToObj(section -> new Item(
                        getEventId(rank),
                        section,
                        section < seatedCount ? 0 : Item.NO_SEAT,
                        countSoldSeats(rank, section)))
                .toList();
    }
}
