package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner with hundreds of held carts at the limits of two groups, for whom the catalog keeps an index. */
class LargeOwnerTest {
    private static final long CAPACITY = 100_000;
    private static final List<Long> EVENTS = List.of(1L, 2L, 3L, 4L);
    private static final long OWNER = 7;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void resultsMatchTheModel(long seed) {
        var random = new SplittableRandom(seed);
        var model = new CatalogModel(CAPACITY);
        var catalog = new Catalog(CAPACITY);
        long nowMs = 1_800_000_000_000L;
        int exceededCount = 0;
        for (int index = 0; index < 6_000; index++) {
            // The pause lets all holds expire and be dropped, and with them the index.
            nowMs += index == 4_000 ? 1_000_000 : random.nextInt(200);
            CatalogCommand command = index < EVENTS.size() ? createEvent(index + 1) : drawCommand(index, random);
            CatalogResult expected = model.executeCommand(command, nowMs, nowMs);
            catalog.onWatermarkAdvanced((nowMs - 1) * 1000);
            assertThat(catalog.executeCommand(command, nowMs, nowMs))
                    .as("%s", command)
                    .isEqualTo(expected);
            exceededCount += expected.status() == CatalogStatus.LIMIT_EXCEEDED ? 1 : 0;
            if (index == 2_000) {
                catalog.restoreSnapshot(catalog.captureSnapshot());
            }
        }
        assertThat(exceededCount).isBetween(300, 3_000);
    }

    /** Events 2 and 3 share a group, and event 4 has no limit. */
    private static CreateEvent createEvent(long eventId) {
        long group = eventId == 4 ? 0 : 1 + eventId / 2;
        return new CreateEvent(
                eventId, EventState.OPEN, 0, group, group == 0 ? 0 : 200, 0, List.of(Section.createGeneral(10_000)));
    }

    private static CatalogCommand drawCommand(long index, SplittableRandom random) {
        long cartId = Math.max(1, index - random.nextInt(200));
        long ttlMs = 1 + random.nextLong(100_000);
        int percent = random.nextInt(100);
        if (percent < 60) {
            return new Hold(index, OWNER, ttlMs, drawItems(random));
        }
        if (percent < 75) {
            return new Extend(cartId, OWNER, EVENTS, 0, ttlMs);
        }
        if (percent < 90) {
            return new Exchange(cartId, OWNER, EVENTS, 1, "", drawItems(random));
        }
        return percent < 99 ? new Release(cartId, OWNER, EVENTS, 0) : new Purchase(cartId, OWNER, EVENTS, 0);
    }

    private static List<Item> drawItems(SplittableRandom random) {
        List<Item> items = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            items.add(Item.ofCount(random.nextInt(1, 5), 0, random.nextInt(1, 4)));
        }
        return items;
    }
}
