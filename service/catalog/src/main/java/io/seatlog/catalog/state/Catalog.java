package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.ExpensiveReadException;
import io.seatlog.catalog.ReadBudget;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.RecordTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of events and carts. One thread passes commands, whose {@link Lane}s other threads may help to execute. Any thread may use the
 * {@link CatalogView}, which takes this object's monitor for carts, and for an event that is changing.
 *
 * <p>A read throws {@link CatalogRestoringException} during a restore.
 */
public final class Catalog implements IncrementalStateMachine, CatalogView {
    private static final long BYTES_PER_SEAT = 24;
    private static final long UNRESERVED_SEATS = 10_000_000;

    /** See {@link ReadBudget}. */
    private static final long MAX_LOCKED_WORK = 4_096;

    private static final long READ_PAUSE_NANOS = 200_000;
    private static final long RECLAIM_PAUSE_NANOS = 2_000_000;

    private final CatalogTables tables;
    private final List<Lane> lanes;
    private final ChangeSequence changes;
    private final Cleaner cleaner;
    private final CartCompactor compactor;
    private final CatalogReader reader;
    private Consumer<? super CorruptedStateException> corruptionHandler = _ -> {};
    private boolean isRestoring;

    /** The executing thread is waiting for the monitor. */
    private volatile boolean isStepWaiting;

    private volatile CatalogSize size;

    /** Sizes for metrics. Carts include the released and expired ones that are still retained. */
    public record Totals(long capacitySeats, long reservedSeats, int eventCount, int cartCount) {}

    /** @param capacitySeats the most seats of all unarchived events together; the same on all replicas */
    public Catalog(long capacitySeats) {
        tables = new CatalogTables(capacitySeats, this::startRestore);
        lanes = IntStream.range(0, Lane.COUNT)
                .mapToObj(index -> new Lane(tables, index, this::scheduleCountRemoval))
                .toList();
        changes = tables.events.changes;
        cleaner = new Cleaner(tables, lanes);
        compactor = new CartCompactor(tables, lanes.getFirst().writer);
        reader = new CatalogReader(tables);
        size = CatalogSize.measureTables(tables, lanes);
    }

    private void scheduleCountRemoval() {
        cleaner.scheduleCountRemoval();
    }

    /** Must precede the first command. By default, the lanes run in turn on the calling thread. */
    public void setLaneRunner(LaneRunner runner) {
        tables.laneRunner = runner;
    }

    /** All replicas must call this between the same commands. */
    public synchronized void setCapacity(long capacitySeats) {
        tables.reservations.setCapacity(capacitySeats);
    }

    /** All replicas must call this between the same commands. */
    public void setClusterVersion(int version) {
        tables.clusterVersion = version;
    }

    /** All replicas must call this between the same commands, with the {@link io.seatlog.command.Epoch#startMicros start} of their epoch. */
    void setEpochStartMs(long startMs) {
        tables.epochStartMs = startMs;
    }

    /** Returns the version under which commands execute now. Any thread may call this. */
    public int getClusterVersion() {
        return tables.clusterVersion;
    }

    /** Sizes the tables for a larger capacity. That takes time in proportion to the carts, and changes the partitions. */
    public synchronized void growTables(long capacitySeats) {
        tables.growTables(capacitySeats);
    }

    /**
     * For checkers whose lanes run on one thread: {@code listeners} returns, for each command, the receiver of the key of all state that it
     * reads or writes.
     */
    public void setAccessListeners(@Nullable Function<CatalogCommand, LongConsumer> listeners) {
        tables.accessListeners = listeners;
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        CatalogCommand decoded = CatalogProcessor.decodeCommand(command, new CatalogKeys());
        long timestampMs = CatalogProcessor.clampTime(timestampMicros / 1000);
        ResultCodec.writeResult(
                result,
                decoded == null
                        ? CatalogProcessor.INVALID
                        : executeCommand(
                                decoded, timestampMs, CatalogProcessor.clampTime(command.getStartMillis(timestampMs))));
    }

