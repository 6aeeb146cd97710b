package io.seatlog.bench.workload;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.IdList;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import java.util.List;

/**
 * The cart commands of the {@link PlatformWorkload}. Half of the carts are in the hot event, and the others follow Zipf's law, unless the spread is even.
 * The share of purchases in each event follows from its expected traffic, so that its stock lasts the run.
 */
final class PlatformCarts {
    static final int PERIOD_CARTS = 4;

    private static final long HOLD_TTL_MILLIS = 5_000;

    /** The client library gives up after this time. */
    private static final long NOT_AFTER_MILLIS = 10_000;

    private static final double MEAN_SEATS_PER_CART = 1.9;
    private static final double MAX_OPEN_SECONDS = 0.3;
    private static final int SPANNING_PERCENT = 5;
    private static final int NAMED_PERCENT = 20;

    /** One cart in a hundred belongs to one of this many owners, who reach their limits. */
    private static final int FREQUENT_OWNER_COUNT = 200;

    private static final long FIRST_CART_NUMBER = 1L << 38;

    /** The cart of each period that can get a command between its hold and its end. */
    private static final int CHANGED_POSITION = 1;

    private enum Fate {
        PURCHASED,
        REFUNDED,
        ABANDONED,
        RELEASED
    }

    /** The random choices for one cart. */
    private record Draw(long cartId, long owner, int rank, int secondRank, boolean isBundle, long bits) {}

    private final PlatformCatalog catalog;
    private final boolean isEven;
    private final int bundlePercent;
    private final PlatformBundles bundles;
    private final long seed;
    private final int regionCount;
    private final double logEventCount;
    private final double cartRate;
    private final double cartCount;

    /** How many periods after its hold a cart ends. */
    private final long distance;

    PlatformCarts(
            PlatformCatalog catalog,
            PlatformTraffic traffic,
            long seed,
            int regionCount,
            double periodRate,
            double periodCount) {
        isEven = traffic.isEven();
        bundlePercent = traffic.bundlePercent();
        bundles = new PlatformBundles(catalog);
        this.catalog = catalog;
        this.seed = seed;
        this.regionCount = regionCount;
        logEventCount = Math.log(catalog.getEventCount());
        cartRate = periodRate * PERIOD_CARTS * regionCount;
        cartCount = periodCount * PERIOD_CARTS * regionCount;
        // Open carts take at most a fifth of the hot event.
        double openSeconds = 0.2 * catalog.getCapacity(0) / (cartRate * getTrafficShare(0) * MEAN_SEATS_PER_CART);
        distance = Math.max(2, Math.round(Math.min(MAX_OPEN_SECONDS, openSeconds) * periodRate));
    }

    private double getTrafficShare(int rank) {
        if (isEven) {
            return 1.0 / catalog.getEventCount();
        }
        if (rank == 0) {
            return catalog.getEventCount() == 1 ? 1 : 0.5;
        }
        return 0.5 / (rank + 0.5) / logEventCount;
    }

    /** Draws from 1 to the event count, exclusive, with a probability of about 1 / rank. An even spread includes 0. */
    private int drawColdRank(long bits) {
        if (isEven) {
            return (int) (toFraction(bits) * catalog.getEventCount());
        }
        return Math.min(catalog.getEventCount() - 1, (int) Math.exp(toFraction(bits) * logEventCount));
    }

    private static double toFraction(long bits) {
        return (bits >>> 11) * 0x1p-53;
    }

    private static int drawBelow(long bits, int salt, int bound) {
        return Hashes.scaleBits(Hashes.mixBits(bits + salt), bound);
    }

    /** A cart of a negative period was never held. */
    private Draw drawCart(int region, long period, int position) {
        long number = FIRST_CART_NUMBER + (period * PERIOD_CARTS + position) * regionCount + region;
        long bits = Hashes.mixBits(seed + number * 0x9E3779B97F4A7C15L);
        int rank = !isEven && (bits & 1) == 0 ? 0 : drawColdRank(bits);
        int secondRank = drawBelow(bits, 1, 100) < SPANNING_PERCENT ? drawColdRank(Hashes.mixBits(bits + 2)) : rank;
        long ownerNumber = drawBelow(bits, 3, 100) == 0
                ? 2 * FIRST_CART_NUMBER + drawBelow(bits, 4, FREQUENT_OWNER_COUNT)
                : number;
        boolean isBundle = bundlePercent > 0 && drawBelow(bits, 14, 100) < bundlePercent;
        return new Draw(catalog.createId(number), catalog.createId(ownerNumber), rank, secondRank, isBundle, bits);
    }

    private List<Long> listEvents(Draw cart) {
        if (cart.isBundle) {
            return bundles.listEvents(cart.rank, cart.bits);
        }
        return cart.secondRank == cart.rank
                ? IdList.wrap(catalog.getEventId(cart.rank))
                : IdList.wrap(catalog.getEventId(cart.rank), catalog.getEventId(cart.secondRank));
    }

    private List<Item> drawItems(Draw cart, long bits) {
        if (cart.isBundle) {
            return bundles.drawItems(cart.rank, cart.bits, bits);
        }
        return cart.secondRank == cart.rank
                ? List.of(drawItem(cart.rank, bits))
                : List.of(drawItem(cart.rank, bits), drawItem(cart.secondRank, ~bits));
    }

