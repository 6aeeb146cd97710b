package io.seatlog.applier;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.NewCommands;
import io.seatlog.command.StateMachine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AnnouncedBatchesTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long NOW_MICROS = NOW_MILLIS * 1000;
    private static final long MAX_BYTES = 1 << 20;
    private static final int MAX_OMITTED_COUNT = 10;

    /** Each result is a running hash of what the prepare step has seen. */
    private static final class PreparingStateMachine implements StateMachine {
        final AtomicInteger preparedCount = new AtomicInteger();
        private long hash;

        @Override
        public BatchProcessor createBatchProcessor() {
            return new BatchProcessor() {
                private long[] values = {};

                @Override
                public void prepareCommands(NewCommands commands) {
                    preparedCount.incrementAndGet();
                    values = IntStream.range(0, commands.getCount())
                            .mapToLong(position ->
                                    commands.moveTo(position).getRequestIdLow() + commands.getTimestampMicros())
                            .toArray();
                }

                @Override
                public boolean omitCommands(BitSet positions) {
                    if (positions.cardinality() > MAX_OMITTED_COUNT) {
                        return false;
                    }
                    values = IntStream.range(0, values.length)
                            .filter(position -> !positions.get(position))
                            .mapToLong(position -> values[position])
                            .toArray();
                    return true;
                }

                @Override
                public void executeCommands(NewCommands commands) {
                    for (long value : values) {
                        hash = 31 * hash + value;
                        commands.getResultWriter().writeLong(hash);
                        commands.endResult();
                    }
                }
            };
        }

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<byte[]> captureSnapshot() {
            return List.of();
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {}
    }

    private final PreparingStateMachine stateMachine = new PreparingStateMachine();

    @Test
    void anAnnouncedBatchOfNewCommandsIsPreparedOnlyAhead() {
        CommandApplier applier = createApplier();
        Batch batch = createBatch(LongStream.range(0, 5));
        applier.announceBatch(batch, NOW_MICROS, true, MAX_BYTES);
        assertThat(stateMachine.preparedCount).hasValue(1);
        assertThat(applier.applyBatch(batch, NOW_MICROS, null).getCount()).isEqualTo(5);
        assertThat(stateMachine.preparedCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"10, 1", "11, 2"})
    void retriesCauseASecondPreparationOnlyIfTheProcessorCannotOmitThem(int retryCount, int expectedCount) {
        CommandApplier applier = createApplier();
        applier.applyBatch(createBatch(LongStream.range(0, retryCount)), NOW_MICROS, null);
        stateMachine.preparedCount.set(0);
        Batch batch = createBatch(LongStream.range(0, 50));
        applier.announceBatch(batch, NOW_MICROS, true, MAX_BYTES);

        assertThat(applier.applyBatch(batch, NOW_MICROS, null).getCount()).isEqualTo(50);
        assertThat(stateMachine.preparedCount).hasValue(expectedCount);
    }

    @Test
    void batchesThatAreNeverAppliedCountAgainstTheLimitUntilTheWatermark() {
        CommandApplier applier = createApplier();
        for (int index = 0; index < 100; index++) {
            applier.announceBatch(createBatch(LongStream.range(0, 500)), NOW_MICROS, true, MAX_BYTES);
        }
        assertThat(stateMachine.preparedCount.getAndSet(0)).isBetween(1, 20);
        applier.expireResults(NOW_MICROS);
        applier.announceBatch(createBatch(LongStream.range(0, 500)), NOW_MICROS + 1, true, MAX_BYTES);
        assertThat(stateMachine.preparedCount).hasValue(1);
    }

    @Test
    void announcementsChangeNoResult() {
        try (var threads = Executors.newFixedThreadPool(Helpers.MAX_COUNT)) {
            for (Executor helpers : List.<Executor>of(Runnable::run, _ -> {}, threads)) {
                compareResults(new CommandApplier(new PreparingStateMachine(), 60_000_000, 0, new Helpers(helpers, 0)));
            }
        }
    }

    private static void compareResults(CommandApplier applier) {
        var random = new SplittableRandom(1);
        var reference = new CommandApplier(new PreparingStateMachine(), 60_000_000);
        for (int round = 0; round < 200; round++) {
            List<OrderedBatch> batches = new ArrayList<>();
            for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
                // The small range has retries.
                Batch batch =
                        createBatch(random.longs(random.nextInt(1, 50), 0, random.nextInt(4) == 0 ? 500 : 1L << 40));
                BitSet selection = random.nextInt(8) == 0 ? BitSet.valueOf(new long[] {1}) : null;
                batches.add(new OrderedBatch(batch, NOW_MICROS, selection));
                applier.announceBatch(batch, NOW_MICROS + (random.nextInt(8) == 0 ? 1 : 0), true, MAX_BYTES);
            }
            assertThat(applyBatches(applier, batches)).isEqualTo(applyBatches(reference, batches));
        }
    }

    private static List<List<Reply>> applyBatches(CommandApplier applier, List<OrderedBatch> batches) {
        List<List<Reply>> replies = new ArrayList<>();
        applier.applyBatches(batches, true, (_, results, _) -> replies.add(Reply.listReplies(results)));
        return replies;
    }

    private CommandApplier createApplier() {
        return new CommandApplier(stateMachine, 60_000_000, 0, Helpers.INLINE);
    }

    private static Batch createBatch(LongStream ids) {
        return Request.createBatch(ids.mapToObj(id -> new Request(new UUID(NOW_MILLIS << 16, id), 1, ""))
                .toList());
    }
}
