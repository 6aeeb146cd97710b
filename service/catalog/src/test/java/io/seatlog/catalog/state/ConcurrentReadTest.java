package io.seatlog.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogView.SectionMap;
import io.seatlog.catalog.Item;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Stale reads of events take no lock. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConcurrentReadTest extends CatalogDriver {
    private static final int EVENT_COUNT = 4;
    private static final long START_MS = 1_800_000_000_000L;

    private final AtomicBoolean isDone = new AtomicBoolean();

    @Test
    void readOfAnUnchangingEventDoesNotWaitForTheExecutor() {
        createEvents(0, 0, 1);
        buyCart(9, 42, bestSeats(1, 2));

        synchronized (catalog) {
            assertThat(CompletableFuture.supplyAsync(() -> getCounts(1, 0)).join())
                    .containsExactly(38, 0, 2, 0);
            assertThat(CompletableFuture.supplyAsync(() -> catalog.isChanging(catalog.getChangeCount(1)))
                            .join())
                    .isFalse();
        }
    }

    /** Each cart holds one seat and the one 20 seats later, so a map of a state between two commands has equal halves. */
    @Test
    void readSeesNoPartOfACommandACleanupOrARestore() {
        createEvents(0, 0, 1, 2, 3, 4);
        var corruptionCount = new AtomicInteger();
        catalog.setCorruptionHandler(_ -> corruptionCount.incrementAndGet());
        List<CompletableFuture<Integer>> readers = List.of(
                CompletableFuture.supplyAsync(
                        () -> checkMaps(START_MS), task -> Thread.ofPlatform().start(task)),
                CompletableFuture.supplyAsync(
                        () -> checkMaps(START_MS + 1000 * DAY_MS),
                        task -> Thread.ofPlatform().start(task)));

        var random = new Random(1);
        for (int cartId = 1; cartId < 40_000 && readers.stream().noneMatch(CompletableFuture::isDone); cartId++) {
            long eventId = 1L + random.nextInt(EVENT_COUNT);
            int seat = random.nextInt(20);
            Item[] items = {namedSeats(eventId, seat, 1), namedSeats(eventId, seat + 20, 1)};
            execute(createHold(cartId, cartId, items));
            if (random.nextBoolean()) {
                execute(new Release(cartId, cartId, List.of(eventId), 0));
            }
            if (cartId % 20 == 0) {
                advanceAndClean(random.nextBoolean() ? TTL_MS / 2 : 2 * Cart.GRACE_MS);
            }
            if (cartId % 2_000 == 0) {
                catalog.restoreSnapshot(catalog.captureSnapshot());
            }
        }
        isDone.set(true);

        readers.forEach(reader -> assertThat(reader.join()).isPositive());
        assertThat(corruptionCount).hasValue(0);
    }

    /** Returns the number of maps. Long after {@link #START_MS}, every hold has expired. */
    private int checkMaps(long readMs) {
        int mapCount = 0;
        while (!isDone.get()) {
            try {
                SectionMap map = catalog.findSectionMap(1 + mapCount % EVENT_COUNT, 0, readMs)
                        .orElseThrow();
                byte[] states = map.states();
                int heldCount = 0;
                for (int index = 0; index < states.length / 2; index++) {
                    assertThat(states[index]).isEqualTo(states[index + states.length / 2]);
                    heldCount += 2 * Integer.bitCount(states[index]);
                }
                assertThat(heldCount).isEqualTo(map.summary().heldCount());
                assertThat(readMs == START_MS || heldCount == 0).isTrue();
                mapCount++;
            } catch (CatalogRestoringException _) {
                Thread.onSpinWait();
            }
        }
        return mapCount;
    }
}
