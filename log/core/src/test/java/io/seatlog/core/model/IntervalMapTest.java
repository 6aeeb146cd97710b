package io.seatlog.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class IntervalMapTest {
    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void behavesLikeMapOfTimestamps(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var map = new IntervalMap<Integer>();
        var expected = new HashMap<Long, Integer>();
        for (int step = 0; step < 40; step++) {
            Interval change = createInterval(random);
            if (random.nextInt(4) > 0) {
                int value = random.nextInt(3);
                map.merge(change, value, IntervalMapTest::combineValues);
                for (long timestamp = change.after() + 1; timestamp <= change.through(); timestamp++) {
                    expected.merge(timestamp, value, IntervalMapTest::combineValues);
                }
            } else {
                map.remove(change);
                expected.keySet().removeIf(timestamp -> timestamp > change.after() && timestamp <= change.through());
            }

            for (Interval bounds : List.of(createInterval(random), new Interval(0, 60))) {
                assertThat(map.listEntries(bounds)).isEqualTo(listRuns(expected, bounds));
                assertThat(map.get(bounds.after())).isEqualTo(expected.get(bounds.after()));
            }
        }
    }

    /** Not commutative, so that swapped arguments fail. */
    private static int combineValues(int oldValue, int newValue) {
        return (2 * oldValue + newValue) % 3;
    }

    /** The interval may be empty or inverted. */
    private static Interval createInterval(SplittableRandom random) {
        long after = random.nextLong(40);
        return new Interval(after, after + random.nextInt(-2, 12));
    }

    private static List<IntervalMap.Entry<Integer>> listRuns(Map<Long, Integer> values, Interval bounds) {
        List<IntervalMap.Entry<Integer>> runs = new ArrayList<>();
        for (long timestamp = bounds.after() + 1; timestamp <= bounds.through(); timestamp++) {
            Integer value = values.get(timestamp);
            if (value != null) {
                boolean isContinued = !runs.isEmpty() && value.equals(values.get(timestamp - 1));
                long after = isContinued ? runs.removeLast().interval().after() : timestamp - 1;
                runs.add(new IntervalMap.Entry<>(new Interval(after, timestamp), value));
            }
        }
        return runs;
    }
}