    /** @param startMs the time from which a TTL counts; see {@link Command#getStartMillis} */
    public CatalogResult executeCommand(CatalogCommand command, long timestampMs, long startMs) {
        ScheduledCommands schedule = createSchedule(1);
        schedule.addCommand(command, new CatalogKeys().load(command), timestampMs, startMs);
        schedule.endWindow();
        executeSchedule(schedule);
        return ResultCodec.readResult(schedule.readNextResult());
    }

    @Override
    public BatchProcessor createBatchProcessor() {
        return new CatalogProcessor(this);
    }

    /** Any thread may call this. */
    ScheduledCommands createSchedule(int maxCount) {
        return new ScheduledCommands(maxCount, tables.getShardMask(), tables.laneRunner.getMinLaneSize());
    }

    ScheduledCommands createSchedule(int maxCount, LongList words) {
        return new ScheduledCommands(maxCount, tables.getShardMask(), tables.laneRunner.getMinLaneSize(), words);
    }

    boolean hasAccessListeners() {
        return tables.accessListeners != null;
    }

    void executeSchedule(ScheduledCommands commands) {
        commands.getWindows().forEach(window -> runStep(() -> executeWindow(window)));
    }

    private void runStep(Runnable step) {
        isStepWaiting = true;
        synchronized (this) {
            isStepWaiting = false;
            step.run();
        }
    }

    private void executeWindow(Window window) {
        List<LaneWork> works = window.lanes();
        for (int index = 0; index < works.size(); index++) {
            lanes.get(index).writer.reserveSlots(works.get(index).cellCount, works.get(index).extensionCount);
        }
        boolean hasCleanupLane = works.size() > 1;
        if (!hasCleanupLane) {
            tables.markPendingSlots();
        }
        tables.laneRunner.runLanes(works.size() + (hasCleanupLane ? 1 : 0), index -> {
            if (index < works.size()) {
                lanes.get(index).executeWork(works.get(index));
            } else {
                tables.markPendingSlots();
                cleaner.removeCartsBeside(window);
            }
        });
        for (int index = 0; index < works.size(); index++) {
            lanes.get(index).writer.publishChanges();
        }
        cleaner.remover.publishChanges();
        endStep();
    }

    private void endStep() {
        changes.endStep();
        size = CatalogSize.measureTables(tables, lanes);
    }

    /** Like {@link #prepareReplay} with one change, which it applies at once. */
    public void replayChange(CatalogCommand command, CatalogResult.Success result) {
        prepareReplay(List.of(command), List.of(result)).run();
    }

    /**
     * Schedules changes that a voter has executed, on any thread. The successful commands alone, in an order that keeps that of each
     * key, give the voter's state.
     *
     * @return applies them, and throws {@link IllegalStateException} if a command has another result here
     */
    public Runnable prepareReplay(
            List<? extends CatalogCommand> commands, List<? extends CatalogResult.Success> results) {
        ScheduledCommands schedule = createSchedule(commands.size());
        var replay = new Replay(schedule, commands, results);
        return () -> {
            tables.isReplaying = true;
            tables.hasReplayed = true;
            try {
                executeSchedule(schedule);
            } finally {
                tables.isReplaying = false;
            }
            replay.verifyResults();
        };
    }

    /** Forgets which records have changed. A catalog that takes no checkpoints must call this regularly. */
    public void discardChanges() {
        getRecordTables().forEach(RecordTable::discardChanges);
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        runStep(() -> runCleanup(watermarkMicros));
    }

    private void runCleanup(long watermarkMicros) {
        boolean exceedsReserve = size.getTotalBytes() > getMaxStateBytes().orElseThrow();
        cleaner.removeRecords(watermarkMicros / 1000, exceedsReserve);
        compactor.runStep(watermarkMicros / 1000, exceedsReserve);
        endStep();
    }

    @Override
    public List<RecordTable> getRecordTables() {
        return tables.listTables();
    }

    private synchronized void startRestore() {
        isRestoring = true;
        changes.startRestore();
        lanes.forEach(lane -> lane.writer.discardChanges());
    }

