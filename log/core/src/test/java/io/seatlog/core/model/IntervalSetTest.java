package io.seatlog.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class IntervalSetTest {
    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void behavesLikeBitSet(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var set = new IntervalSet();
        var expected = new BitSet();
        for (int step = 0; step < 40; step++) {
            Interval change = createInterval(random);
            if (random.nextInt(3) > 0) {
                set.add(change);
                expected.or(convertToBits(change));
            } else {
                set.remove(change);
                expected.andNot(convertToBits(change));
            }

            Interval bounds = createInterval(random);
            BitSet present = convertToBits(bounds);
            present.and(expected);
            BitSet absent = convertToBits(bounds);
            absent.andNot(expected);
            assertThat(set.listIntervals()).isEqualTo(listRuns(expected));
            assertThat(set.listIntervals(bounds)).isEqualTo(listRuns(present));
            assertThat(set.listGaps(bounds)).isEqualTo(listRuns(absent));
            assertThat(set.encloses(bounds)).isEqualTo(absent.isEmpty());
            assertThat(set.contains(bounds.after())).isEqualTo(expected.get((int) bounds.after()));
            assertThat(set.getPrefixEnd()).isEqualTo(expected.nextClearBit(1) - 1);
            assertThat(set.getMaximum()).isEqualTo(Math.max(0, expected.length() - 1));
        }
    }

    /** The interval may be empty or inverted. */
    private static Interval createInterval(SplittableRandom random) {
        int after = Math.max(0, random.nextInt(-3, 40));
        return new Interval(after, after + random.nextInt(-2, 10));
    }

    private static BitSet convertToBits(Interval interval) {
        var bits = new BitSet();
        LongStream.rangeClosed(interval.after() + 1, interval.through())
                .forEach(timestamp -> bits.set((int) timestamp));
        return bits;
    }

    private static List<Interval> listRuns(BitSet bits) {
        List<Interval> runs = new ArrayList<>();
        for (int start = bits.nextSetBit(0); start >= 0; start = bits.nextSetBit(bits.nextClearBit(start))) {
            runs.add(new Interval(start - 1, bits.nextClearBit(start) - 1));
        }
        return runs;
    }
}
