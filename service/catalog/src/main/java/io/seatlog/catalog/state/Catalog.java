package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of events and carts. One thread executes commands; any thread may use the {@link CatalogView}, which
 * takes this object's monitor and so delays execution while it copies.
 *
 * <p>A read throws {@link CatalogRestoringException} during a restore.
 */
public final class Catalog implements IncrementalStateMachine, CatalogView {
    public static final int PREFETCH_COMMAND_COUNT = PrefetchList.WINDOW_SIZE;

    private static final long BYTES_PER_SEAT = 24;
    private static final long UNRESERVED_SEATS = 10_000_000;

    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final TicketLimits limits;
    private final Cleaner cleaner;
    private final CartExecutor cartExecutor;
    private final EventExecutor eventExecutor;
    private final CatalogReader reader;
    private final Prefetcher prefetcher;
    private final CommandWindow window;
    private Consumer<? super CorruptedStateException> corruptionHandler = _ -> {};
    private boolean isRestoring;
    private long restoreCount;
    private volatile long usedExcessBytes;

    /** Sizes for metrics. Carts include the released and expired ones that are still retained. */
    public record Totals(long capacitySeats, long reservedSeats, int eventCount, int cartCount) {}

    /** @param capacitySeats the most seats of all unarchived events together; the same on all replicas */
    public Catalog(long capacitySeats) {
        tables = new CatalogTables(capacitySeats, this::startRestore);
        var removalQueue = new RemovalQueue();
        occupancy = new Occupancy(tables, removalQueue::addCart);
        limits = new TicketLimits(tables);
        cleaner = new Cleaner(tables, occupancy, limits, removalQueue);
        cartExecutor = new CartExecutor(tables, occupancy, limits, cleaner);
        eventExecutor = new EventExecutor(tables, occupancy, cleaner);
        eventExecutor.setCapacity(capacitySeats);
        reader = new CatalogReader(tables, occupancy);
        prefetcher = new Prefetcher(tables);
        window = new CommandWindow(prefetcher);
    }

    /** All replicas must call this between the same commands. */
    public synchronized void setCapacity(long capacitySeats) {
        eventExecutor.setCapacity(capacitySeats);
    }

    /** Sizes the tables for a larger capacity. That takes time in proportion to the carts, and changes the partitions. */
    public synchronized void growTables(long capacitySeats) {
        tables.growTables(capacitySeats);
    }

    /** For checkers: {@code listener} receives the key of all state that a command reads or writes. */
    public void setAccessListener(@Nullable LongConsumer listener) {
        tables.accessListener = listener;
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        CatalogCommand decoded = window.takeCommand(command);
        long timestampMs = clampTime(timestampMicros / 1000);
        ResultCodec.writeResult(
                result,
                decoded == null
                        ? new Failure(CatalogStatus.INVALID)
                        : executeCommand(decoded, timestampMs, clampTime(command.getStartMillis(timestampMs))));
    }

    private static long clampTime(long timeMs) {
        return Math.clamp(timeMs, 0, CatalogLimits.MAX_TIME_MS);
    }

    /** @param startMs the time from which a TTL counts; see {@link Command#getStartMillis} */
    public synchronized CatalogResult executeCommand(CatalogCommand command, long timestampMs, long startMs) {
        return switch (command) {
            case CartCommand cartCommand -> cartExecutor.executeCommand(cartCommand, timestampMs, startMs);
            case EventCommand eventCommand -> eventExecutor.executeCommand(eventCommand, timestampMs);
            case ImportCarts importCarts -> cartExecutor.importCarts(importCarts, timestampMs);
            case RetireLimitGroup retire -> eventExecutor.retireGroup(retire.limitGroup(), timestampMs);
        };
    }

    /**
     * Applies a change that a voter has executed. The successful commands alone, in an order that keeps that of each key,
     * give the voter's state.
     *
     * @throws IllegalStateException if the command has another result here
     */
    public void replayChange(CatalogCommand command, CatalogResult.Success result) {
        long ttlMs =
                command instanceof Hold hold ? hold.ttlMs() : command instanceof Extend extend ? extend.ttlMs() : 0;
        long startMs = result instanceof CartResult cart ? cart.expiresAtMs() - ttlMs : 0;
        CatalogResult replayed = executeCommand(command, result.timeMs(), startMs);
        if (!replayed.equals(result)) {
            throw new IllegalStateException(command + " has the result " + replayed + "; expected " + result);
        }
    }

    /** Forgets which records have changed. A catalog that takes no checkpoints must call this regularly. */
    public void discardChanges() {
        getRecordTables().forEach(RecordTable::discardChanges);
    }

    @Override
    public synchronized void onWatermarkAdvanced(long watermarkMicros) {
        LongConsumer listener = tables.accessListener;
        tables.accessListener = null;
        cleaner.removeRecords(watermarkMicros / 1000);
        tables.accessListener = listener;
        usedExcessBytes = Math.max(0, getExcessBytes() - tables.carts.store.getFreeBytes());
    }

    @Override
    public void prefetchCommands(BatchReader commands, int[] commandIndexes) {
        window.startBatch(commands, commandIndexes);
    }

