package io.seatlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Sets;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.Fault.Action;
import io.seatlog.cluster.FaultSchedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class FaultSourceTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
    private static final List<FaultKind> ALL_KINDS = List.of(FaultKind.values());
    private static final FaultSchedule NO_FAULTS = FaultSource.Fixed.NONE.schedule();
    private static final Duration DURATION = Duration.ofSeconds(60);
    private static final int SEED_COUNT = 200;

    private static List<Fault> drawFaults(FaultSource source, long seed) {
        return source.createSchedule(NAMES, DURATION, seed).getFaults();
    }

    @Test
    void seedDeterminesAScheduleThatSurvivesFormatting() {
        for (FaultSource source : List.of(new Stutter(), new RandomFaults(12, ALL_KINDS, null, null, NO_FAULTS))) {
            for (int seed = 0; seed < 10; seed++) {
                String text = source.createSchedule(NAMES, DURATION, seed).formatCsv();
                assertThat(FaultSchedule.parse(text).getFaults())
                        .isEqualTo(drawFaults(source, seed))
                        .isNotEqualTo(drawFaults(source, seed + 1));
            }
        }
    }

    @Test
    void stutterCoversItsRangesUntilTheLoadEnds() {
        var pauses = new LongSummaryStatistics();
        var gaps = new LongSummaryStatistics();
        Set<String> targets = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<Fault> faults = drawFaults(new Stutter(), seed);
            long resumeMs = 0;
            for (int index = 0; index < faults.size(); index += 2) {
                Fault pause = faults.get(index);
                gaps.accept(pause.offsetMs() - resumeMs);
                resumeMs = faults.get(index + 1).offsetMs();
                pauses.accept(resumeMs - pause.offsetMs());
                targets.add(String.join(";", pause.targets()));
                assertThat(pause.action()).isEqualTo(Action.PAUSE);
                assertThat(faults.get(index + 1)).isEqualTo(new Fault(resumeMs, Action.RESUME, pause.targets(), 0));
            }
            assertThat(resumeMs).isBetween(57_100L, 59_999L);
        }
        assertThat(List.of(pauses.getMin(), pauses.getMax())).containsExactly(50L, 400L);
        assertThat(gaps.getMin()).isBetween(700L, 705L);
        assertThat(gaps.getMax()).isBetween(2_495L, 2_500L);
        assertThat(targets).hasSameElementsAs(NAMES);
    }

    /** The topology counts are 5 hubs, 5!/2 chains, and 5!/2 triangles with a tail. */
    @ParameterizedTest
    @CsvSource({"STAR,11114,5", "CHAIN,11222,60", "TRIANGLE_TAIL,12223,60"})
    void seedsDrawEveryPartialPartition(PartialPartition source, String expectedDegrees, int expectedTopologyCount) {
        Set<Set<List<String>>> topologies = new HashSet<>();
        for (int seed = 0; seed < 1_000; seed++) {
            List<Fault> faults = drawFaults(source, seed);
            assertThat(faults)
                    .isEqualTo(drawFaults(source, seed))
                    .endsWith(new Fault(45_000, Action.HEAL, List.of(), 0));
            Set<List<String>> cuts = faults.stream()
                    .filter(fault -> fault.action() == Action.CUT && fault.offsetMs() == 15_000)
                    .map(Fault::targets)
                    .collect(Collectors.toSet());
            assertThat(cuts).allMatch(cut -> cuts.contains(cut.reversed()));
            assertThat(NAMES.stream()
                            .map(name -> 4
                                    - cuts.stream()
                                            .filter(cut -> cut.getFirst().equals(name))
                                            .count())
                            .sorted()
                            .map(String::valueOf)
                            .collect(Collectors.joining()))
                    .isEqualTo(expectedDegrees);
            topologies.add(cuts);
        }
        assertThat(topologies).hasSize(expectedTopologyCount);
    }

    @ParameterizedTest
    @CsvSource({",3", "1,4", "3,2"})
    void faultsOverlapUpToTheLimit(Integer maxFaultyCount, int expectedHealthyCount) {
        var source = new RandomFaults(10, ALL_KINDS, null, maxFaultyCount, NO_FAULTS);

        assertThat(IntStream.range(0, SEED_COUNT)
                        .map(seed -> findMinHealthyCount(drawFaults(source, seed)))
                        .min())
                .hasValue(expectedHealthyCount);
    }

    /** Replays the rows, and asserts that every fault ends. */
    private static int findMinHealthyCount(List<Fault> faults) {
        Map<String, Long> faultyUntilMs = new HashMap<>();
        Set<List<String>> blockedLinks = new HashSet<>();
        int minCount = NAMES.size();
        for (Fault fault : faults) {
            String target = fault.targets().getFirst();
            switch (fault.action()) {
                case KILL, POWER_LOSS, WIPE, PAUSE -> faultyUntilMs.put(target, Long.MAX_VALUE);
                case RESTART -> faultyUntilMs.put(target, fault.offsetMs() + 10_000);
                case PARTITION, ISOLATE ->
                    NAMES.stream()
                            .filter(peer -> !peer.equals(target))
                            .forEach(peer -> blockedLinks.add(List.of(target, peer)));
                case CUT -> blockedLinks.add(fault.targets());
                case HEAL -> blockedLinks.removeIf(link -> link.contains(target));
                default -> faultyUntilMs.put(target, fault.value() == 0 ? 0 : Long.MAX_VALUE);
            }
            Set<String> healthy =
                    Sets.filter(Set.copyOf(NAMES), name -> faultyUntilMs.getOrDefault(name, 0L) <= fault.offsetMs());
            int connectedCount = Sets.powerSet(healthy).stream()
                    .filter(group -> blockedLinks.stream().noneMatch(group::containsAll))
                    .mapToInt(Set::size)
                    .max()
                    .orElseThrow();
            minCount = Math.min(minCount, connectedCount);
        }
        assertThat(blockedLinks).isEmpty();
        assertThat(faultyUntilMs.values()).allMatch(offsetMs -> offsetMs <= DURATION.toMillis());
        return minCount;
    }

    @Test
    void healOfOneReplicaRestoresTheOverlappingPartition() {
        var source = new RandomFaults(2, List.of(FaultKind.PARTITION), Duration.ofSeconds(40), null, NO_FAULTS);
        List<Fault> faults = drawFaults(source, 1);

        assertThat(faults)
                .extracting(Fault::action)
                .containsExactly(Action.PARTITION, Action.PARTITION, Action.HEAL, Action.PARTITION, Action.HEAL);
        assertThat(faults.get(3))
                .isEqualTo(new Fault(
                        faults.get(2).offsetMs(),
                        Action.PARTITION,
                        faults.get(1).targets(),
                        0));
    }

    @Test
    void addsOneKillOrPauseOfAnyReplicaToTheFixedFaults() {
        var slowDisks = new Fault(0, Action.DISK_DELAY, List.of(), 50);
        var source = new RandomFaults(
                1,
                List.of(FaultKind.KILL, FaultKind.PAUSE),
                Duration.ofSeconds(10),
                null,
                FaultSchedule.fromFaults(List.of(slowDisks)));
        Set<String> descriptions = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<Fault> faults = drawFaults(source, seed);
            assertThat(faults).hasSize(3).startsWith(slowDisks);
            assertThat(faults.get(2).offsetMs() - faults.get(1).offsetMs()).isEqualTo(10_000);
            descriptions.add(faults.get(1).toString());
        }
        assertThat(descriptions).hasSize(10).allMatch(text -> text.matches("(kill|pause) [a-e]"));
    }

    @Test
    void majorityIsReachableOnlyWithAFaultyMinorityAndNoIsolation() {
        var twoFaulty = new RandomFaults(1, RandomFaults.DEFAULT_KINDS, null, 2, NO_FAULTS);

        assertThat(twoFaulty.keepsMajorityReachable(5)).isTrue();
        assertThat(twoFaulty.keepsMajorityReachable(4)).isFalse();
        assertThat(new RandomFaults(1, ALL_KINDS, null, null, NO_FAULTS).keepsMajorityReachable(5))
                .isFalse();
    }

    @Test
    void rejectsFaultsThatDoNotFit() {
        var source = new RandomFaults(3, ALL_KINDS, Duration.ofSeconds(40), null, NO_FAULTS);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> drawFaults(source, 1))
                .withMessageContaining("--random-faults is 3, but only 2 fit");
    }
}
