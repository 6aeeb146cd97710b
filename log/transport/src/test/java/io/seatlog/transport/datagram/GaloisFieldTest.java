package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class GaloisFieldTest {
    @Property(seed = "1", tries = 200)
    void combinationEqualsSumOfByteProducts(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 40) int symbolCount,
            @ForAll @IntRange(max = 100) int length) {
        var random = new Random(seed);
        int[] coefficients = random.ints(symbolCount, 0, 256).toArray();
        byte[][] symbols = new byte[symbolCount][];
        byte[] expected = new byte[length];
        for (int index = 0; index < symbolCount; index++) {
            symbols[index] = new byte[index % 3 == 2 ? random.nextInt(length + 1) : length];
            random.nextBytes(symbols[index]);
            for (int offset = 0; offset < symbols[index].length; offset++) {
                expected[offset] ^= (byte) GaloisField.multiply(coefficients[index], symbols[index][offset] & 0xff);
            }
        }
        assertThat(GaloisField.combineSymbols(coefficients, symbols)).isEqualTo(expected);
    }
}
