package io.seatlog.bench.load;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapReservationTest {
    @Test
    void refusesAHeapWithoutSpaceForCommandsInFlight() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> HeapReservation.checkHeapSize(88_000_000, 1_000_000, 2L << 30))
                .withMessageContainingAll("88000000 commands", "the limit is 2048 MiB", "-Xmx");
    }

    @ParameterizedTest
    @CsvSource({"100000, 10000, 256", "720000000, 400000, 20480", "186000000, 12000000, 12288"})
    void acceptsRunsThatFit(long commandCount, double rate, long heapMib) {
        assertThatNoException().isThrownBy(() -> HeapReservation.checkHeapSize(commandCount, rate, heapMib << 20));
    }
}