    @Override
    public void finishRestore() {
        tables.updateShardMask();
        tables.carts.finishRestore();
        // The old deltas' memory is freed before the channels and indexes take theirs.
        compactor.compactRestoredCarts();
        tables.carts.store.cells.releaseUnusedPages();
        IndexRebuilder.finishCounts(tables.counts);
        tables.events.finishRestore();
        tables.reservations.restoreReservations(tables.events);
        cleaner.restartCleanup();
        tables.clearOwners();
        lanes.forEach(lane -> lane.occupancy.resetHoldCounts());
        IndexRebuilder.rebuildIndexes(tables, lanes.getFirst());
        synchronized (this) {
            isRestoring = false;
            size = CatalogSize.measureTables(tables, lanes);
            changes.finishRestore();
        }
    }

    /**
     * Moves the time of all events and holds back, so that each hold keeps its remaining duration. Scheduled openings stay.
     * Only for a copy that is outside any cluster, and then only to capture a snapshot.
     */
    public synchronized void rewindTime(long millis) {
        for (Event event : tables.events.listEvents()) {
            event.setTimeMs(Math.max(1, event.getTimeMs() - millis));
        }
        var cart = new Cart();
        for (int slot = 1; slot <= tables.carts.store.getLastSlot(); slot++) {
            if (tables.carts.store.loadCart(slot, cart)) {
                long shiftMs = Math.min(millis, cart.createdAtMs);
                cart.createdAtMs -= shiftMs;
                cart.keepUntilMs -= shiftMs;
                cart.deadlineMs = cart.state == CartState.HELD ? Math.max(1, cart.deadlineMs - millis) : 0;
                tables.carts.store.storeCart(cart, tables.carts.store.freeSlots);
            }
        }
    }

    /** A small catalog needs no reserve of its own, so that a cluster without events needs no more heap. */
    @Override
    public OptionalLong getMaxStateBytes() {
        return OptionalLong.of(computeReservedBytes(tables.reservations.getCapacity()));
    }

    static long computeReservedBytes(long capacitySeats) {
        return BYTES_PER_SEAT * Math.max(0, capacitySeats - UNRESERVED_SEATS);
    }

    @Override
    public long getExcessBytes() {
        return Math.max(0, size.getAllocatedBytes() - getMaxStateBytes().orElseThrow());
    }

    /** Includes every command whose result is known. Any thread may call this, and it does not block. */
    public CatalogSize getSize() {
        return size;
    }

    /** Returns the most that {@code command} can add to {@link #getSize}. Any thread may call this, and it does not block. */
    public long computeMaxGrowthBytes(CatalogOperation operation, Command command) {
        return GrowthBounds.computeMaxBytes(tables.events, operation, command);
    }

    /** Returns about how many items {@code command} handles if its cart is large, and otherwise 0. Any thread may call this, and it does not block. */
    public int estimateLargeCartItems(CatalogOperation operation, Command command) {
        return LargeCarts.estimateItems(tables.carts.store, operation, command);
    }

    public synchronized Totals getTotals() {
        return new Totals(
                tables.reservations.getCapacity(),
                tables.reservations.getReservedSeats(),
                tables.events.getEventCount(),
                tables.carts.store.getCartCount());
    }

    /** See {@link Inventory#setCorruptionHandler}. */
    public synchronized void setCorruptionHandler(Consumer<? super CorruptedStateException> handler) {
        corruptionHandler = handler;
    }

    private <T> T readState(Supplier<T> read) {
        // The monitor is not fair, so a thread that reads in a loop would keep it.
        while (isStepWaiting) {
            tables.laneRunner.pauseReader(READ_PAUSE_NANOS);
        }
        synchronized (this) {
            if (isRestoring) {
                throw new CatalogRestoringException();
            }
            return reportCorruption(read);
        }
    }

    private <T> T reportCorruption(Supplier<T> read) {
        try {
            return read.get();
        } catch (CorruptedStateException exception) {
            synchronized (this) {
                corruptionHandler.accept(exception);
            }
            throw exception;
        }
    }