    /** Makes the next {@link #replayChange} calls faster. Pass about {@link #PREFETCH_COMMAND_COUNT}, on the executing thread. */
    public void prefetchCommands(List<? extends CatalogCommand> commands) {
        commands.forEach(prefetcher::addCommand);
        prefetcher.prefetchCommands();
    }

    @Override
    public List<RecordTable> getRecordTables() {
        return tables.listTables();
    }

    private synchronized void startRestore() {
        isRestoring = true;
        restoreCount++;
    }

    @Override
    public void finishRestore() {
        tables.carts.finishRestore();
        tables.carts.store.cells.releaseUnusedPages();
        tables.events.finishRestore();
        eventExecutor.restoreReservations();
        cleaner.restartCleanup();
        limits.clearOwnerTimes();
        IndexRebuilder.rebuildIndexes(tables, occupancy, limits, cleaner);
        synchronized (this) {
            isRestoring = false;
        }
    }

    /**
     * Moves the time of all events and holds back, so that each hold keeps its remaining duration. Scheduled openings stay.
     * Only for a copy that is outside any cluster, and then only to capture a snapshot.
     */
    public synchronized void rewindTime(long millis) {
        for (Event event : tables.events.listEvents()) {
            if (event.getPendingOpeningMs(event.getTimeMs()) == 0) {
                event.setState(event.getFinalState(), 0);
            }
            event.setTimeMs(Math.max(1, event.getTimeMs() - millis));
        }
        var cart = new Cart();
        for (int slot = 1; slot <= tables.carts.store.getLastSlot(); slot++) {
            if (tables.carts.store.loadCart(slot, cart)) {
                long shiftMs = Math.min(millis, cart.createdAtMs);
                cart.createdAtMs -= shiftMs;
                cart.keepUntilMs -= shiftMs;
                cart.deadlineMs = cart.state == CartState.HELD ? Math.max(1, cart.deadlineMs - millis) : 0;
                tables.carts.store.storeCart(cart);
            }
        }
    }

    /** A small catalog needs no reserve of its own, so that a cluster without events needs no more heap. */
    @Override
    public OptionalLong getMaxStateBytes() {
        return OptionalLong.of(computeReservedBytes(eventExecutor.getCapacity()));
    }

    static long computeReservedBytes(long capacitySeats) {
        return BYTES_PER_SEAT * Math.max(0, capacitySeats - UNRESERVED_SEATS);
    }

    @Override
    public long getExcessBytes() {
        return Math.max(0, tables.getAllocatedBytes() - getMaxStateBytes().orElseThrow());
    }

    /** Like {@link #getExcessBytes} at the last watermark, without the memory that new carts can reuse. Does not block. */
    public long getUsedExcessBytes() {
        return usedExcessBytes;
    }

    public synchronized Totals getTotals() {
        return new Totals(
                eventExecutor.getCapacity(),
                eventExecutor.getReservedSeats(),
                tables.events.getEventCount(),
                tables.carts.store.getCartCount());
    }

    /** See {@link Inventory#setCorruptionHandler}. */
    public synchronized void setCorruptionHandler(Consumer<? super CorruptedStateException> handler) {
        corruptionHandler = handler;
    }

    private synchronized <T> T readState(Supplier<T> read) {
        if (isRestoring) {
            throw new CatalogRestoringException();
        }
        try {
            return read.get();
        } catch (CorruptedStateException exception) {
            corruptionHandler.accept(exception);
            throw exception;
        }
    }

    private Optional<Event> findStoredEvent(long eventId) {
        return Optional.ofNullable(tables.events.findEvent(eventId));
    }

    @Override
    public Optional<EventSummary> findEvent(long eventId, long nowMs) {
        return readState(() -> findStoredEvent(eventId).map(event -> reader.summarizeEvent(event, nowMs)));
    }

    @Override
    public Optional<SectionMap> findSectionMap(long eventId, int section, long nowMs) {
        return readState(() -> findStoredEvent(eventId)
                .filter(event -> !event.isArchived()
                        && section >= 0
                        && section < event.getSeats().layout.getSectionCount())
                .map(event -> reader.mapSection(event, section, nowMs)));
    }

    @Override
    public List<CartSummary> listCarts(long owner, long afterCartId, int limit, long nowMs) {
        var summaries = new TreeMap<Long, CartSummary>();
        for (long lastCartId = afterCartId; summaries.size() < limit && lastCartId < Long.MAX_VALUE; ) {
            long startId = lastCartId;
            lastCartId = readState(() -> reader.collectCarts(owner, startId, nowMs, summaries));
        }
        return summaries.values().stream().limit(limit).toList();
    }

    /** For exports: returns the IDs of all events, also archived ones, in ascending order. */
    public long[] listEventIds() {
        return readState(() -> tables.events.listEvents().stream()
                .mapToLong(Event::getId)
                .sorted()
                .toArray());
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
        return readState(
                () -> findStoredEvent(eventId).map(event -> event.changeCount).orElse(0L) + (restoreCount << 44));
    }
}
