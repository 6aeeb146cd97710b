package io.seatlog.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import io.seatlog.server.submission.InvalidInputException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The owner of each command is unique, and identifies it. */
class FeedReaderTest {
    private static final CursorCodec CURSORS = new CursorCodec(new UUID(1, 2));
    private static final long SECOND = 1_000_000;
    private static final int SEAT_COUNT = 1_000_000;

    private record TestCommand(long owner, long timestampMicros, List<Long> seats) {}

    private static final class TestReplica {
        private final ExecutionLog log;
        private final AtomicLong totalPendingBytes = new AtomicLong();
        private final CommandApplier applier = new CommandApplier(new SeatInventory(SEAT_COUNT), 3600 * SECOND);

        TestReplica(long capacityBytes) {
            log = new ExecutionLog(1, capacityBytes);
        }

        void executeBatch(long timestampMicros, Batch batch, BitSet selection) {
            var results = applier.applyBatch(batch, timestampMicros, selection);
            log.onExecuted(0, timestampMicros, batch, results);
        }

        void executeHold(long timestampMicros, long owner, long... seats) {
            executeBatch(
                    timestampMicros,
                    addCommand(new BatchBuilder(), SeatOperation.HOLD, owner, seats)
                            .build(),
                    null);
        }

        FeedReader openReader(long cursorMicros) throws StatusException {
            return new FeedReader(log, CURSORS, totalPendingBytes, cursorMicros);
        }
    }

