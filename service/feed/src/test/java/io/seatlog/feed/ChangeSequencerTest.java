package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static io.seatlog.feed.TestCommands.executeCommands;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.feed.ChangeSchema.Kind;
import io.seatlog.feed.TestCommands.TestCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;

@Tag("slow")
class ChangeSequencerTest {
    private record TimedCommand(long timestampMicros, TestCommand command) {}

    private static final class TestReplica {
        final RecentChanges recent = new RecentChanges(64 << 20);
        final ChangeSequencer sequencer = new ChangeSequencer(new TestCommands(), recent::addBlock);

        void executeCommand(long timestampMicros, long id, long... keys) {
            executeCommands(sequencer, timestampMicros, List.of(TestCommand.createSuccessful(id, keys)));
        }

        void advanceWatermark(long watermarkMicros) {
            sequencer.onWatermarkAdvanced(watermarkMicros);
            sequencer.emitBlocks();
        }

        List<Long> readIds(long cursorMicros) {
            List<Long> ids = new ArrayList<>();
            while (cursorMicros < recent.getHeadMicros()) {
                ChangeBlock block = recent.readBlock(cursorMicros);
                ids.addAll(TestCommands.listIds(block));
                cursorMicros = block.throughMicros();
            }
            return ids;
        }
    }

    /** Returns a random order in which commands that share a key keep their order in {@code history}. */
    private static List<TimedCommand> reorderCommands(List<TimedCommand> history, Random random) {
        List<TimedCommand> order = new ArrayList<>(history);
        for (int step = 0; step < 50 * order.size(); step++) {
            int index = random.nextInt(order.size() - 1);
            if (!TestCommands.sharesKey(
                    order.get(index).command(), order.get(index + 1).command())) {
                Collections.swap(order, index, index + 1);
            }
        }
        return order;
    }

    @Property(seed = "1", tries = 300)
    void resumesOnAnyReplicaWithoutGapsOrDuplicates(@ForAll long seed) {
        var random = new Random(seed);
        List<TimedCommand> history = LongStream.range(0, 80)
                .mapToObj(id -> new TimedCommand(
                        (1 + id / 2 + random.nextInt(6)) * SECOND,
                        TestCommand.createSuccessful(
                                id,
                                random.longs(1 + random.nextInt(3), 0, 12)
                                        .distinct()
                                        .toArray())))
                .toList();
        List<TestReplica> replicas = List.of(new TestReplica(), new TestReplica(), new TestReplica());
        List<List<TimedCommand>> unexecuted =
                replicas.stream().map(_ -> reorderCommands(history, random)).toList();

        List<Long> ids = new ArrayList<>();
        long cursorMicros = 0;
        while (cursorMicros < 100 * SECOND) {
            int index = random.nextInt(replicas.size());
            TestReplica replica = replicas.get(index);
            if (!unexecuted.get(index).isEmpty()) {
                TimedCommand next = unexecuted.get(index).removeFirst();
                executeCommands(replica.sequencer, next.timestampMicros(), List.of(next.command()));
            }
            replica.advanceWatermark(unexecuted.get(index).stream()
                    .mapToLong(command -> command.timestampMicros() - 1)
                    .min()
                    .orElse(100 * SECOND));
            if (random.nextBoolean()) {
                ChangeBlock block =
                        replicas.get(random.nextInt(replicas.size())).recent.readBlock(cursorMicros);
                ids.addAll(TestCommands.listIds(block));
                cursorMicros = block.throughMicros();
            }
        }

        assertThat(ids).hasSameSizeAs(history).doesNotHaveDuplicates();
        for (long key = 0; key < 12; key++) {
            TestCommand probe = TestCommand.createSuccessful(0, key);
            assertThat(ids.stream()
                            .filter(id -> TestCommands.sharesKey(
                                    history.get(id.intValue()).command(), probe)))
                    .isSorted();
        }
    }