    private Item drawItem(int rank, long bits) {
        int decile = drawBelow(bits, 5, 10);
        int count = decile < 8 ? 1 + decile / 4 : decile - 5;
        long eventId = catalog.getEventId(rank);
        int offset = drawBelow(bits, 6, catalog.getCapacity(rank));
        if (offset >= catalog.getSeatedCapacity(rank)) {
            return Item.ofCount(eventId, catalog.getSeatedSectionCount(rank), count);
        }
        int section = offset / PlatformCatalog.SECTION_SEATS;
        if (drawBelow(bits, 7, 100) >= NAMED_PERCENT) {
            return Item.ofCount(eventId, section, count);
        }
        int soldCount = catalog.countSoldSeats(rank, section);
        int startCount = catalog.getSectionCapacity(rank, section) - soldCount - count + 1;
        return new Item(eventId, section, soldCount + drawBelow(bits, 8, startCount), count);
    }

    /** Returns the share of an event's carts that request {@code capacityShare} of its seats among {@code totalCarts}. */
    private double computeShare(int rank, double capacityShare, double totalCarts) {
        return capacityShare * catalog.getCapacity(rank) / MEAN_SEATS_PER_CART / (totalCarts * getTrafficShare(rank));
    }

    private double computeShare(Draw cart, double capacityShare, double totalCarts) {
        double share = computeShare(cart.rank, capacityShare, totalCarts);
        return cart.isBundle
                ? Math.min(share, capacityShare * bundles.countCartsForAllSeats() / (totalCarts * bundlePercent / 100))
                : share;
    }

    private Fate drawFate(Draw cart, int position) {
        double fraction = toFraction(Hashes.mixBits(cart.bits + 9));
        fraction -= Math.min(0.3, computeShare(cart, 0.1, cartCount));
        if (fraction < 0) {
            return Fate.PURCHASED;
        }
        fraction -= Math.min(0.05, computeShare(cart, 0.03, cartRate * HOLD_TTL_MILLIS / 1e3));
        if (fraction < 0) {
            return Fate.ABANDONED;
        }
        // An event retains its refunded carts, up to its budget.
        return position == 0 && fraction < Math.min(0.2, PERIOD_CARTS * computeShare(cart, 1, cartCount))
                ? Fate.REFUNDED
                : Fate.RELEASED;
    }

    Hold createHold(int region, long period, int position, long unixMillis) {
        Draw cart = drawCart(region, period, position);
        return new Hold(
                cart.cartId,
                cart.owner,
                HOLD_TTL_MILLIS,
                "",
                unixMillis + NOT_AFTER_MILLIS,
                drawItems(cart, cart.bits));
    }

    CatalogCommand createEnd(int region, long period, int position) {
        Draw cart = drawCart(region, period - distance, position);
        return switch (drawFate(cart, position)) {
            case PURCHASED, REFUNDED -> new Purchase(cart.cartId, cart.owner, listEvents(cart), 0);
            case ABANDONED -> new ReadCart(cart.cartId, cart.owner, listEvents(cart));
            case RELEASED -> new Release(cart.cartId, cart.owner, listEvents(cart), 0);
        };
    }

    /** Returns true if a cart that {@link #createEnd} releases has no command but that and its hold. */
    boolean hasOnlyHoldAndRelease(long cartId) {
        long cartIndex = Math.floorDiv(cartId - catalog.createId(FIRST_CART_NUMBER), regionCount);
        return Math.floorMod(cartIndex, PERIOD_CARTS) != CHANGED_POSITION;
    }

    /** Returns the refund of a recent purchase, a command on a loaded cart, or one on a cart that is still held. */
    CatalogCommand createOtherCommand(int region, long period) {
        Draw purchased = drawCart(region, period - 2 * distance, 0);
        if (drawFate(purchased, 0) == Fate.REFUNDED) {
            return new Refund(purchased.cartId, purchased.owner, listEvents(purchased), 0);
        }
        Draw cart = drawCart(region, period - distance / 2, CHANGED_POSITION);
        long bits = Hashes.mixBits(cart.bits + 10);
        if (toFraction(bits) < Math.min(0.5, computeShare(cart.rank, 0.1, cartCount / PERIOD_CARTS))) {
            return createLoadedCartCommand(cart, bits);
        }
        return switch (drawBelow(bits, 11, 4)) {
            case 0 -> new ReadCart(cart.cartId, cart.owner, listEvents(cart));
            case 1 -> new Exchange(cart.cartId, cart.owner, listEvents(cart), 1, "", drawItems(cart, bits));
            default -> new Extend(cart.cartId, cart.owner, listEvents(cart), 1, HOLD_TTL_MILLIS);
        };
    }

    /** A second command on the same cart fails like a late repetition. */
    private CatalogCommand createLoadedCartCommand(Draw other, long bits) {
        SoldCart cart = catalog.createSoldCart(other.rank, drawBelow(bits, 12, catalog.countSoldCarts(other.rank)));
        List<Long> events = List.of(catalog.getEventId(other.rank));
        return switch (drawBelow(bits, 13, 4)) {
            case 0 -> new Refund(cart.cartId(), cart.owner(), events, 0);
            case 1 -> new Transfer(cart.cartId(), cart.owner(), events, 1, other.owner);
            case 2 -> new Exchange(cart.cartId(), cart.owner(), events, 1, "", List.of(drawItem(other.rank, bits)));
            default -> new Scan(cart.cartId(), cart.owner(), events, 0, 0);
        };
    }
}
