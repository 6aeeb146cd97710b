package io.seatlog.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

class SortedLongMapTest {
    private record Value(long key, int step) {}

    /** The maps grow to many chunks, by appending or by random insertions, and ranges span several chunks. */
    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void behavesLikeTreeMap(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var map = new SortedLongMap<Value>();
        var expected = new TreeMap<Long, Value>();
        int appendPercent = random.nextInt(100);
        long maxKey = random.nextLong(1, 1_000);
        for (int step = 0; step < 2_000; step++) {
            long key = random.nextInt(100) < appendPercent ? ++maxKey : random.nextLong(maxKey);
            if (random.nextInt(4) > 0) {
                expected.put(key, new Value(key, step));
                map.put(key, expected.get(key));
            } else {
                long after = random.nextLong(-50, maxKey);
                long through = after + random.nextInt(-1, random.nextInt(60) == 0 ? 800 : 4);
                map.removeRange(after, through);
                expected.subMap(after, false, Math.max(after, through), true).clear();
            }
            assertSameContent(map, expected, random.nextLong(-2, maxKey + 2), random.nextLong(-2, maxKey + 2));
        }
    }

    private static void assertSameContent(
            SortedLongMap<Value> map, NavigableMap<Long, Value> expected, long after, long through) {
        List<Value> range = List.copyOf(
                expected.subMap(after, false, Math.max(after, through), true).values());
        assertThat(map.getSize()).isEqualTo(expected.size());
        assertThat(map.getFirst()).isSameAs(getValue(expected.firstEntry()));
        assertThat(map.getLast()).isSameAs(getValue(expected.lastEntry()));
        assertThat(map.get(after)).isSameAs(expected.get(after));
        assertThat(map.getFloor(after)).isSameAs(getValue(expected.floorEntry(after)));
        assertThat(map.getHigher(after)).isSameAs(getValue(expected.higherEntry(after)));
        assertThat(map.findLast(value -> value.key <= through)).isSameAs(getValue(expected.floorEntry(through)));
        assertThat(map.listValues(after, through)).isEqualTo(range);
        assertThat(map.countKeys(after, through)).isEqualTo(range.size());
    }

    private static @Nullable Value getValue(Map.@Nullable Entry<Long, Value> entry) {
        return entry == null ? null : entry.getValue();
    }
}
