package io.seatlog.server.feed;

import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Results;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.FeedOptions;
import io.seatlog.model.RandomCommands;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatResult;
import io.seatlog.seats.SeatStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/** A real inventory and feed without a cluster. Request IDs count up from 1. */
final class FeedFixture implements AutoCloseable {
    static final CursorCodec CURSORS = new CursorCodec(new UUID(1, 2));
    static final long SECOND = 1_000_000;
    static final long RETRY_WINDOW_MILLIS = 3_600_000;

    final ChangeFeed feed;
    ExpiryTrackers trackers;
    final Inventory inventory;
    final CommandApplier applier;
    private long lastRequestId;

    FeedFixture(Path directory, long memoryBytes) {
        this(directory, memoryBytes, createInventory());
    }

    FeedFixture(Path directory, long memoryBytes, Inventory inventory) {
        this.inventory = inventory;
        applier = new CommandApplier(inventory, RETRY_WINDOW_MILLIS * 1000);
        feed = new ChangeFeed(new FeedOptions(
                directory.resolve("feed"),
                new UUID(1, 2),
                InventorySchema::new,
                memoryBytes,
                Long.MAX_VALUE,
                Duration.ofDays(3650)));
        trackers = new ExpiryTrackers(feed, RETRY_WINDOW_MILLIS);
    }

    static Inventory createInventory() {
        return new Inventory(1_000_000, RandomCommands.CATALOG_SEATS);
    }

    BatchBuilder addCommand(BatchBuilder builder, CatalogCommand command) {
        var payload = new ByteWriter(16);
        CommandCodec.writePayload(payload, command);
        CatalogKeys keys = new CatalogKeys().load(command);
        return builder.addCommand(0x7000, ++lastRequestId, keys.getArray(), keys.getCount(), payload);
    }

    CatalogResult executeCommand(long timestampMicros, CatalogCommand command) {
        Results results = executeBatch(
                timestampMicros, addCommand(new BatchBuilder(), command).build(), null);
        return ResultCodec.readResult(results.readResult(0, new ByteReader()));
    }

    String getLastRequestId() {
        return new UUID(0x7000, lastRequestId).toString();
    }

    /** A hold or an extension has a TTL of 10 s. */
    BatchBuilder addCommand(BatchBuilder builder, SeatOperation operation, long owner, long... seats) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, operation, owner, 10_000);
        return builder.addCommand(0x7000, ++lastRequestId, seats, seats.length, payload);
    }

    Results executeBatch(long timestampMicros, Batch batch, BitSet selection) {
        Results results = applier.applyBatch(batch, timestampMicros, selection);
        feed.onExecuted(0, timestampMicros, batch, results);
        return results;
    }

    /** Returns whether it has succeeded. */
    boolean executeCommand(long timestampMicros, SeatOperation operation, long owner, long... seats) {
        Results results = executeBatch(
                timestampMicros,
                addCommand(new BatchBuilder(), operation, owner, seats).build(),
                null);
        return new SeatResult().decode(results.readResult(0, new ByteReader())).getStatus() == SeatStatus.OK;
    }

    void advanceWatermark(long watermarkMicros) throws InterruptedException {
        feed.onWatermarkAdvanced(watermarkMicros);
        while (feed.getHeadMicros() < watermarkMicros) {
            Thread.sleep(1);
        }
    }

    /** Requires no memory, and an unwritten command. It advances the watermark slightly further. */
    void moveToDisk(long watermarkMicros) throws InterruptedException {
        advanceWatermark(watermarkMicros);
        while (feed.getDurableMicros() < watermarkMicros) {
            Thread.sleep(5);
        }
        // The writer reports its position after the store has published it.
        for (long micros = watermarkMicros + 1; feed.getRecentFloorMicros() < watermarkMicros; micros++) {
            advanceWatermark(micros);
        }
    }

    FeedReader openReader(WatchRequest.Builder request, long cursorMicros) throws Exception {
        return new FeedReader(feed, trackers, CURSORS, request.build(), cursorMicros);
    }

    static List<ChangeBatch> readBatches(FeedReader reader, int maxCommandCount) throws StatusException {
        List<ChangeBatch> batches = new ArrayList<>();
        for (var batch = reader.pollBatch(maxCommandCount); batch != null; batch = reader.pollBatch(maxCommandCount)) {
            batches.add(batch.build());
        }
        return batches;
    }

    static List<Long> readOwners(FeedReader reader) throws StatusException {
        return readBatches(reader, Integer.MAX_VALUE).stream()
                .flatMap(batch -> batch.getOwnersList().stream())
                .toList();
    }

    @Override
    public void close() {
        feed.close();
    }
}
