package io.seatlog.applier;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BucketRangesTest {
    @Test
    void matchesBitSetBelowRangeLimit() {
        var random = new SplittableRandom(1);
        var expected = new BitSet();
        BucketRanges ranges = BucketRanges.EMPTY;
        for (int step = 0; step < 500; step++) {
            int added = random.nextInt(100);
            expected.set(added);
            ranges = ranges.addNumber(added);
            if (step % 20 == 0) {
                int end = random.nextInt(1, 101);
                expected.clear(end, 100);
                ranges = ranges.selectBelow(end);
            }
            var output = new ByteWriter(16);
            ranges.encodeRanges(output);
            ranges = BucketRanges.decodeRanges(ByteReader.wrap(output.toByteArray()));

            assertThat(LongStream.rangeClosed(0, 100)
                            .filter(ranges::containsNumber)
                            .toArray())
                    .isEqualTo(expected.stream().asLongStream().toArray());
        }
    }

    @Test
    void keepsEveryNumberAndRecentGapAboveRangeLimit() {
        long[] numbers = LongStream.concat(LongStream.range(0, 1000).map(day -> day * 10_000), LongStream.of(9_990_100))
                .toArray();
        BucketRanges ranges = BucketRanges.EMPTY;
        for (long number : numbers) {
            ranges = ranges.addNumber(number);
        }

        assertThat(ranges.listTimeRanges()).hasSize(BucketRanges.MAX_RANGE_COUNT);
        assertThat(LongStream.of(numbers)).allMatch(ranges::containsNumber);
        assertThat(ranges.containsNumber(9_990_050)).isFalse();
    }
}
