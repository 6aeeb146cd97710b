package io.seatlog.bench.read;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.SoldCart;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.feed.BlockCodec;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.replica.Backup;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.feed.FeedServices;
import io.seatlog.server.heap.SoftHeapLimit;
import io.seatlog.server.readers.ChangeDigest;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Executes the platform workload without a cluster, and writes the backup and the feed that {@link RecordedVoters} serves.
 *
 * <p>Arguments: the directory with cluster.toml, the number of events, the commands per second, and the seconds.
 */
final class FeedRecorder {
    /** In the future, so that a reader takes the present from the feed and not from its wall clock. */
    static final long START_MICROS = 2_000_000_000_000_000L;

    static final String BACKUP_FILE = "backup";

    /** Per block, its digest and a length-delimited {@link FeedBlock}. */
    static final String FEED_FILE = "blocks";

    private static final long BLOCK_MICROS = 10_000;
    private static final long BATCH_MICROS = 1_000;

    /** The executor's windows need a watermark, and the table then stays small. */
    private static final long RETRY_WINDOW_MICROS = 1_000_000;

    private static final Duration WARM_UP = Duration.ofSeconds(5);

    private FeedRecorder() {}

    public static void main(String[] arguments) throws Exception {
        SoftHeapLimit.startAdjusting();
        Path directory = Path.of(arguments[0]);
        ClusterConfig config = ConfigFile.loadConfig(directory.resolve("cluster.toml"));
        var platform = new PlatformCatalog(Integer.parseInt(arguments[1]), 1);
        var inventory = new Inventory(config.getSeatCount(), config.getCatalogSeats());
        loadCatalog(inventory.getCatalog(), platform);
        var applier = new CommandApplier(inventory, RETRY_WINDOW_MICROS);
        BackupHeader header = BackupHeader.newBuilder()
                .setClusterId(config.clusterId().toString())
                .setSeatCount(config.getSeatCount())
                .setRetryWindowMs(RETRY_WINDOW_MICROS / 1000)
                .setHorizonMicros(START_MICROS)
                .build();
        BackupFile.writeFile(
                directory.resolve(BACKUP_FILE),
                BackupFile.createChunks(header, new Backup(START_MICROS, applier.captureSnapshot())));
        Duration duration = Duration.ofSeconds(Long.parseLong(arguments[3]));
        var workload = new PlatformWorkload(platform, 1, Double.parseDouble(arguments[2]), WARM_UP, duration, 1);
        try (ChangeFeed feed = FeedServices.createFeed(config, directory);
                var output = new DataOutputStream(
                        new BufferedOutputStream(Files.newOutputStream(directory.resolve(FEED_FILE))))) {
            feed.onSnapshotRestored(START_MICROS, START_MICROS);
            recordFeed(workload, inventory, applier, feed, output);
        }
    }

    private static void loadCatalog(Catalog catalog, PlatformCatalog platform) {
        for (int rank = 0; rank < platform.getEventCount(); rank++) {
            int eventRank = rank;
            catalog.executeCommand(platform.createEvent(rank), START_MICROS / 1000, 0);
            List<SoldCart> carts = IntStream.range(0, platform.countSoldCarts(rank))
                    .mapToObj(index -> platform.createSoldCart(eventRank, index))
                    .toList();
            for (List<SoldCart> part : Lists.partition(carts, CatalogLimits.MAX_IMPORT_CARTS)) {
                catalog.executeCommand(new CatalogCommand.ImportCarts(part), START_MICROS / 1000, 0);
            }
            if (rank % 1_000 == 0) {
                catalog.discardChanges();
            }
        }
    }

    private static void recordFeed(
            PlatformWorkload workload,
            Inventory inventory,
            CommandApplier applier,
            ChangeFeed feed,
            DataOutputStream output)
            throws IOException, MissingChangesException {
        Workload.Arrivals arrivals = workload.openArrivals(0);
        var requestIds = new RequestIds(1);
        var builder = new BatchBuilder();
        var payload = new ByteWriter(64);
        var keys = new CatalogKeys();
        long cursorMicros = START_MICROS;
        long changeCount = 0;
        boolean hasNext = arrivals.advanceCursor();
        for (long nowMicros = START_MICROS + BATCH_MICROS; hasNext; nowMicros += BATCH_MICROS) {
            for (;
                    hasNext && START_MICROS + arrivals.getOffsetMicros() < nowMicros;
                    hasNext = arrivals.advanceCursor()) {
                long index = arrivals.getIndex();
                CatalogCommand command = workload.createCommand(index, nowMicros / 1000);
                CommandCodec.writePayload(payload, command);
                builder.addCommand(
                        requestIds.encodeHigh(index, nowMicros / 1000),
                        requestIds.encodeLow(index, nowMicros / 1000),
                        keys.load(command).getArray(),
                        keys.getCount(),
                        payload);
            }
            if (builder.getCommandCount() > 0) {
                Batch batch = builder.build();
                feed.onExecuted(0, nowMicros, batch, applier.applyBatch(batch, nowMicros, null));
            }
            if (nowMicros % BLOCK_MICROS != 0) {
                continue;
            }
            applier.expireResults(nowMicros);
            inventory.onWatermarkAdvanced(nowMicros);
            inventory.getCatalog().discardChanges();
            feed.onWatermarkAdvanced(nowMicros);
            // Waits for the sequencer.
            var _ = feed.captureState();
            while (cursorMicros < nowMicros) {
                ChangeBlock block = feed.readChanges(cursorMicros).block().selectStoredPart();
                output.writeLong(ChangeDigest.computeDigest(block, cursorMicros, block.throughMicros()));
                cursorMicros = block.throughMicros();
                changeCount += block.changeCount();
                FeedBlock.newBuilder()
                        .setBlock(ByteString.copyFrom(BlockCodec.encodeBlock(block)))
                        .setClusterMicros(cursorMicros)
                        .build()
                        .writeDelimitedTo(output);
            }
        }
        System.out.printf("Recorded %,d changes%n", changeCount);
    }
}
