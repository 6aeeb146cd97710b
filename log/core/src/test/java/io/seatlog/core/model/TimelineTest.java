package io.seatlog.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

class TimelineTest {
    private static final int MAX_TIMESTAMP = 60;

    /** An instance of coordinator 0 that covers coordinator 1 up to a third of its own timestamp. */
    private static final class Entry extends Timeline.Entry {
        Entry(long timestamp) {
            super(new Proposal(
                    new InstanceId(0, timestamp),
                    0,
                    TimestampVector.create(2, coordinator -> coordinator == 0 ? timestamp : timestamp / 3),
                    new Batch(new byte[0], 0)));
        }
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void behavesLikeSortedMap(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var timeline = new Timeline<Entry>();
        var expected = new TreeMap<Long, Entry>();
        for (int step = 0; step < 150; step++) {
            long timestamp = random.nextLong(1, MAX_TIMESTAMP);
            if (random.nextInt(8) == 0) {
                long through = timestamp + random.nextInt(-3, 15);
                timeline.removeEntries(timestamp, through);
                expected.keySet().removeIf(key -> key > timestamp && key <= through);
            } else if (expected.containsKey(timestamp)) {
                timeline.remove(expected.remove(timestamp));
            } else {
                expected.put(timestamp, new Entry(timestamp));
                timeline.add(expected.get(timestamp));
            }
            assertSameContent(timeline, expected, random.nextLong(MAX_TIMESTAMP), random.nextLong(MAX_TIMESTAMP));
        }
    }

    private static void assertSameContent(
            Timeline<Entry> timeline, NavigableMap<Long, Entry> expected, long after, long through) {
        assertThat(timeline.getSize()).isEqualTo(expected.size());
        assertThat(timeline.isEmpty()).isEqualTo(expected.isEmpty());
        assertThat(timeline.getFirst()).isSameAs(getValue(expected.firstEntry()));
        assertThat(timeline.getLast()).isSameAs(getValue(expected.lastEntry()));
        assertThat(timeline.get(after)).isSameAs(expected.get(after));
        assertThat(timeline.getFloor(after)).isSameAs(getValue(expected.floorEntry(after)));
        assertThat(timeline.getHigher(after)).isSameAs(getValue(expected.higherEntry(after)));
        assertThat(timeline.listEntries(after, through))
                .isEqualTo(List.copyOf(expected.subMap(after, false, Math.max(after, through), true)
                        .values()));
        assertThat(timeline.findLastNotCovering(new InstanceId(1, after / 2)))
                .isEqualTo(expected.keySet().stream()
                        .filter(key -> key / 3 < after / 2)
                        .reduce(0L, Math::max));
    }

    private static @Nullable Entry getValue(Map.@Nullable Entry<Long, Entry> entry) {
        return entry == null ? null : entry.getValue();
    }
}
