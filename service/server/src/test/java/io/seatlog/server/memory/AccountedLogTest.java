package io.seatlog.server.memory;

import static io.seatlog.command.Outcome.EXECUTED;
import static io.seatlog.command.Outcome.OUTCOME_UNKNOWN;
import static io.seatlog.command.Outcome.OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class AccountedLogTest {
    private static final long LIMIT_BYTES = 4 << 20;
    private static final Duration RETRY_WINDOW = Duration.ofSeconds(60);
    private static final long EVENT = Long.MAX_VALUE;
    private static final List<Long> EVENTS = List.of(EVENT);

    private long nowMicros = 1_800_000_000_000_000L;
    private final Inventory inventory = new Inventory(1, 10_000);
    private final DeferredLog log = new DeferredLog();
    private final MemoryAccount account =
            new MemoryAccount(inventory, () -> HeapShares.computeVoterShares(inventory, log.getStatus(), 1));
    private final CommandLog gate = new AccountedLog(
            log,
            this::findResults,
            inventory.getCatalog(),
            account,
            new TableQuota(
                    () -> log.getStatus().metrics(),
                    inventory::getExcessBytes,
                    () -> 1,
                    RETRY_WINDOW,
                    () -> nowMicros * 1000));
    private boolean isRetry;
    private boolean hasStoredResults;
    private long requestAgeMillis;

    @AfterEach
    void closeAccount() {
        account.close();
    }

    @Test
    void catalogCannotOutgrowItsSlotsInAnyHeap() {
        long terabyte = 1L << 40;
        try (var largeAccount =
                new MemoryAccount(inventory, () -> new HeapShares(terabyte, terabyte, terabyte, 0, 1))) {
            var reservation = largeAccount.reserveMemory(new long[] {128L << 30, 100L << 30}, new int[2], false);

            assertThat(reservation.oversizedIndexes().stream()).containsExactly(0);
        }
    }

    /** Executes the submitted batches when the test says so. */
    private final class DeferredLog implements CommandLog {
        private final List<Runnable> executions = new ArrayList<>();
        private long resultBytes;
        private long tableBytes;
        private boolean timesOut;

        @Override
        public void submit(Batch commands, Consumer<Results> listener) {
            if (timesOut) {
                listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), OUTCOME_UNKNOWN));
                return;
            }
            executions.add(() -> {
                var results = new ResultsBuilder();
                var reader = new BatchReader().load(commands);
                for (int index = 0; index < commands.commandCount(); index++) {
                    ByteWriter output = results.addEntry(index, EXECUTED);
                    resultBytes -= output.getLength();
                    inventory.execute(reader.moveTo(index), nowMicros, output);
                    resultBytes += output.getLength();
                }
                listener.accept(results.buildResults());
            });
        }

        void executeBatches() {
            executions.forEach(Runnable::run);
            executions.clear();
            inventory.onWatermarkAdvanced(nowMicros - 1);
        }

        @Override
        public LogStatus getStatus() {
            return new LogStatus(
                    LogStatus.State.SERVING,
                    List.of(),
                    Map.of(
                            Metric.DEDUPLICATION_LIMIT_BYTES,
                            LIMIT_BYTES,
                            Metric.DEDUPLICATION_BYTES,
                            inventory.getExcessBytes() + tableBytes,
                            Metric.EXECUTED_WATERMARK_MICROS,
                            nowMicros));
        }
    }

    /** Returns a view of the outcomes, which are null until they are known. */
    private List<Outcome> submitCommands(CatalogCommand... commands) {
        var builder = new BatchBuilder();
        var payload = new ByteWriter(16);
        for (CatalogCommand command : commands) {
            CatalogKeys keys = new CatalogKeys().load(command);
            CommandCodec.writePayload(payload, command);
            builder.addCommand(
                    (nowMicros / 1000 - requestAgeMillis) << 16, 0, keys.getArray(), keys.getCount(), payload);
        }
        return submitBatch(builder.build());
    }

    private List<Outcome> submitBatch(Batch batch) {
        var outcomes = new Outcome[batch.commandCount()];
        BiConsumer<Batch, Consumer<Results>> submit = isRetry ? gate::submitRetries : gate::submit;
        submit.accept(batch, results -> {
            for (int entry = 0; entry < results.getCount(); entry++) {
                outcomes[results.getCommandIndex(entry)] = results.getOutcome(entry);
            }
        });
        return Arrays.asList(outcomes);
    }

    private List<Outcome> executeCommands(CatalogCommand... commands) {
        List<Outcome> outcomes = submitCommands(commands);
        log.executeBatches();
        return outcomes;
    }

    private static Hold createHold(long cartId, int itemCount) {
        return new Hold(
                cartId,
                1,
                1_000_000,
                IntStream.range(0, itemCount)
                        .mapToObj(_ -> Item.ofCount(EVENT, 0, 1))
                        .toList());
    }

    @Test
    void readsOfALargeCartInFlightFitTheShare() {
        executeCommands(new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))), createHold(1, 256));
        for (int count = 0; count < 5_000; count++) {
            submitCommands(new ReadCart(1, 1, EVENTS));
        }
        log.executeBatches();
        assertThat(log.resultBytes).isBetween(LIMIT_BYTES / 8, LIMIT_BYTES);
        assertThat(executeCommands(new ReadCart(1, 1, EVENTS))).containsExactly(EXECUTED);
    }

    private CompletableFuture<Results> findResults(Batch commands) {
        return CompletableFuture.completedFuture(Results.createUniform(
                IntStream.range(0, hasStoredResults ? commands.commandCount() : 0), Outcome.DUPLICATE));
    }

    @Test
    void retryThatHasExecutedNeedsNoMemory() {
        executeCommands(new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))), createHold(1, 1));
        var read = new ReadCart(1, 1, EVENTS);
        assertThat(submitCommands(Collections.nCopies(5_000, read).toArray(CatalogCommand[]::new)))
                .contains(OVERLOADED);
        isRetry = true;
        hasStoredResults = true;

        assertThat(submitCommands(read)).containsExactly(Outcome.DUPLICATE);
    }

    @Test
    void newCommandsLeaveTheReleasedMemoryToARefusedRetry() {
        executeCommands(new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))), createHold(1, 1));
        var read = new ReadCart(1, 1, EVENTS);
        CatalogCommand[] burst = Collections.nCopies(5_000, read).toArray(CatalogCommand[]::new);
        submitCommands(burst);
        isRetry = true;
        assertThat(executeCommands(read)).containsExactly(OVERLOADED);

        isRetry = false;
        submitCommands(burst);
        isRetry = true;

        assertThat(executeCommands(read)).containsExactly(EXECUTED);
    }

    @Test
    void blockThatMayHaveExecutedPassesTheBlocksInFlight() {
        createLargeEvent();
        executeCommands(createBlock(0));
        var large = new Block(EVENT, 0, "c0", List.of(Item.ofSeats(EVENT, 0, 0, 1_000_000)));
        assertThat(submitCommands(Collections.nCopies(1_000, large).toArray(Block[]::new)))
                .contains(OVERLOADED);
        isRetry = true;

        assertThat(executeCommands(large)).containsExactly(EXECUTED);
    }

    private long countExecuted(int count, CatalogCommand command) {
        return Collections.frequency(
                executeCommands(Collections.nCopies(count, command).toArray(CatalogCommand[]::new)), EXECUTED);
    }

    @Test
    void commandsOnLargeCartsInFlightAreChargedByTheirItems() {
        executeCommands(
                new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))),
                createHold(1, 256),
                createHold(2, 16));

        assertThat(countExecuted(300, new ReadCart(2, 1, EVENTS))).isEqualTo(300);
        assertThat(countExecuted(300, new Purchase(1, 1, EVENTS, 0))).isEqualTo(WorkLimiter.MAX_CART_WORK / 256);

        submitCommands(Collections.nCopies(300, new ReadCart(1, 1, EVENTS)).toArray(ReadCart[]::new));
        assertThat(executeCommands(createHold(3, 17), createHold(4, 16))).containsExactly(OVERLOADED, EXECUTED);
        assertThat(executeCommands(createHold(3, 17))).containsExactly(EXECUTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFloodOfLargeResultsLeavesRoomInTheTable(boolean isRead) {
        executeCommands(new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))), createHold(1, 256));
        CatalogCommand command = isRead ? new ReadCart(1, 1, EVENTS) : new Extend(1, 1, EVENTS, 0, 1_000_000);
        // With the long ID of this event, that is more than the quota assumes.
        int entryBytes = 3_400;

        for (int step = 0; step < 600; step++) {
            nowMicros += 100_000;
            log.tableBytes += entryBytes * countExecuted(50, command);
        }

        assertThat(log.tableBytes).isBetween(LIMIT_BYTES * 3 / 4, LIMIT_BYTES * 15 / 16);
        countExecuted(50, command);
        assertThat(executeCommands(command, createHold(2, 16), new Purchase(1, 1, EVENTS, 0)))
                .containsExactly(OVERLOADED, EXECUTED, EXECUTED);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "5, false"})
    void aNearlyFullTableAdmitsOneReadOfNumberedSeatsPerFourWrites(int readInterval, boolean isAnyRefused) {
        var builder = new BatchBuilder();
        var payload = new ByteWriter(16);
        for (int index = 1; index <= 1_000; index++) {
            SeatCommands.writePayload(
                    payload, index % readInterval == 0 ? SeatOperation.READ : SeatOperation.HOLD, 1, 1);
            builder.addCommand(0, 0, new long[] {0}, 1, payload);
        }
        Batch batch = builder.build();
        assertThat(submitBatch(batch)).doesNotContain(OVERLOADED);

        log.tableBytes = LIMIT_BYTES * 9 / 10;
        nowMicros += 100_000;
        for (int round = 0; round < 20; round++) {
            submitBatch(batch);
        }
        List<Outcome> outcomes = submitBatch(batch);
        log.executeBatches();

        assertThat(outcomes.get(998)).isEqualTo(EXECUTED);
        assertThat(outcomes.contains(OVERLOADED)).isEqualTo(isAnyRefused);
    }

    @Test
    void anExpiredRequestIdReachesTheLogWhateverItsCommandWouldAllocate() {
        var oversized = new CreateEvent(1, Collections.nCopies(10, Section.createSeated(1_000_000, 2)));

        requestAgeMillis = RETRY_WINDOW.toMillis();
        assertThat(submitCommands(oversized)).containsExactly(OVERLOADED);
        requestAgeMillis++;
        assertThat(executeCommands(oversized)).containsExactly(EXECUTED);
    }

    private static Block createBlock(int channel) {
        return new Block(EVENT, 0, "c" + channel, List.of(Item.ofSeats(EVENT, 0, channel, 1)));
    }

    private void createLargeEvent() {
        inventory.getCatalog().setCapacity(1_000_000);
        executeCommands(new CreateEvent(EVENT, List.of(Section.createSeated(1_000_000, 2))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void channelsInFlightFitTheShare(boolean areRetries) {
        createLargeEvent();
        isRetry = areRetries;
        for (int round = 0; round < 10; round++) {
            executeCommands(IntStream.range(0, 63)
                    .mapToObj(AccountedLogTest::createBlock)
                    .toArray(Block[]::new));
        }
        assertThat(inventory.getExcessBytes()).isBetween(LIMIT_BYTES / 2, LIMIT_BYTES * 25 / 32);
        assertThat(gate.getStatus().notices()).singleElement().asString().contains("for carts (0)", "archive events");
        assertThat(executeCommands(createBlock(0), createBlock(62), new ArchiveEvent(EVENT, 0)))
                .containsExactly(EXECUTED, OVERLOADED, EXECUTED);
        assertThat(gate.getStatus().notices()).isEmpty();
    }

    @Test
    void blocksInFlightAreChargedByTheirSeats() {
        createLargeEvent();
        executeCommands(createBlock(0));
        var large = new Block(EVENT, 0, "c0", List.of(Item.ofSeats(EVENT, 0, 0, 1_000_000)));
        assertThat(executeCommands(Collections.nCopies(1_000, createBlock(0)).toArray(Block[]::new)))
                .containsOnly(EXECUTED);
        List<Outcome> outcomes =
                submitCommands(Collections.nCopies(1_000, large).toArray(Block[]::new));
        assertThat(executeCommands(large, createHold(1, 1))).containsExactly(OVERLOADED, EXECUTED);
        assertThat(Collections.frequency(outcomes, EXECUTED)).isEqualTo(WorkLimiter.MAX_BLOCK_WORK / 1_000_000);
        assertThat(executeCommands(large)).containsExactly(EXECUTED);
    }

    @Test
    void commandsWithAnUnknownOutcomeKeepTheirReservationUntilTheWatermarkHasPassed() {
        createLargeEvent();
        log.timesOut = true;
        assertThat(submitCommands(createBlock(0), createBlock(1), createBlock(2)))
                .containsOnly(OUTCOME_UNKNOWN);
        log.timesOut = false;
        assertThat(executeCommands(createBlock(3))).containsExactly(OVERLOADED);
        nowMicros += 2_000_000;
        assertThat(executeCommands(createBlock(3))).containsExactly(EXECUTED);
    }

    @Test
    @ExpectedToFail(value = "journal/memory-account.md", withExceptions = AssertionError.class)
    void eachSeatWithinTheCapacityCanHaveACartOfItsOwn() {
        createLargeEvent();

        for (long cartId = 1; cartId <= 1_000_000; cartId++) {
            assertThat(executeCommands(createHold(cartId, 1))).containsExactly(EXECUTED);
        }
    }

    @Test
    @ExpectedToFail(value = "journal/full-catalog-leaves-lost-hold-unknown.md", withExceptions = AssertionError.class)
    void holdThatMayHaveExecutedIsSettledAfterOthersHaveUsedTheMargin() {
        createLargeEvent();
        isRetry = true;
        long cartId = 1;
        while (executeCommands(createHold(cartId, 1)).getFirst() == EXECUTED) {
            cartId++;
        }

        assertThat(executeCommands(createHold(cartId + 1, 1))).doesNotContain(OVERLOADED);
    }

    @Test
    void releasedCartsThatFillTheShareStopOnlyNewCartsUntilTheyAreDropped() {
        executeCommands(new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))), createHold(1, 1));
        long cartId = 2;
        while (executeCommands(createHold(cartId, 1), new Release(cartId, 1, EVENTS, 0))
                        .getFirst()
                == EXECUTED) {
            assertThat(64 * cartId++).isLessThan(LIMIT_BYTES);
        }
        assertThat(executeCommands(createHold(cartId, 1), new Purchase(1, 1, EVENTS, 0), new ArchiveEvent(7, 0)))
                .containsExactly(OVERLOADED, EXECUTED, EXECUTED);
        assertThat(gate.getStatus().notices()).singleElement().asString().contains("Raise -Xmx");
        for (int step = 0; step < 100; step++) {
            nowMicros += 1_000_000;
            log.executeBatches();
            inventory.getCatalog().discardChanges();
        }
        assertThat(executeCommands(createHold(cartId, 1))).containsExactly(EXECUTED);
    }
}