    private static BatchBuilder addCommand(BatchBuilder builder, SeatOperation operation, long owner, long... seats) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, operation, owner, 1000);
        return builder.addCommand(0x7000, owner, seats, seats.length, payload);
    }

    private static List<ChangeBatch> readBatches(FeedReader reader) throws StatusException {
        List<ChangeBatch> batches = new ArrayList<>();
        for (ChangeBatch batch = reader.pollBatch(); batch != null; batch = reader.pollBatch()) {
            batches.add(batch);
        }
        return batches;
    }

    private static List<Long> readOwners(FeedReader reader) throws StatusException {
        return readBatches(reader).stream()
                .flatMap(batch -> batch.getOwnersList().stream())
                .toList();
    }

    /** Returns a random order in which commands that share a seat keep their order in {@code history}. */
    private static List<TestCommand> reorderCommands(List<TestCommand> history, Random random) {
        List<TestCommand> order = new ArrayList<>(history);
        for (int step = 0; step < 50 * order.size(); step++) {
            int index = random.nextInt(order.size() - 1);
            if (Collections.disjoint(
                    order.get(index).seats(), order.get(index + 1).seats())) {
                Collections.swap(order, index, index + 1);
            }
        }
        return order;
    }

    @Property(seed = "1", tries = 300)
    void resumesOnAnyReplicaWithoutGapsOrDuplicates(@ForAll long seed) throws Exception {
        var random = new Random(seed);
        List<TestCommand> history = LongStream.rangeClosed(1, 80)
                .mapToObj(owner -> new TestCommand(
                        owner,
                        (1 + owner / 2 + random.nextInt(6)) * SECOND,
                        random.longs(1 + random.nextInt(3), 0, 12)
                                .distinct()
                                .boxed()
                                .toList()))
                .toList();
        List<TestReplica> replicas = new ArrayList<>();
        List<List<TestCommand>> unexecuted = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            replicas.add(new TestReplica(1 << 20));
            unexecuted.add(reorderCommands(history, random));
        }

        List<Long> owners = new ArrayList<>();
        long cursorMicros = 0;
        FeedReader reader = replicas.getFirst().openReader(cursorMicros);
        while (cursorMicros < 100 * SECOND) {
            int index = random.nextInt(replicas.size());
            TestReplica replica = replicas.get(index);
            if (!unexecuted.get(index).isEmpty()) {
                TestCommand command = unexecuted.get(index).removeFirst();
                long[] seats = command.seats().stream().mapToLong(seat -> seat).toArray();
                replica.executeHold(command.timestampMicros(), command.owner(), seats);
            }
            replica.log.onWatermarkAdvanced(unexecuted.get(index).stream()
                    .map(command -> command.timestampMicros() - 1)
                    .min(Comparator.naturalOrder())
                    .orElse(100 * SECOND));
            if (random.nextInt(5) == 0) {
                reader = replica.openReader(cursorMicros);
            }
            ChangeBatch batch = random.nextBoolean() ? reader.pollBatch() : null;
            if (batch != null) {
                owners.addAll(batch.getOwnersList());
                cursorMicros = CURSORS.parseCursor(batch.getCursor());
            }
        }

        assertThat(owners).hasSameSizeAs(history).doesNotHaveDuplicates();
        for (long seat = 0; seat < 12; seat++) {
            Long key = seat;
            assertThat(owners.stream()
                            .filter(owner ->
                                    history.get((int) (owner - 1)).seats().contains(key)))
                    .isSorted();
        }
    }

    /** Far more seats are above the watermark than the tables of a reader hold. */
    @Property(seed = "1", tries = 40)
    void sortsWideCommandsByTheirExactRank(@ForAll long seed) throws Exception {
        var random = new Random(seed);
        var replica = new TestReplica(2 << 20);
        int seatCount = 10_000 << random.nextInt(7);
        int maxLagSeconds = 1 + random.nextInt(60);
        long startMicros = random.nextInt(30) * SECOND;
        long[] timestampsMicros = LongStream.range(1, 80)
                .map(second -> (second + random.nextInt(maxLagSeconds)) * SECOND)
                .toArray();
        long[] ranksBySeat = new long[seatCount];
        Map<Long, Long> ranksByOwner = new LinkedHashMap<>();
        List<ChangeBatch> batches = new ArrayList<>();
        FeedReader liveReader = replica.openReader(startMicros);
        for (int index = 0; index < timestampsMicros.length; index++) {
            var builder = new BatchBuilder();
            var selection = new BitSet();
            for (int command = 0, count = 1 + random.nextInt(100); command < count; command++) {
                long owner = 1 + 100L * index + command;
                long[] seats = random.longs(1 + random.nextInt(64), 0, seatCount)
                        .distinct()
                        .toArray();
                addCommand(builder, SeatOperation.HOLD, owner, seats);
                if (random.nextInt(4) > 0) {
                    selection.set(command);
                    long rankMicros = Arrays.stream(seats)
                            .map(seat -> ranksBySeat[(int) seat])
                            .reduce(timestampsMicros[index], Math::max);
                    Arrays.stream(seats).forEach(seat -> ranksBySeat[(int) seat] = rankMicros);
                    ranksByOwner.put(owner, rankMicros);
                }
            }
            replica.executeBatch(timestampsMicros[index], builder.build(), selection);
            long nextMicros = Arrays.stream(timestampsMicros, index + 1, timestampsMicros.length)
                    .min()
                    .orElse(200 * SECOND);
            replica.log.onWatermarkAdvanced(nextMicros - 1);
            batches.addAll(readBatches(liveReader));
        }

        List<Long> expectedOwners = ranksByOwner.keySet().stream()
                .filter(owner -> ranksByOwner.get(owner) > startMicros)
                .sorted(Comparator.comparing(ranksByOwner::get))
                .toList();
        for (List<ChangeBatch> feed : List.of(batches, readBatches(replica.openReader(startMicros)))) {
            List<Long> owners = new ArrayList<>();
            for (ChangeBatch batch : feed) {
                owners.addAll(batch.getOwnersList());
                if (!batch.getCursor().isEmpty()) {
                    assertThat(owners).hasSize((int) expectedOwners.stream()
                            .filter(owner -> ranksByOwner.get(owner) <= batch.getCursorMicros())
                            .count());
                }
            }
            assertThat(owners).isEqualTo(expectedOwners);
        }
    }

    /** The first batch needs all commands to be ranked. What a reader allocates for it bounds what it holds. */
    @Example
    void readerOfWideCommandsStaysWithinItsShareOfTheHeap() throws Exception {
        var replica = new TestReplica(256 << 20);
        int commandsPerBatch = 5_000;
        for (long index = 0; index < 3; index++) {
            var builder = new BatchBuilder();
            for (long command = index * commandsPerBatch; command < (index + 1) * commandsPerBatch; command++) {
                long[] seats = LongStream.range(64 * command, 64 * command + 64).toArray();
                addCommand(builder, SeatOperation.HOLD, 1 + command, seats);
            }
            replica.executeBatch((3 - index) * SECOND, builder.build(), null);
        }
        replica.log.onWatermarkAdvanced(3 * SECOND);
        // Loads the classes.
        assertThat(readOwners(replica.openReader(0))).hasSize(3 * commandsPerBatch);

        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        ChangeBatch batch = replica.openReader(0).pollBatch();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(batch.getOwners(0)).isEqualTo(1 + 2 * commandsPerBatch);
        // A table that grows by doubling allocates twice its final size.
        long heldBytes = allocatedBytes / 2;
        assertThat(heldBytes).isLessThan(6 << 20);
        assertThat((256 << 20) + FeedReader.MAX_SUBSCRIBER_COUNT * heldBytes)
                .isLessThan(replica.log.getMaxRetainedBytes());
    }

    @Example
    void omitsReadsAndRetriesAndJoinsTheTwoPartsOfAnInstance() throws Exception {
        var replica = new TestReplica(1 << 20);
        var builder = new BatchBuilder();
        addCommand(builder, SeatOperation.HOLD, 1, 7);
        addCommand(builder, SeatOperation.READ, 2, 7);
        addCommand(builder, SeatOperation.HOLD, 1, 7);
        addCommand(builder, SeatOperation.HOLD, 3, 8);
        Batch batch = builder.build();
        FeedReader reader = replica.openReader(0);
        replica.executeBatch(2 * SECOND, batch, BitSet.valueOf(new long[] {0b1000}));
        replica.log.onWatermarkAdvanced(SECOND);
        assertThat(readOwners(reader)).isEmpty();

        replica.executeBatch(2 * SECOND, batch, BitSet.valueOf(new long[] {0b0111}));
        replica.log.onWatermarkAdvanced(2 * SECOND);
        assertThat(readOwners(reader)).containsExactly(3L, 1L);
    }

    @Example
    void splitsALargeRankAndKeepsItsSeatsWhileTheTablesRotate() throws Exception {
        var replica = new TestReplica(64 << 20);
        FeedReader reader = replica.openReader(0);
        var builder = new BatchBuilder();
        int commandCount = 10_000;
        IntStream.range(0, commandCount)
                .forEach(index -> addCommand(
                        builder,
                        SeatOperation.HOLD,
                        1 + index,
                        LongStream.range(64L * index, 64L * index + 64).toArray()));
        replica.executeBatch(5 * SECOND, builder.build(), null);
        replica.log.onWatermarkAdvanced(SECOND);
        assertThat(readOwners(reader)).isEmpty();
        replica.executeHold(2 * SECOND, commandCount + 1, 0);
        replica.log.onWatermarkAdvanced(4 * SECOND);
        assertThat(readOwners(reader)).isEmpty();

        replica.log.onWatermarkAdvanced(5 * SECOND);
        List<ChangeBatch> batches = readBatches(reader);
        assertThat(batches).hasSize(Math.ceilDiv(64 * commandCount, ChangeSequencer.MAX_GROUP_SEATS));
        assertThat(batches.subList(0, batches.size() - 1))
                .extracting(ChangeBatch::getCursor)
                .containsOnly("");
        assertThat(batches.getLast().getCursor()).isEqualTo(CURSORS.formatCursor(5 * SECOND));
        assertThat(batches.stream().flatMap(batch -> batch.getOwnersList().stream()))
                .hasSize(commandCount + 1)
                .isSorted();
    }

    @Example
    void cursorExpiresWithItsFirstEvictedCommand() throws Exception {
        var replica = new TestReplica(1000);
        FeedReader slowReader = replica.openReader(0);
        for (int second = 1; second <= 10; second++) {
            replica.executeHold(second * SECOND, second, second);
            replica.log.onWatermarkAdvanced(second * SECOND);
        }
        assertThatThrownBy(slowReader::pollBatch).hasMessageContainingAll("OUT_OF_RANGE", "has expired");
        assertThatThrownBy(() -> replica.openReader(7 * SECOND - 1)).hasMessageContaining("OUT_OF_RANGE");
        assertThat(readOwners(replica.openReader(7 * SECOND))).containsExactly(8L, 9L, 10L);
    }

    @Example
    void cursorExpiresIfARankedCommandIsEvictedBeforeItIsSent() throws Exception {
        var replica = new TestReplica(1 << 20);
        var builder = new BatchBuilder();
        LongStream.rangeClosed(1, 5_000).forEach(owner -> addCommand(builder, SeatOperation.HOLD, owner, owner));
        replica.executeBatch(SECOND, builder.build(), null);
        replica.log.onWatermarkAdvanced(SECOND);
        FeedReader reader = replica.openReader(0);
        ChangeBatch batch = reader.pollBatch();
        assertThat(batch.getOwnersList()).hasSize(ChangeSequencer.MAX_GROUP_COMMANDS);
        assertThat(batch.getCursor()).isEmpty();

        LongStream.range(10_000, 15_000).forEach(owner -> replica.executeHold(2 * SECOND, owner, owner));
        assertThatThrownBy(reader::pollBatch).hasMessageContainingAll("OUT_OF_RANGE", CURSORS.formatCursor(0));
    }

    @Example
    void boundsWhatAllReadersHoldWhileTheWatermarkStandsStill() throws Exception {
        var replica = new TestReplica(4 << 20);
        // Nearly a full log, whose references exceed the shared limit.
        int instanceCount = 12_000;
        LongStream.rangeClosed(1, instanceCount).forEach(owner -> replica.executeHold(SECOND, owner, owner));
        FeedReader first = replica.openReader(0);
        try (FeedReader second = replica.openReader(0)) {
            assertThat(first.pollBatch()).isNull();
            assertThat(first.pollBatch()).isNull();
            assertThatThrownBy(second::pollBatch).hasMessageContaining("RESOURCE_EXHAUSTED");
        }
        replica.log.onWatermarkAdvanced(SECOND);
        assertThat(readOwners(first)).hasSize(instanceCount);
        assertThat(replica.totalPendingBytes).hasValue(0);
    }

    @Example
    void refusesReadersThatExceedTheLimitOnlyTogether() throws Exception {
        var replica = new TestReplica(4 << 20);
        LongStream.rangeClosed(1, 6_000).forEach(owner -> replica.executeHold(SECOND, owner, owner));
        for (int index = 0; index < 2; index++) {
            FeedReader reader = replica.openReader(0);
            assertThat(reader.pollBatch()).isNull();
            assertThat(reader.pollBatch()).isNull();
        }
        assertThatThrownBy(replica.openReader(0)::pollBatch).hasMessageContaining("RESOURCE_EXHAUSTED");
    }

    @Example
    void refusesSingleReaderWhoseReferencesExceedHalfOfTheRetention() throws Exception {
        var replica = new TestReplica(4 << 20);
        replica.executeHold(2 * SECOND, 1, 0);
        // Every second command follows that hold, so each has its own reference.
        var builder = new BatchBuilder();
        LongStream.rangeClosed(1, 24_000).forEach(owner -> addCommand(builder, SeatOperation.HOLD, owner, owner % 2));
        replica.executeBatch(SECOND, builder.build(), null);

        assertThatThrownBy(replica.openReader(0)::pollBatch).hasMessageContaining("RESOURCE_EXHAUSTED");
    }

    @Example
    void snapshotExpiresOnlyTheCursorsBeforeItsHorizon() throws Exception {
        var replica = new TestReplica(1 << 20);
        FeedReader readerInGap = replica.openReader(3 * SECOND);
        FeedReader readerAfterGap = replica.openReader(4 * SECOND);
        var builder = new BatchBuilder();
        Batch batch = addCommand(builder, SeatOperation.HOLD, 1, 1).build();
        var results = replica.applier.applyBatch(batch, 5 * SECOND, null);
        replica.log.onExecuted(0, 5 * SECOND, batch, results);
        assertThat(readOwners(readerAfterGap)).isEmpty();

        // The snapshot does not reflect the command, so it executes again.
        replica.log.onSnapshotRestored(2 * SECOND, 4 * SECOND);
        replica.log.onExecuted(0, 5 * SECOND, batch, results);
        replica.log.onWatermarkAdvanced(6 * SECOND);
        assertThatThrownBy(readerInGap::pollBatch).hasMessageContaining("OUT_OF_RANGE");
        assertThat(readOwners(readerAfterGap)).containsExactly(1L);
    }

    @Example
    void readsCursorWrittenByEarlierReleases() throws Exception {
        assertThat(CURSORS.parseCursor("AQAAAAMABmUXKJiAAAjXyu4")).isEqualTo(1_800_000_000_000_000L);
    }

    @Example
    void rejectsDamagedAndForeignCursors() throws Exception {
        String cursor = CURSORS.formatCursor(42);
        assertThat(CURSORS.parseCursor(cursor + "\r\n")).isEqualTo(42);
        for (String text : List.of("?", cursor.substring(1), cursor.substring(0, 10) + "z" + cursor.substring(11))) {
            assertThatThrownBy(() -> CURSORS.parseCursor(text))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContainingAll("cursor is", text, "unmodified");
        }
        assertThatThrownBy(() -> new CursorCodec(new UUID(1, 3)).parseCursor(cursor))
                .hasMessageContaining("a cursor of this cluster");
    }
}
