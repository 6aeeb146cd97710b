package io.seatlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Hold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlatformTrafficTest {
    private static final int EVENT_COUNT = 20;
    private static final int RATE = 9_000;

    private final PlatformCatalog catalog = new PlatformCatalog(EVENT_COUNT, 1);

    @Test
    void peakMultipliesTheRateAfterTheWarmup() {
        var traffic = new PlatformTraffic(false, 6, Duration.ofSeconds(1), Duration.ofSeconds(2), 0, 0);
        long[] countBySecond = new long[5];
        for (Workload.Arrivals arrivals = createWorkload(traffic).openArrivals(0); arrivals.advanceCursor(); ) {
            countBySecond[(int) (arrivals.getOffsetMicros() / 1_000_000)]++;
        }

        long[] expectedCounts = {RATE / 10, RATE, 6 * RATE, 6 * RATE, RATE};
        for (int second = 0; second < expectedCounts.length; second++) {
            assertThat(countBySecond[second]).isCloseTo(expectedCounts[second], withinPercentage(10));
        }
    }

    @Test
    void evenSpreadGivesEachEventTheSameShareOfTheHolds() {
        PlatformWorkload workload = createWorkload(PlatformTraffic.STEADY.withEvenSpread(true));
        long[] countByRank = new long[EVENT_COUNT];
        for (Workload.Arrivals arrivals = workload.openArrivals(0); arrivals.advanceCursor(); ) {
            if (workload.createCommand(arrivals.getIndex(), 1) instanceof Hold hold
                    && catalog.findRank(hold.items().getFirst().event()) >= 0) {
                countByRank[catalog.findRank(hold.items().getFirst().event())]++;
            }
        }

        long meanCount = Arrays.stream(countByRank).sum() / EVENT_COUNT;
        assertThat(meanCount).isGreaterThan(500);
        assertThat(Arrays.stream(countByRank)).allMatch(count -> Math.abs(count - meanCount) < meanCount / 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void retriesRepeatEarlierCommandsAndChangeNoOther(int regionCount) {
        Duration duration = Duration.ofSeconds(40);
        var steady = new PlatformWorkload(catalog, 1, RATE, Duration.ZERO, duration, regionCount);
        var workload = new PlatformWorkload(
                catalog, PlatformTraffic.STEADY.withRetries(3), 1, RATE, Duration.ZERO, duration, regionCount);
        Map<Long, Long> offsetsByIndex = new HashMap<>();
        for (int region = 0; region < regionCount; region++) {
            for (Workload.Arrivals arrivals = steady.openArrivals(region); arrivals.advanceCursor(); ) {
                offsetsByIndex.put(arrivals.getIndex(), arrivals.getOffsetMicros());
            }
        }
        Set<Long> indexes = new HashSet<>();
        int movedCount = 0;
        for (int region = 0; region < regionCount; region++) {
            long previousMicros = 0;
            for (Workload.Arrivals arrivals = workload.openArrivals(region); arrivals.advanceCursor(); ) {
                long index = arrivals.getIndex();
                long original = workload.getOriginal(index);
                assertThat(indexes.add(index)).isTrue();
                assertThat(workload.getRegion(index)).isEqualTo(region);
                assertThat(arrivals.getOffsetMicros()).isGreaterThanOrEqualTo(previousMicros);
                previousMicros = arrivals.getOffsetMicros();
                assertThat(arrivals.getOriginalOffsetMicros()).isEqualTo(offsetsByIndex.get(original));
                if (original != index) {
                    assertThat(previousMicros - arrivals.getOriginalOffsetMicros())
                            .isBetween(250_000L, 4_000_000L);
                    assertThat(workload.getNextRepeat(original)).isEqualTo(index);
                    assertThat(workload.getNextRepeat(index)).isEqualTo(Workload.NO_INDEX);
                    assertThat(workload.createCommand(index, 1)).isEqualTo(steady.createCommand(original, 1));
                    movedCount += workload.getRegion(original) == region ? 0 : 1;
                }
            }
        }
        int retryCount = indexes.size() - offsetsByIndex.size();
        assertThat(retryCount).isCloseTo(offsetsByIndex.size() * 3 / 100, withinPercentage(5));
        assertThat(movedCount).isCloseTo(regionCount == 1 ? 0 : retryCount / 2, withinPercentage(10));
    }

    @Test
    void aQuarterOfTheCommandsAreOnBundlesOfUpTo40Events() {
        PlatformWorkload workload = new PlatformWorkload(
                new PlatformCatalog(2_500, 1),
                PlatformTraffic.STEADY.withBundles(25),
                1,
                RATE,
                Duration.ZERO,
                Duration.ofSeconds(4),
                1);
        Multiset<Integer> eventCounts = HashMultiset.create();
        for (Workload.Arrivals arrivals = workload.openArrivals(0); arrivals.advanceCursor(); ) {
            if (workload.createCommand(arrivals.getIndex(), 1) instanceof CartCommand command) {
                eventCounts.add(command.events().size());
            }
        }

        assertThat(eventCounts.elementSet()).hasSize(40).contains(1, 40);
        int bundleCount = eventCounts.size() - eventCounts.count(1) - eventCounts.count(2);
        assertThat(bundleCount).isCloseTo(eventCounts.size() / 4, withinPercentage(10));
    }

    @Test
    void aCartWhoseReleaseIsItsLastCommandHasOnlyItsHoldBesides() {
        var workload = new PlatformWorkload(catalog, 1, RATE, Duration.ZERO, Duration.ofSeconds(4), 3);
        Multiset<Long> cartIds = HashMultiset.create();
        List<Long> endedCartIds = new ArrayList<>();
        List<Long> changedCartIds = new ArrayList<>();
        for (int region = 0; region < 3; region++) {
            for (Workload.Arrivals arrivals = workload.openArrivals(region); arrivals.advanceCursor(); ) {
                if (workload.createCommand(arrivals.getIndex(), 1) instanceof CartCommand command) {
                    cartIds.add(command.cartId(), command instanceof Hold ? 0 : 1);
                    if (workload.isLastOfCart(command, 2)) {
                        endedCartIds.add(command.cartId());
                    } else if (workload.isLastOfCart(command, 3)) {
                        changedCartIds.add(command.cartId());
                    }
                }
            }
        }

        assertThat(endedCartIds).hasSizeGreaterThan(RATE / 2).allMatch(cartId -> cartIds.count(cartId) == 1);
        assertThat(changedCartIds).isNotEmpty().allMatch(cartId -> cartIds.count(cartId) <= 2);
    }

    private PlatformWorkload createWorkload(PlatformTraffic traffic) {
        return new PlatformWorkload(catalog, traffic, 1, RATE, Duration.ofSeconds(1), Duration.ofSeconds(4), 1);
    }
}
