package io.seatlog.server.heap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
    @Test
    void liveDataChangesOnlyAfterAMajorCycle() {
        var majorCycleCount = new AtomicLong();
        var usedBytes = new AtomicLong(100);
        var sampler = new SoftHeapLimit.LiveDataSampler(majorCycleCount::get, usedBytes::get);
        assertThat(sampler.getLiveBytes()).isEqualTo(100);

        usedBytes.set(900);
        assertThat(sampler.getLiveBytes()).isEqualTo(100);

        usedBytes.set(300);
        majorCycleCount.incrementAndGet();
        assertThat(sampler.getLiveBytes()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"2000, 8000, 2448", "5000, 8000, 6000", "7000, 8000, 8000", "12000, 20000, 13280", "0, 256, 256"})
    void limitIsAMarginAboveTheLiveDataWithinTheMaximumHeap(long liveMib, long maxHeapMib, long expectedMib) {
        assertThat(SoftHeapLimit.computeLimitBytes(liveMib << 20, 0, maxHeapMib << 20))
                .isEqualTo(expectedMib << 20);
    }

    @ParameterizedTest
    @CsvSource({
        "2000, 100, 2448",
        "5000, 488, 7000",
        "8000, 5000, 11072",
        "2000, 5000, 3536",
        "1500, 5000, 2580",
        "1280, 5000, 2048"
    })
    void marginFollowsTheAllocationRateWithinABoundThatRisesWithTheLiveData(
            long liveMib, long mibPerSecond, long expectedMib) {
        assertThat(SoftHeapLimit.computeLimitBytes(liveMib << 20, mibPerSecond << 20, Long.MAX_VALUE))
                .isEqualTo(expectedMib << 20);
    }

    /** The rates and the live data are those of the scenarios. With the JVM's own 500 MiB, the first three must stay below 3 GiB. */
    @ParameterizedTest
    @CsvSource({
        "the source of a snapshot, 1640, 390, 12, 2088",
        "a peer's catch-up, 1550, 900, 12, 2048",
        "a client that reads nothing, 1810, 250, 15, 2258",
        "the peak of events and carts, 2400, 450, 31, 3936"
    })
    void onlyTheGarbageOfAHighLoadWidensTheMargin(
            String load, long liveMib, long allocatedMibPerSecond, long commandMibPerSecond, long expectedMib) {
        var rate = new SoftHeapLimit.AllocationRate();
        for (int sample = 0; sample < 3; sample++) {
            rate.recordSample(allocatedMibPerSecond << 20, commandMibPerSecond << 20, 1_000);
        }

        assertThat(SoftHeapLimit.computeLimitBytes(liveMib << 20, rate.getSustainedBytesPerSecond(), Long.MAX_VALUE))
                .as(load)
                .isEqualTo(expectedMib << 20);
    }

    @Test
    void limitIsAtLeastTheWorkingHeap() {
        assertThat(SoftHeapLimit.computeLimitBytes(0, 0, Long.MAX_VALUE)).isEqualTo(HeapPreTouch.WORKING_HEAP_BYTES);
    }
}