    /** Failed commands raise ranks, as they did for the cursors of earlier releases, and reads do not. */
    @Property(seed = "1", tries = 40)
    void sortsWideCommandsByTheirExactRank(@ForAll long seed) {
        var random = new Random(seed);
        var replica = new TestReplica();
        long[] ranksByKey = new long[10_000 << random.nextInt(7)];
        int maxLagSeconds = 1 + random.nextInt(60);
        long[] timestampsMicros = LongStream.range(1, 80)
                .map(second -> (second + random.nextInt(maxLagSeconds)) * SECOND)
                .toArray();
        Map<Long, Long> ranksById = new LinkedHashMap<>();
        for (int index = 0; index < timestampsMicros.length; index++) {
            List<TestCommand> commands = new ArrayList<>();
            for (int count = 1 + random.nextInt(100); commands.size() < count; ) {
                long[] keys = random.longs(1 + random.nextInt(64), 0, ranksByKey.length)
                        .distinct()
                        .toArray();
                var command = new TestCommand(100L * index + commands.size(), Kind.values()[random.nextInt(3)], keys);
                commands.add(command);
                if (command.kind() != Kind.IGNORED) {
                    long rankMicros = Arrays.stream(keys)
                            .map(key -> ranksByKey[(int) key])
                            .reduce(timestampsMicros[index], Math::max);
                    Arrays.stream(keys).forEach(key -> ranksByKey[(int) key] = rankMicros);
                    ranksById.put(command.id(), rankMicros);
                }
            }
            executeCommands(replica.sequencer, timestampsMicros[index], commands);
            replica.advanceWatermark(Arrays.stream(timestampsMicros, index + 1, timestampsMicros.length)
                            .min()
                            .orElse(200 * SECOND)
                    - 1);
        }

        for (long startMicros = 0; startMicros < 150 * SECOND; startMicros += (1 + random.nextInt(20)) * SECOND) {
            long cursorMicros = startMicros;
            assertThat(replica.readIds(cursorMicros))
                    .isEqualTo(ranksById.keySet().stream()
                            .filter(id -> ranksById.get(id) > cursorMicros)
                            .sorted(Comparator.comparing(ranksById::get))
                            .toList());
        }
    }

    @Property(seed = "1", tries = 100)
    void stateInASnapshotContinuesTheFeedAtItsWatermark(@ForAll long seed) {
        var random = new Random(seed);
        long[] timestampsMicros = LongStream.range(0, 60)
                .map(id -> (1 + id + random.nextInt(20)) * SECOND)
                .toArray();
        int cutIndex = random.nextInt(timestampsMicros.length);
        long watermarkMicros = Arrays.stream(timestampsMicros, cutIndex, timestampsMicros.length)
                        .min()
                        .orElseThrow()
                - 1;
        var source = new TestReplica();
        var laggard = new TestReplica();
        laggard.executeCommand(100 * SECOND, -1, 0);
        for (int id = 0; id < timestampsMicros.length; id++) {
            if (id == cutIndex) {
                source.sequencer.onWatermarkAdvanced(watermarkMicros);
                laggard.sequencer.restoreState(watermarkMicros, source.sequencer.captureState());
                laggard.sequencer.onSnapshotRestored(watermarkMicros, 90 * SECOND);
            }
            long key = random.nextInt(8);
            source.executeCommand(timestampsMicros[id], id, key);
            if (id >= cutIndex) {
                laggard.executeCommand(timestampsMicros[id], id, key);
            }
        }
        source.advanceWatermark(200 * SECOND);
        laggard.advanceWatermark(200 * SECOND);

        for (long cursorMicros = watermarkMicros; cursorMicros < 90 * SECOND; cursorMicros += SECOND) {
            assertThat(laggard.readIds(cursorMicros)).isEqualTo(source.readIds(cursorMicros));
        }
    }

    @Example
    void earlyCommandPassesOnTheRankThatItWasRaisedTo() {
        var replica = new TestReplica();
        var earlyListener = new ExecutionListener() {
            @Override
            public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
                replica.sequencer.onExecutedEarly(coordinator, timestampMicros, batch, results);
            }
        };
        replica.executeCommand(5 * SECOND, 1, 1);
        executeCommands(
                earlyListener,
                2 * SECOND,
                List.of(TestCommand.createSuccessful(2, 1, 2), TestCommand.createSuccessful(3, 3)));
        replica.executeCommand(3 * SECOND, 4, 2);
        replica.executeCommand(SECOND, 5, 4);
        replica.advanceWatermark(6 * SECOND);

        assertThat(replica.readIds(0)).containsExactly(5L, 3L, 1L, 2L, 4L);
        assertThat(replica.readIds(4 * SECOND)).containsExactly(1L, 2L, 4L);
    }

    @Example
    void snapshotWithoutAStateLeavesAGapThroughItsHorizon() {
        var replica = new TestReplica();
        replica.executeCommand(5 * SECOND, 1, 1);

        // The snapshot does not reflect the command, so it executes again.
        replica.sequencer.onSnapshotRestored(2 * SECOND, 4 * SECOND);
        replica.executeCommand(3 * SECOND, 2, 2);
        replica.executeCommand(5 * SECOND, 1, 1);
        replica.advanceWatermark(6 * SECOND);

        assertThat(replica.recent.readBlock(4 * SECOND - 1)).isNull();
        assertThat(replica.readIds(4 * SECOND)).containsExactly(1L);
    }

    @Example
    void snapshotOfTheReplayedStateLeavesNoGap() {
        var replica = new TestReplica();
        replica.executeCommand(SECOND, 1, 1);
        replica.executeCommand(4 * SECOND, 2, 2);
        replica.advanceWatermark(2 * SECOND);

        replica.sequencer.onSnapshotRestored(2 * SECOND, 4 * SECOND);
        replica.executeCommand(3 * SECOND, 3, 2);
        replica.advanceWatermark(6 * SECOND);

        assertThat(replica.readIds(0)).containsExactly(1L, 2L, 3L);
    }
}
