package io.seatlog.server.feed;

import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.FeedOptions;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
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

    final ChangeFeed feed;
    private final CommandApplier applier = new CommandApplier(new SeatInventory(1_000_000), 3600 * SECOND);
    private long lastRequestId;

    FeedFixture(Path directory, long memoryBytes) {
        feed = new ChangeFeed(new FeedOptions(
                directory.resolve("feed"),
                new UUID(1, 2),
                InventorySchema::new,
                memoryBytes,
                Long.MAX_VALUE,
                Duration.ofDays(1)));
    }

    /** A hold or an extension has a TTL of 10 s. */
    BatchBuilder addCommand(BatchBuilder builder, SeatOperation operation, long owner, long... seats) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, operation, owner, 10_000);
        return builder.addCommand(0x7000, ++lastRequestId, seats, seats.length, payload);
    }

    void executeBatch(long timestampMicros, Batch batch, BitSet selection) {
        feed.onExecuted(0, timestampMicros, batch, applier.applyBatch(batch, timestampMicros, selection));
    }

    void executeCommand(long timestampMicros, SeatOperation operation, long owner, long... seats) {
        executeBatch(
                timestampMicros,
                addCommand(new BatchBuilder(), operation, owner, seats).build(),
                null);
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
        return new FeedReader(feed, CURSORS, request.build(), cursorMicros);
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