    /** Takes the monitor only if the event is absent, or changes meanwhile, and then only for {@link #MAX_LOCKED_WORK}. */
    private <T> Optional<T> readEvent(
            long eventId, ReadBudget budget, BiFunction<Event, ReadBudget, Supplier<Optional<T>>> copy) {
        while (true) {
            Supplier<Optional<T>> result = tryCopyEvent(eventId, event -> copy.apply(event, budget));
            if (result != null) {
                return reportCorruption(result);
            }
            try {
                result = readState(() -> {
                    Event event = tables.events.findEvent(eventId);
                    return event == null ? Optional::empty : copy.apply(event, new ReadBudget(MAX_LOCKED_WORK));
                });
                return reportCorruption(result);
            } catch (ExpensiveReadException _) {
                // Whatever changes the event is reclaiming its expired holds.
                budget.chargeWork(MAX_LOCKED_WORK);
                tables.laneRunner.pauseReader(RECLAIM_PAUSE_NANOS);
            }
        }
    }

    private <T> @Nullable T tryCopyEvent(long eventId, Function<Event, T> copy) {
        long endedNumber = changes.getEndedNumber();
        try {
            Event event = tables.events.findUnverifiedEvent(eventId);
            if (event != null && changes.readChangeNumber(event) <= endedNumber) {
                event.verifyFields();
                T result = copy.apply(event);
                return changes.readChangeNumber(event) <= endedNumber ? result : null;
            }
        } catch (ExpensiveReadException exception) {
            throw exception;
        } catch (RuntimeException _) {
            // A value was torn, or is damaged. Only the second recurs under the monitor.
        }
        return null;
    }

    @Override
    public Optional<EventSummary> findEvent(long eventId, long nowMs, ReadBudget budget) {
        return readEvent(eventId, budget, (event, attemptBudget) -> reader.summarizeEvent(event, nowMs, attemptBudget));
    }

    @Override
    public Optional<SectionMap> findSectionMap(long eventId, int section, long nowMs, ReadBudget budget) {
        return readEvent(
                eventId,
                budget,
                (event, attemptBudget) -> event.isArchived()
                                || section < 0
                                || section >= event.getSeats().layout.getSectionCount()
                        ? Optional::empty
                        : reader.mapSection(event, section, nowMs, attemptBudget));
    }

    @Override
    public List<CartSummary> listCarts(long owner, long afterCartId, int limit, long nowMs, ReadBudget budget) {
        List<CartSummary> summaries = new ArrayList<>();
        for (long lastCartId = afterCartId; summaries.size() < limit && lastCartId < Long.MAX_VALUE; ) {
            long startId = lastCartId;
            lastCartId = readState(() -> reader.collectCarts(owner, startId, nowMs, budget, summaries));
        }
        long lastListedId = summaries.size() > limit ? summaries.get(limit - 1).cartId() : Long.MAX_VALUE;
        return summaries.stream()
                .takeWhile(cart -> cart.cartId() <= lastListedId)
                .toList();
    }

    /** For exports: returns the IDs of all events, also archived ones, in ascending order. */
    public long[] listEventIds() {
        return readState(() -> tables.events.listEvents().stream()
                .mapToLong(Event::getId)
                .sorted()
                .toArray());
    }

    /** For exports. It reads every record. */
    public HiddenState collectHiddenState() {
        return readState(() -> HiddenState.collectState(tables));
    }

    /** For exports: returns each owner of a retained cart once, in ascending order. It reads every cart. */
    public long[] listCartOwners() {
        var cart = new Cart();
        return readState(() -> IntStream.rangeClosed(1, tables.carts.store.getLastSlot())
                .mapToLong(slot -> tables.carts.store.loadCart(slot, cart) ? cart.owner : 0)
                .filter(owner -> owner != 0)
                .sorted()
                .distinct()
                .toArray());
    }

    @Override
    public long getChangeCount(long eventId) {
        Event event = tables.events.findUnverifiedEvent(eventId);
        long number = event == null ? ChangeSequence.RESTORING : changes.readChangeNumber(event);
        return number != ChangeSequence.RESTORING
                ? number
                : readState(() -> Optional.ofNullable(tables.events.findEvent(eventId))
                        .map(changes::readChangeNumber)
                        .orElse(-1L));
    }

    @Override
    public boolean isChanging(long changeCount) {
        return changeCount > changes.getEndedNumber();
    }
}
