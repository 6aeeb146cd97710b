package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteWriter;

/** Executes commands in turn, while other lanes execute those of other events and shards; see {@link LaneScheduler}. */
final class Lane {
    /** With 250,000 events, two lanes for the less busy ones ended later than the first lane. */
    static final int COUNT = LaneRunner.MAX_COMMAND_LANES;

    private static final int MAX_GROUP_SIZE = 3 * Prefetching.WINDOW_SIZE / 2;

    final int li;
    final LaneWriter writer;
    final Occupancy occupancy;
    final TicketLimits limits;

    private final CatalogTables tables;
    private final SimpleCartExecutor simpleExecutor;
    private final CartExecutor cartExecutor;
    private final EventExecutor eventExecutor;
    private final Prefetcher prefetcher;
    private final CartRequest request = new CartRequest();

    /** @param onGroupRetired called when a limit group may have retired */
    Lane(CatalogTables tables, int laneIndex, Runnable onGroupRetired) {
        this.tables = tables;
        li = laneIndex;
        writer = new LaneWriter(tables, laneIndex > 0);
        occupancy = new Occupancy(tables, writer);
        limits = new TicketLimits(tables, writer);
        simpleExecutor = new SimpleCartExecutor(tables, occupancy, limits, writer);
        cartExecutor = new CartExecutor(
                tables, new NamedEvents(tables.events, occupancy, laneIndex), occupancy, limits, writer);
        eventExecutor = new EventExecutor(tables, occupancy, writer, onGroupRetired);
        prefetcher = new Prefetcher(tables, writer);
    }

    void executeWork(LaneWork work) {
        ByteWriter output = work.startResults();
        // A short last group would wait as long for each level of references as a full one.
        int groupSize = Math.ceilDiv(work.getCount(), 1 + work.getCount() / MAX_GROUP_SIZE);
        for (int start = 0; start < work.getCount(); start += groupSize) {
            int end = Math.min(work.getCount(), start + groupSize);
            long t0 = System.nanoTime();
            prefetcher.prefetchCommands(work, start, end, request);
            long t1 = System.nanoTime();
            for (int index = start; index < end; index++) {
                executeCommand(work, index, output);
                work.endResult(index);
            }
            X.L[li][16] += end - start;
            X.L[li][17] += t1 - t0;
            X.L[li][18] += System.nanoTime() - t1;
        }
        tables.reportCommand(null);
    }

    private void executeCommand(LaneWork work, int index, ByteWriter output) {
        if (tables.accessListeners != null) {
            tables.reportCommand(work.getCommand(index));
        }
        long timestampMs = work.getTimestampMs(index);
        if (work.isCartCommand(index)) {
            request.moveTo(work.words, work.getRequestOffset(index));
            if (request.isSimple()
                    && simpleExecutor.tryExecuteRequest(request, timestampMs, work.getStartMs(index), output)) {
                return;
            }
            String channel = request.hasChannel() ? CartRequest.getChannel((CartCommand) work.getCommand(index)) : "";
            cartExecutor.executeRequest(request, channel, timestampMs, work.getStartMs(index), output);
            return;
        }
        ResultCodec.writeResult(
                output,
                switch (work.getCommand(index)) {
                    case EventCommand eventCommand -> eventExecutor.executeCommand(eventCommand, timestampMs);
                    case ImportCarts importCarts ->
                        cartExecutor.importCarts(importCarts, work.words, work.getRequestOffset(index), timestampMs);
                    case RetireLimitGroup retire -> eventExecutor.retireGroup(retire.limitGroup(), timestampMs);
                    case CartCommand command -> throw new IllegalStateException(command + " has no request");
                });
    }
}
