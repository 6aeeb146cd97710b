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
    @CsvSource({"2000, 8000, 2640", "5000, 8000, 6000", "7000, 8000, 8000", "12000, 20000, 13280", "0, 256, 256"})
    void limitIsAMarginAboveTheLiveDataWithinTheMaximumHeap(long liveMib, long maxHeapMib, long expectedMib) {
        assertThat(SoftHeapLimit.computeLimitBytes(liveMib << 20, 0, maxHeapMib << 20))
                .isEqualTo(expectedMib << 20);
    }

    @ParameterizedTest
    @CsvSource({
        "2000, 100, 2640",
        "5000, 500, 7000",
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

    @Test
    void limitIsAtLeastTheWorkingHeap() {
        assertThat(SoftHeapLimit.computeLimitBytes(0, 0, Long.MAX_VALUE)).isEqualTo(HeapPreTouch.WORKING_HEAP_BYTES);
    }
}
