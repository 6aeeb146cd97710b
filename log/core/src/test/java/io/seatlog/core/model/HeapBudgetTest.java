package io.seatlog.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
    @ParameterizedTest
    @CsvSource({
        "450, 46, 84, 17",
        "512, 46, 96, 17",
        "4096, 46, 512, 17",
        "8192, 1526, 512, 17",
        "1024, 85, 0, 65536",
        "32768, 46, 512, 17"
    })
    void allLimitsTogetherLeaveSlack(long heapMib, long stateMib, long listenerMib, int maxResultBytes) {
        var budget = HeapBudget.divideHeap(heapMib << 20, stateMib << 20, listenerMib << 20, maxResultBytes);

        long totalBytes = ((stateMib + listenerMib) << 20)
                + budget.maxStoreBytes()
                + budget.reserveBytes()
                + budget.getOpenReserveBytes()
                + budget.maxQueuedBytes()
                + budget.getMaxDeferredBytes()
                + budget.getMaxSendQueueBytes()
                + budget.maxDeduplicationBytes() * 5 / 4;
        assertThat(totalBytes >> 20).isLessThan(heapMib * 11 / 12);
        long fixedMib = 64;
        long retryIndexMib = 8;
        long collectorMib = (heapMib - fixedMib - listenerMib) / 9;
        assertThat((totalBytes >> 20) + fixedMib + retryIndexMib + collectorMib).isLessThanOrEqualTo(heapMib);
    }

    @ParameterizedTest
    @CsvSource({"350, 64, 65", "512, 96, 256", "2048, 384, 1024", "4096, 512, 2048", "32768, 512, 16384"})
    void startsWithTableThatEarlierReleaseAdmittedOnSameHeap(long heapMib, long listenerMib, long tableMib) {
        var budget = HeapBudget.divideHeap(heapMib << 20, 1 << 20, listenerMib << 20, 17);

        assertThatNoException().isThrownBy(() -> budget.storedLimits().checkTable(tableMib << 20));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> budget.storedLimits().checkTable((heapMib * 3 / 5) << 20));
    }

    @ParameterizedTest
    @ValueSource(longs = {512, 4_096, 32_768, 131_072})
    void startsWithEveryTableThatItAdmits(long heapMib) {
        var budget = HeapBudget.divideHeap(heapMib << 20, 1 << 20, 96 << 20, 17);
        assertThatNoException()
                .isThrownBy(() -> budget.storedLimits().checkTable(budget.maxDeduplicationBytes() / 8 * 9));
    }

    @Test
    void largestStoredTableFitsBesideAFullBacklog() {
        long heapBytes = 4L << 30;
        long stateBytes = 16 * 3_000_000;
        var budget = HeapBudget.divideHeap(heapBytes, stateBytes, 512 << 20, 17);
        long tableBytes = budget.storedLimits().maxTableBytes();

        long fixedBytes = 64 << 20;
        long totalBytes = fixedBytes
                + stateBytes
                + tableBytes
                + budget.computeMaxBacklogBytes(tableBytes)
                + budget.reserveBytes()
                + budget.getOpenReserveBytes();
        assertThat(totalBytes).isLessThan(heapBytes * 8 / 9);
        assertThat(budget.computeMaxBacklogBytes(budget.maxDeduplicationBytes() * 9 / 8))
                .isEqualTo(budget.maxStoreBytes());
    }

    @Test
    void documentedHeapHoldsTheReferenceLoad() {
        var budget = HeapBudget.divideHeap(4L << 30, 16 * 3_000_000, 624 << 20, 17);

        assertThat(budget.maxDeduplicationBytes()).isGreaterThan(400_000L * 60 * 40);
    }

    @Test
    void suggestedHeapSufficesIfListenersTakeAQuarterOfIt() {
        long stateBytes = 16 * 27_000_000L;
        String message = catchThrowable(() -> HeapBudget.divideHeap(256 << 20, stateBytes, 64 << 20, 17))
                .getMessage();
        long heapBytes = Long.parseLong(message.replaceAll(".*at least (\\d+)m", "$1")) << 20;

        assertThat(HeapBudget.divideHeap(heapBytes, stateBytes, heapBytes / 4, 17)
                        .maxStoreBytes())
                .isPositive();
    }

    @Test
    void rejectsStateThatDoesNotFit() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> HeapBudget.divideHeap(2L << 30, 16 * 100_000_000L, 512 << 20, 17))
                .withMessageContainingAll("2048 MiB", "1525 MiB", "-Xmx");
    }

    @Test
    void holdsThePeakOn500MillionSeatsWith24BytesEachAnd4GiB() {
        long seatCount = 500_000_000;
        var budget = HeapBudget.divideHeap(24 * seatCount + (4L << 30), 161 * seatCount / 8, 624 << 20, 17);

        assertThat(budget.maxDeduplicationBytes()).isGreaterThan(600_000L * 60 * 42);
    }
}
