package io.seatlog.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogKeys;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LaneScheduleTest extends CatalogDriver {
    private static final long CAPACITY = 1 << 20;
    private static final int SHARD_MASK = (1 << 14) - 1;

    @Test
    void onlyCommandsWithoutACommonEventOrShardGetSeparateLanes() {
        CatalogCommand first = createHold(1, 1, bestSeats(1, 1));
        assertThat(listLaneSizes(first, createHold(2, 2, bestSeats(2, 1)))).containsExactly(List.of(1, 1));
        for (CatalogCommand second : List.of(
                createHold(2, 2, bestSeats(2, 1), bestSeats(1, 1)),
                createHold(findIdInSameShard(1), 2, bestSeats(2, 1)),
                createHold(2, findIdInSameShard(1), bestSeats(2, 1)))) {
            assertThat(listLaneSizes(first, second)).as("%s", second).containsExactly(List.of(2));
        }
    }

    @Test
    void aCommandWithTheCatalogsKeyHasAWindowOfItsOwn() {
        assertThat(listLaneSizes(new ReadEvent(1), new ReadEvent(2), new ArchiveEvent(3, 0), new ReadEvent(4)))
                .containsExactly(List.of(1, 1), List.of(1), List.of(1));
    }

    @Test
    void theCleanupBesideAWindowLeavesTheShardsOfItsLanes() {
        var tables = new CatalogTables(CAPACITY, () -> {});
        var remover = new ReleasedCartRemover(tables.carts);
        long keptEntry = storeReleasedCart(tables, 1);
        remover.dueEntries.pushValue(keptEntry);
        remover.dueEntries.pushValue(storeReleasedCart(tables, 2));
        Window window = schedule(new ReadCart(findIdInSameShard(1), 9, List.of(1L)), new ReadEvent(2))
                .getWindows()
                .getFirst();
        remover.removeCarts(2, nowMs, window::usesCartShard);
        remover.publishChanges();
        assertThat(tables.carts.store.getCartCount()).isEqualTo(1);
        assertThat(remover.deferredEntries.popValue()).isEqualTo(keptEntry);
    }

    /** Returns its entry. */
    private static long storeReleasedCart(CatalogTables tables, long cartId) {
        var cart = new Cart();
        cart.cartId = cartId;
        cart.state = CartState.RELEASED;
        cart.itemCount = 1;
        tables.carts.store.storeCart(cart, tables.carts.store.freeSlots);
        return CartIndex.createEntry(IdHashes.hashId(cartId), cart.slot);
    }

    private static long findIdInSameShard(long id) {
        return LongStream.iterate(id + 1, other -> other + 1)
                .filter(other -> ((CatalogKeys.hashId(other) ^ CatalogKeys.hashId(id)) & SHARD_MASK) == 0)
                .findFirst()
                .orElseThrow();
    }

    private ScheduledCommands schedule(CatalogCommand... commands) {
        var schedule = new ScheduledCommands(commands.length, SHARD_MASK, 1);
        for (CatalogCommand command : commands) {
            schedule.addCommand(command, new CatalogKeys().load(command), nowMs, nowMs);
        }
        schedule.endWindow();
        return schedule;
    }

    private List<List<Integer>> listLaneSizes(CatalogCommand... commands) {
        return schedule(commands).getWindows().stream()
                .map(window -> window.lanes().stream().map(LaneWork::getCount).toList())
                .toList();
    }
}
