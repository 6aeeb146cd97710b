package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogResult;

/** Executes commands in turn, while other lanes execute those of other events and shards; see {@link LaneScheduler}. */
final class Lane {
    static final int COUNT = 3;

    final LaneWriter writer;
    final Occupancy occupancy;
    final TicketLimits limits;

    private final CatalogTables tables;
    private final CartExecutor cartExecutor;
    private final EventExecutor eventExecutor;
    private final Prefetcher prefetcher;

    /** @param onGroupRetired called when a limit group may have retired */
    Lane(CatalogTables tables, int laneIndex, Runnable onGroupRetired) {
        this.tables = tables;
        writer = new LaneWriter(tables, laneIndex > 0);
        occupancy = new Occupancy(tables, writer);
        limits = new TicketLimits(tables, writer);
        cartExecutor = new CartExecutor(
                tables, new NamedEvents(tables.events, occupancy, laneIndex), occupancy, limits, writer);
        eventExecutor = new EventExecutor(tables, occupancy, writer, onGroupRetired);
        prefetcher = new Prefetcher(tables, writer);
    }

    /** Executes the commands at the scheduled indexes from {@code start} to {@code end}, exclusive. */
    void executeRange(ScheduledCommands commands, int start, int end) {
        for (int index = start; index < end; ) {
            int prefetchedEnd = index;
            for (int cartCount = 0; cartCount < PrefetchList.WINDOW_SIZE && prefetchedEnd < end; prefetchedEnd++) {
                cartCount += prefetcher.addCommand(commands.getCommand(prefetchedEnd));
            }
            prefetcher.prefetchCommands();
            for (; index < prefetchedEnd; index++) {
                commands.setResult(
                        index,
                        executeCommand(
                                commands.getCommand(index),
                                commands.getTimestampMs(index),
                                commands.getStartMs(index)));
            }
        }
    }

    CatalogResult executeCommand(CatalogCommand command, long timestampMs, long startMs) {
        tables.reportCommand(command);
        CatalogResult result = switch (command) {
            case CartCommand cartCommand -> cartExecutor.executeCommand(cartCommand, timestampMs, startMs);
            case EventCommand eventCommand -> eventExecutor.executeCommand(eventCommand, timestampMs);
            case ImportCarts importCarts -> cartExecutor.importCarts(importCarts, timestampMs);
            case RetireLimitGroup retire -> eventExecutor.retireGroup(retire.limitGroup(), timestampMs);
        };
        tables.reportCommand(null);
        return result;
    }
}
