package io.seatlog.server.feed;

import io.seatlog.api.ChangeBatch;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.WatchRequest;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.FeedOptions;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Writes a history through a real inventory and feed, and reports its size, the feed's CPU time, the speed of one reader
 * and the latency of ownership queries. Arguments: an empty directory, {@code seats} or {@code carts}, and the command count.
 *
 * <p>Timestamps advance as at 400,000 commands/s, and every fifth instance executes early. Each hold is released, or each
 * tenth cart purchased, 50 instances later. Owners and cart IDs are random below 2^32 and 2^40.
 */
public final class FeedBenchmark {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final int SEAT_COUNT = 30_000_000;
    private static final int EVENT_COUNT = 10_000;
    private static final int HOLDS_PER_BATCH = 240;
    private static final int RELEASE_DELAY_BATCHES = 50;
    private static final long BATCH_MICROS = 1_200;
    private static final long TTL_MILLIS = 600_000;

    private final boolean hasCarts;
    private final ChangeFeed feed;
    private final CommandApplier applier = new CommandApplier(new Inventory(SEAT_COUNT, 60_000_000), 1_000_000);
    private final SplittableRandom random = new SplittableRandom(1);
    private final BatchBuilder batch = new BatchBuilder();
    private final ByteWriter payload = new ByteWriter(64);
    private final CatalogKeys keys = new CatalogKeys();
    private final long startMicros = System.currentTimeMillis() * 1000;
    private long nowMicros = startMicros;

    private FeedBenchmark(Path directory, boolean hasCarts) {
        this.hasCarts = hasCarts;
        feed = new ChangeFeed(new FeedOptions(
                directory, CLUSTER_ID, InventorySchema::new, 256 << 20, Long.MAX_VALUE, Duration.ofDays(1)));
    }

    public static void main(String[] arguments) throws Exception {
        var benchmark = new FeedBenchmark(Path.of(arguments[0]), arguments[1].equals("carts"));
        long commandCount = benchmark.writeHistory(Long.parseLong(arguments[2]));
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("feed-")) {
                long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
                System.out.printf("%s: %d ns of CPU per command%n", thread.getName(), cpuNanos / commandCount);
            }
        }
        benchmark.readHistory();
        benchmark.queryOwnership();
        benchmark.feed.close();
    }

    private long writeHistory(long commandCount) throws InterruptedException {
        for (long event = 1; hasCarts && event <= EVENT_COUNT; event++) {
            int sectionCapacity = event == 1 ? 1_000_000 : 400;
            addCommand(new CatalogCommand.CreateEvent(
                    event, Collections.nCopies(10, Section.createSeated(sectionCapacity, 20))));
        }
        long batchCount = commandCount / (2 * HOLDS_PER_BATCH);
        for (long index = 0; index < batchCount; index++) {
            addCommands(index, true);
            addCommands(index - RELEASE_DELAY_BATCHES, false);
            nowMicros += BATCH_MICROS;
            long timestampMicros = nowMicros + (index % 5 == 0 ? 25 * BATCH_MICROS + 1 : 0);
            Batch commands = batch.build();
            feed.onExecuted(0, timestampMicros, commands, applier.applyBatch(commands, timestampMicros, null));
            feed.onWatermarkAdvanced(nowMicros);
            applier.expireResults(nowMicros);
            while (feed.isRefusing()) {
                Thread.sleep(10);
            }
        }
        while (feed.getDurableMicros() < nowMicros) {
            Thread.sleep(10);
        }
        return batchCount * 2 * HOLDS_PER_BATCH;
    }

    /** Draws the same values for the holds of a batch and for their ends. */
    private void addCommands(long batchIndex, boolean isHold) {
        var values = new SplittableRandom(batchIndex);
        for (int index = 0; index < HOLDS_PER_BATCH; index++) {
            long owner = values.nextLong(1, 1L << 32);
            int count = values.nextInt(10) < 8 ? values.nextInt(1, 3) : values.nextInt(3, 5);
            if (hasCarts) {
                long cartId = values.nextLong(1, 1L << 40);
                long event = values.nextBoolean() ? 1 : 1 + (long) Math.pow(EVENT_COUNT, values.nextDouble());
                Item item = Item.ofCount(event, values.nextInt(10), count);
                addCommand(
                        isHold
                                ? new CatalogCommand.Hold(cartId, owner, TTL_MILLIS, List.of(item))
                                : index % 10 == 0
                                        ? new CatalogCommand.Purchase(cartId, owner, List.of(event), 0)
                                        : new CatalogCommand.Release(cartId, owner, List.of(event), 0));
            } else {
                long firstSeat = values.nextInt(1, SEAT_COUNT - count);
                SeatCommands.writePayload(
                        payload, isHold ? SeatOperation.HOLD : SeatOperation.RELEASE, owner, TTL_MILLIS);
                addCommand(LongStream.range(firstSeat, firstSeat + count).toArray(), count);
            }
        }
    }

    private void addCommand(CatalogCommand command) {
        CommandCodec.writePayload(payload, command);
        addCommand(keys.load(command).getArray(), keys.getCount());
    }

    private void addCommand(long[] commandKeys, int keyCount) {
        long requestMillis = nowMicros / 1000 - random.nextInt(8);
        batch.addCommand(
                (requestMillis << 16) | 0x7000 | random.nextInt(1 << 12),
                Long.MIN_VALUE | (random.nextLong() >>> 2),
                commandKeys,
                keyCount,
                payload);
    }

    private void readHistory() throws Exception {
        var request = WatchRequest.newBuilder().setFailedCommands(WatchRequest.FailedCommands.FAILED_COMMANDS_NONE);
        var reader = new FeedReader(feed, new CursorCodec(CLUSTER_ID), request.build(), 0);
        long startNanos = System.nanoTime();
        long changeCount = 0;
        for (var next = reader.pollBatch(Integer.MAX_VALUE); next != null; next = reader.pollBatch(Integer.MAX_VALUE)) {
            changeCount += ChangeColumns.countChanges(
                    ChangeBatch.parseFrom(next.build().toByteArray()));
        }
        System.out.printf(
                "%,d changes, %.1f bytes each with the index; one thread reads, serializes and parses %,.0f per second%n",
                changeCount,
                (double) feed.collectStatistics().diskBytes() / changeCount,
                changeCount * 1e9 / (System.nanoTime() - startNanos));
    }

    /** Seat 0 never changes, so its query searches every segment. */
    private void queryOwnership() throws Exception {
        double[] latenciesMillis = new double[200];
        for (int index = 0; index < latenciesMillis.length; index++) {
            var request = GetOwnershipRequest.newBuilder();
            if (hasCarts) {
                request.setEvent(random.nextInt(1, EVENT_COUNT)).setSection(0).setSeat(random.nextInt(400));
            } else {
                request.setSeat(index % 2 == 0 ? 0 : random.nextInt(SEAT_COUNT));
            }
            if (index % 4 >= 2) {
                request.setAtMs(random.nextLong(startMicros, nowMicros - 1000) / 1000);
            }
            long startNanos = System.nanoTime();
            new OwnershipFinder(request.build(), SEAT_COUNT).findOwnership(feed);
            latenciesMillis[index] = (System.nanoTime() - startNanos) / 1e6;
        }
        double firstMillis = latenciesMillis[0];
        Arrays.sort(latenciesMillis);
        System.out.printf(
                "ownership: first %.1f ms, median %.1f ms, maximum %.1f ms%n",
                firstMillis, latenciesMillis[latenciesMillis.length / 2], latenciesMillis[latenciesMillis.length - 1]);
    }
}
