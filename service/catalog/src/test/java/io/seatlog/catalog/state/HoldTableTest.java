package io.seatlog.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.ReadBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HoldTableTest {
    private record Entry(long key, long value) {
        long getDeadlineMs() {
            return HoldTable.getDeadlineMs(value);
        }
    }

    private long[] table = HoldTable.EMPTY;
    private int eventSlot;

    /** Few IDs give long clusters, equal entries, and clusters that wrap around the table's end. */
    @Test
    void behavesLikeAMultiset() {
        for (long seed = 0; seed < 100; seed++) {
            var random = new SplittableRandom(seed);
            int idCount = 1 << random.nextInt(1, 12);
            List<Entry> expected = new ArrayList<>();
            table = HoldTable.EMPTY;
            for (long nowMs = 1; nowMs < 400; nowMs += random.nextInt(1, 60)) {
                for (int count = random.nextInt(200); count > 0; count--) {
                    expected.add(addEntry(random.nextInt(idCount), random.nextInt(3), nowMs + random.nextInt(1, 100)));
                }
                for (int count = random.nextInt(30); count > 0 && !expected.isEmpty(); count--) {
                    Entry entry = expected.remove(random.nextInt(expected.size()));
                    HoldTable.removeHold(table, entry.key, entry.value);
                }
                checkExpiry(expected, nowMs);
            }
        }
    }

    private void checkExpiry(List<Entry> entries, long nowMs) {
        List<Entry> expired =
                entries.stream().filter(entry -> entry.getDeadlineMs() <= nowMs).toList();
        entries.removeAll(expired);
        List<Entry> visited = new ArrayList<>();
        HoldTable.visitExpiredEntries(
                table, nowMs, ReadBudget.createUnlimited(), (key, value) -> visited.add(new Entry(key, value)));
        assertThat(visited).containsExactlyInAnyOrderElementsOf(expired);
        visited.clear();
        HoldTable.removeExpiredEntries(table, nowMs, (key, value) -> visited.add(new Entry(key, value)));
        assertThat(HoldTable.getEarliestDeadlineMs(table)).isGreaterThan(nowMs);
        assertThat(visited).containsExactlyInAnyOrderElementsOf(expired);
        table = HoldTable.shrinkTable(table, eventSlot);
        assertThat(HoldTable.getSize(table)).isEqualTo(entries.size());
    }

    @Test
    void aMassExpiryScansEachBlockOnceAndShrinksTheTableAtOnce() {
        for (int cartId = 1; cartId <= 100_000; cartId++) {
            addEntry(cartId, cartId, cartId <= 100 ? 20 : 10);
        }
        int capacity = HoldTable.getCapacity(table);
        assertThat(HoldTable.removeExpiredEntries(table, 10, (_, _) -> {})).isLessThanOrEqualTo(capacity / 8);
        assertThat(HoldTable.getSize(table)).isEqualTo(100);
        assertThat(Long.BYTES * HoldTable.shrinkTable(table, eventSlot).length)
                .isLessThanOrEqualTo(100 * HoldTable.MAX_BYTES_PER_HOLD);
    }

    @Test
    void theLargeTablesOfOneCartsEventsChangeTheirSizeForDifferentCarts() {
        List<Integer> growthSizes = new ArrayList<>();
        List<Integer> shrinkSizes = new ArrayList<>();
        for (eventSlot = 1; eventSlot <= 64; eventSlot++) {
            table = HoldTable.EMPTY;
            List<Entry> entries = new ArrayList<>();
            while (HoldTable.getCapacity(table) < 4_096) {
                entries.add(addEntry(entries.size(), 0, 1));
            }
            growthSizes.add(entries.size());
            while (HoldTable.getCapacity(table) == 4_096) {
                Entry entry = entries.removeLast();
                HoldTable.removeHold(table, entry.key, entry.value);
                table = HoldTable.shrinkTable(table, eventSlot);
            }
            shrinkSizes.add(entries.size());
        }
        assertThat(growthSizes).doesNotHaveDuplicates();
        assertThat(shrinkSizes).doesNotHaveDuplicates();
    }

    private Entry addEntry(long cartId, int offset, long deadlineMs) {
        long run = PackedItem.packItem(0, offset, 1, 0);
        var entry = new Entry(HoldTable.createKey(cartId, run, 0), HoldTable.createValue(deadlineMs, run, 0));
        table = HoldTable.addHold(table, eventSlot, entry.key, entry.value);
        return entry;
    }
}
