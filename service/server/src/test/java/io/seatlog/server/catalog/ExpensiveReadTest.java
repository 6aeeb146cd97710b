package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.api.CartPage;
import io.seatlog.api.ListCartsRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExpensiveReadTest implements StateClock {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private final Catalog catalog = new Catalog(100_000);
    private final AtomicLong nanos = new AtomicLong();
    private final ViewReader reader = new ViewReader(catalog, this, nanos::get);

    private record Listing(CartPage page, Thread thread) {}

    @Override
    public long readStateMillis() {
        return NOW_MILLIS;
    }

    @Override
    public long readCurrentMillis() {
        return NOW_MILLIS;
    }

    @Test
    void aListThatSkipsManyCartsRunsOnAnotherThreadWithTheSameResult() throws Exception {
        executeCommand(new CatalogCommand.CreateEvent(1, List.of(Section.createGeneral(50_000))));
        executeCommand(new CatalogCommand.CreateEvent(2, List.of(Section.createGeneral(1))));
        long lastCartId = 2 * ViewReader.MAX_BOUNDED_WORK;
        for (long cartId = 1; cartId <= lastCartId; cartId++) {
            long eventId = cartId < lastCartId ? 1 : 2;
            executeCommand(new CatalogCommand.Hold(cartId, 42, 1_000, List.of(Item.ofCount(eventId, 0, 1))));
        }
        assertThat(listCarts().thread).isSameAs(Thread.currentThread());

        executeCommand(new CatalogCommand.ArchiveEvent(1, 0));
        Listing listing = listCarts();
        assertThat(listing.thread).isNotSameAs(Thread.currentThread());
        assertThat(listing.page.getCartsList()).extracting("cartId").containsExactly(lastCartId);
        assertThat(listing.page.getNextAfter()).isZero();
    }

    @Test
    void aPoolRefusesWhatItCannotQueueOrStartInTime() {
        var pool = new ReadPool("test-reader-", 1, nanos::get);
        var started = new CountDownLatch(1);
        var released = new CountDownLatch(1);
        CompletableFuture<Integer> first = pool.submitTask(() -> {
            started.countDown();
            Uninterruptibles.awaitUninterruptibly(released);
            return CompletableFuture.completedFuture(1);
        });
        Uninterruptibles.awaitUninterruptibly(started);
        List<CompletableFuture<Integer>> others = Stream.generate(
                        () -> pool.submitTask(() -> CompletableFuture.completedFuture(2)))
                .limit(ReadPool.MAX_QUEUED_COUNT + 1)
                .toList();
        assertThat(others.getLast()).isCompletedExceptionally();
        assertThat(others.getFirst()).isNotDone();
        nanos.set(ReadPool.MAX_WAIT_NANOS + 1);
        released.countDown();
        assertThat(first.join()).isEqualTo(1);
        others.forEach(other -> assertThatThrownBy(other::join).hasMessageContaining("RESOURCE_EXHAUSTED"));
    }

    private Listing listCarts() throws Exception {
        var request = ListCartsRequest.newBuilder().setOwner(42).build();
        return reader.runRead(
                        views -> new Listing(views.listCarts(request).content().getMessage(), Thread.currentThread()))
                .get();
    }

    private void executeCommand(CatalogCommand command) {
        assertThat(catalog.executeCommand(command, NOW_MILLIS, NOW_MILLIS).status())
                .isEqualTo(CatalogStatus.OK);
    }
}
