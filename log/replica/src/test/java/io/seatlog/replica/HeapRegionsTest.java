package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapRegionsTest {
    @ParameterizedTest
    @CsvSource({"1, 1024, 210", "2, 1024, 210", "1, 512, 210", "4, 1024, 70", "8, 1024, 0", "1, 256, 70", "1, 64, 0"})
    void padsPartsToRegions(long regionMib, int partKib, long expectedMib) {
        assertThat(new HeapRegions(regionMib << 20).computePaddingBytes(210 << 20, partKib << 10))
                .isEqualTo(expectedMib << 20);
    }
}
