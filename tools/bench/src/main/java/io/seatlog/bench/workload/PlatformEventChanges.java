package io.seatlog.bench.workload;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The event commands of the {@link PlatformWorkload}. After a third of the measured run, the closed events open within a second.
 * After two thirds, a stadium is cancelled. Throughout, each region takes small events from their creation to their archiving.
 */
final class PlatformEventChanges {
    private static final int LIFECYCLE_STEPS = 11;
    private static final double STEP_SECONDS = 0.2;
    private static final int MIN_STEP_PERIODS = 4;
    private static final String CHANNEL = "presale";
    private static final long FIRST_CART_NUMBER = 1L << 37;

    private final PlatformCatalog catalog;
    private final int regionCount;
    private final long stepPeriods;
    private final long openingPeriod;
    private final long openingStride;
    private final long cancellationPeriod;

    PlatformEventChanges(
            PlatformCatalog catalog, int regionCount, double periodRate, long warmupPeriods, long measuredPeriods) {
        this.catalog = catalog;
        this.regionCount = regionCount;
        stepPeriods = Math.max(MIN_STEP_PERIODS, (long) (periodRate * STEP_SECONDS));
        openingPeriod = warmupPeriods + measuredPeriods / 3;
        openingStride = Math.max(1, (long) (periodRate * regionCount / Math.max(1, catalog.getClosedCount())));
        cancellationPeriod = warmupPeriods + 2 * measuredPeriods / 3;
    }

    @Nullable
    CatalogCommand findChange(int region, long period) {
        if (period == cancellationPeriod && region == 0 && catalog.getStadiumRank() >= 0) {
            return new CancelEvent(catalog.getEventId(catalog.getStadiumRank()), 0);
        }
        if (period >= openingPeriod && (period - openingPeriod) % openingStride == 0) {
            long openedCount = (period - openingPeriod) / openingStride * regionCount + region;
            if (openedCount < catalog.getClosedCount()) {
                return new OpenEvent(catalog.getEventId(catalog.getEventCount() - 1 - (int) openedCount), 1, 0);
            }
        }
        long step = period / stepPeriods;
        long rank = catalog.getEventCount() + step / LIFECYCLE_STEPS * regionCount + region;
        return period % stepPeriods == 0 && rank < PlatformCatalog.EVENT_IDS_PER_RUN - 1
                ? createStep((int) rank, (int) (step % LIFECYCLE_STEPS))
                : null;
    }

    private CatalogCommand createStep(int rank, int step) {
        long eventId = catalog.getEventId(rank);
        long cartId = catalog.createId(FIRST_CART_NUMBER + 2L * rank);
        List<Item> blockedItems = List.of(new Item(eventId, 0, 5, 10), Item.ofCount(eventId, 1, 20));
        return switch (step) {
            case 0 ->
                new CreateEvent(
                        eventId,
                        EventState.CLOSED,
                        0,
                        eventId,
                        4,
                        0,
                        List.of(Section.createSeated(List.of(8, 10, 12)), Section.createGeneral(70)));
            case 1 -> new Block(eventId, 0, CHANNEL, blockedItems);
            case 2 -> new ImportCarts(List.of(new SoldCart(cartId, cartId, List.of(new Item(eventId, 0, 0, 2)))));
            case 3 -> new OpenEvent(eventId, 0, 0);
            case 4 -> new Hold(cartId + 1, cartId, 1_000, CHANNEL, 0, List.of(Item.ofCount(eventId, 0, 2)));
            case 5 -> new Unblock(eventId, 0, CHANNEL, blockedItems);
            case 6 -> new CloseEvent(eventId, 0);
            case 7 -> new ReadEvent(eventId);
            case 8 -> new CancelEvent(eventId, 0);
            case 9 -> new ArchiveEvent(eventId, 0);
            default -> new RetireLimitGroup(eventId);
        };
    }
}
