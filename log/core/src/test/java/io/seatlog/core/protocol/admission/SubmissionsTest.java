package io.seatlog.core.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class SubmissionsTest {
    /** A single replica awaits no clock samples. */
    private final ClusterClock clock =
            new ClusterClock(new Settings().setReplicaCount(1).createConfig(0));

    /** The outcomes by command name. */
    private final Map<String, Outcome> answers = new HashMap<>();

    @Test
    void splitsAndPacksByCommandCountInOrder() {
        var submissions = new Submissions(3, clock, new Counters());
        admitCommands(submissions, "a", 1, 0);
        admitCommands(submissions, "b", 2, 0);
        assertThat(submissions.hasFullBatch()).isTrue();
        admitCommands(submissions, "c", 4, 0);

        assertThat(listNames(submissions.takeBatch(1))).containsExactly("a0", "b0", "b1");
        assertThat(listNames(submissions.takeBatch(2))).containsExactly("c0", "c1", "c2");
        assertThat(submissions.hasFullBatch()).isFalse();
        assertThat(listNames(submissions.takeBatch(3))).containsExactly("c3");
        assertThat(submissions.hasQueuedCommands()).isFalse();
    }

    @Test
    void splitsByByteCount() {
        var submissions = new Submissions(1_000, clock, new Counters());
        admitCommands(submissions, "a", 9, 60_000);

        assertThat(submissions.takeBatch(1).commandCount()).isEqualTo(MessageSizes.MAX_BATCH_BYTES / 60_000);
        assertThat(listNames(submissions.takeBatch(2))).containsExactly("a8");
    }

    @Test
    void proposesCommandsOfNopAgainWithTheirFirstDeadline() {
        var submissions = new Submissions(10, clock, new Counters());
        admitCommands(submissions, "a", 1, 0);
        admitCommands(submissions, "b", 1, 0);
        submissions.takeBatch(1);
        clock.setTime(1_000, 0);
        admitCommands(submissions, "c", 1, 0);

        submissions.onNotExecuted(1);
        requeueFailed(submissions, 10);
        assertThat(listNames(submissions.takeBatch(2))).containsExactly("c0", "a0", "b0");
        submissions.expireFlights(Timeouts.REQUEST_DEADLINE - 1);
        assertThat(answers).isEmpty();
        submissions.expireFlights(Timeouts.REQUEST_DEADLINE);
        assertThat(answers).containsEntry("a0", Outcome.OUTCOME_UNKNOWN);
    }

    @Test
    void newCommandsDoNotInheritTheDeadlineOfANop() {
        var submissions = new Submissions(10, clock, new Counters());
        admitCommands(submissions, "a", 1, 0);
        submissions.takeBatch(1);
        clock.setTime(1_800_000, 0);
        admitCommands(submissions, "b", 1, 0);
        submissions.onNotExecuted(1);
        requeueFailed(submissions, 10);
        admitCommands(submissions, "c", 1, 0);
        for (long timestamp = 2; submissions.hasQueuedCommands(); timestamp++) {
            submissions.takeBatch(timestamp);
        }

        submissions.expireFlights(Timeouts.REQUEST_DEADLINE);
        assertThat(answers).isEqualTo(Map.of("a0", Outcome.OUTCOME_UNKNOWN));
    }

    @Test
    void refusesCommandsOfANopThatCannotCommitBeforeTheirDeadline() {
        var submissions = new Submissions(10, clock, new Counters());
        admitCommands(submissions, "a", 3, 0);
        submissions.takeBatch(1);
        submissions.onNotExecuted(1);

        assertThat(submissions.requeueFailed(1)).isEqualTo(1);
        submissions.refuseFailed(Timeouts.REQUEST_DEADLINE - 1, Outcome.OVERLOADED);
        assertThat(answers).isEmpty();
        submissions.refuseFailed(Timeouts.REQUEST_DEADLINE, Outcome.OVERLOADED);
        assertThat(answers).isEqualTo(Map.of("a1", Outcome.OVERLOADED, "a2", Outcome.OVERLOADED));
        assertThat(listNames(submissions.takeBatch(2))).containsExactly("a0");
    }

    @Test
    void splitsCommandsOfANopByTheCurrentByteLimit() {
        var submissions = new Submissions(1_000, clock, new Counters());
        admitCommands(submissions, "a", 100, 4_000);
        int byteCount = submissions.takeBatch(1).getByteCount();
        submissions.onNotExecuted(1);
        requeueFailed(submissions, 100);
        submissions.setMaxBatchBytes(byteCount / 4);

        assertThat(submissions.takeBatch(2).getByteCount()).isBetween(byteCount / 5, byteCount / 4);
    }

    private static void requeueFailed(Submissions submissions, int maxCount) {
        while (submissions.hasFailedCommands()) {
            submissions.requeueFailed(maxCount);
        }
    }

    /** The model keeps the names of each proposed batch, with null for those that have executed. */
    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void answersEachCommandOnceWithItsOwnOutcome(@ForAll long seed) {
        answers.clear();
        var random = new SplittableRandom(seed);
        var submissions = new Submissions(random.nextInt(1, 8), clock, new Counters());
        Map<Long, List<String>> flights = new TreeMap<>();
        Set<String> unanswered = new HashSet<>();
        Map<String, Outcome> expected = new HashMap<>();
        for (long step = 1; step <= 80; step++) {
            long timestamp =
                    flights.isEmpty() ? 0 : List.copyOf(flights.keySet()).get(random.nextInt(flights.size()));
            List<String> names = flights.getOrDefault(timestamp, List.of());
            int action = random.nextInt(20);
            if (action < 4) {
                unanswered.addAll(admitCommands(submissions, step + "/", random.nextInt(1, 12), 0));
            } else if (action < 11 && submissions.hasQueuedCommands()) {
                flights.put(step, listNames(submissions.takeBatch(step)));
            } else if (action < 16) {
                int[] indexes = IntStream.range(0, names.size())
                        .filter(index -> names.get(index) != null && random.nextBoolean())
                        .toArray();
                Arrays.stream(indexes).forEach(index -> expected.putIfAbsent(names.set(index, null), Outcome.EXECUTED));
                submissions.onExecuted(timestamp, Results.createUniform(Arrays.stream(indexes), Outcome.EXECUTED));
            } else if (action < 18 && names.stream().allMatch(Objects::nonNull)) {
                flights.remove(timestamp);
                submissions.onNotExecuted(timestamp);
                requeueFailed(submissions, random.nextInt(1, 8));
            } else if (action == 18) {
                unanswered.stream()
                        .filter(name -> flights.values().stream().noneMatch(flight -> flight.contains(name)))
                        .forEach(name -> expected.put(name, Outcome.NO_QUORUM));
                submissions.refuseQueued(Outcome.NO_QUORUM);
            } else if (action == 19) {
                flights.values().stream()
                        .flatMap(List::stream)
                        .filter(Objects::nonNull)
                        .forEach(name -> expected.putIfAbsent(name, Outcome.OUTCOME_UNKNOWN));
                submissions.expireFlights(Long.MAX_VALUE);
            }
            unanswered.removeAll(expected.keySet());
            assertThat(answers).isEqualTo(expected);
            assertThat(submissions.getInFlightCommandCount()).isEqualTo(unanswered.size());
        }
    }

    private List<String> admitCommands(Submissions submissions, String prefix, int count, int paddingBytes) {
        List<String> names =
                IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
        submissions.admit(
                Request.createBatch(names.stream()
                        .map(name -> new Request(name, 0, paddingBytes, 1))
                        .toList()),
                results -> {
                    for (int entry = 0; entry < results.getCount(); entry++) {
                        assertThat(answers.put(names.get(results.getCommandIndex(entry)), results.getOutcome(entry)))
                                .as("earlier answer")
                                .isNull();
                    }
                },
                clock.getMonotonicMicros());
        return names;
    }

    private static List<String> listNames(Batch batch) {
        BatchReader reader = new BatchReader().load(batch);
        return IntStream.range(0, batch.commandCount())
                .mapToObj(index -> Request.readName(reader.moveTo(index).readPayload()))
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
