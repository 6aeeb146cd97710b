package io.seatlog.server.feed;

import com.google.common.collect.EvictingQueue;
import com.sun.management.ThreadMXBean;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFilter;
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
import io.seatlog.command.Epoch;
import io.seatlog.command.Results;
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
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * Writes a history through a real inventory and feed, and reports its size, the feed's CPU time, the speed of one reader
 * and the latency of queries for a seat's owner and history. Arguments: an empty directory, {@code seats} or {@code carts}, and the command count.
 *
 * <p>Timestamps advance as at 400,000 commands/s, and every fifth instance executes early; with {@code -Dinversions=true}, as if without lookahead.
 * {@code -DclusterVersion=1} compresses carts instead of packing them. An instance has twice {@code -Dholds} commands. Each hold is released, or each
 * tenth cart purchased, 50 instances later. Owners and cart IDs are random below 2^32 and 2^40.
 */
public final class FeedBenchmark {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final int SEAT_COUNT = 30_000_000;
    private static final int EVENT_COUNT = 10_000;
    private static final int HOLDS_PER_BATCH = Integer.getInteger("holds", 240);
    private static final int RELEASE_DELAY_BATCHES = 50;
    private static final long BATCH_MICROS = 5L * HOLDS_PER_BATCH;
    private static final long TTL_MILLIS = 600_000;
    private static final int SATURATING_BATCH_COUNT = 15_000_000 / HOLDS_PER_BATCH;

    private record Instance(Batch commands, Results results) {}

    private final boolean hasInversions = Boolean.getBoolean("inversions");
    private final boolean hasCarts;
    private final ChangeFeed feed;
    private final CommandApplier applier = new CommandApplier(new Inventory(SEAT_COUNT, 60_000_000), 1_000_000);
    private final SplittableRandom random = new SplittableRandom(1);
    private final BatchBuilder batch = new BatchBuilder();
    private final ByteWriter payload = new ByteWriter(64);
    private final CatalogKeys keys = new CatalogKeys();
    private final Queue<Instance> lastInstances = EvictingQueue.create(2_000);
    private final long startMicros = System.currentTimeMillis() * 1000;
    private long nowMicros = startMicros;

    private FeedBenchmark(Path directory, boolean hasCarts) {
        this.hasCarts = hasCarts;
        feed = new ChangeFeed(new FeedOptions(
                directory, CLUSTER_ID, InventorySchema::new, 256 << 20, Long.MAX_VALUE, Duration.ofDays(1)));
        feed.setClusterVersion(Integer.getInteger("clusterVersion", Epoch.SECOND_CLUSTER_VERSION));
    }

    public static void main(String[] arguments) throws Exception {
        var benchmark = new FeedBenchmark(Path.of(arguments[0]), arguments[1].equals("carts"));
        benchmark.createEvents();
        long batchCount = Long.parseLong(arguments[2]) / (2L * HOLDS_PER_BATCH);
        // The first half warms up the compiler.
        benchmark.writeHistory(0, batchCount / 2);
        Map<String, Usage> startUsages = measureFeedThreads();
        benchmark.writeHistory(batchCount / 2, batchCount);
        measureFeedThreads()
                .forEach((name, usage) -> System.out.printf(
                        "%s: %d ns of CPU and %d allocated bytes per command%n",
                        name,
                        (usage.cpuNanos() - startUsages.get(name).cpuNanos()) / (batchCount * HOLDS_PER_BATCH),
                        (usage.allocatedBytes() - startUsages.get(name).allocatedBytes())
                                / (batchCount * HOLDS_PER_BATCH)));
        for (int pass = 0; pass < 2; pass++) {
            var read = new FutureTask<>(benchmark::readHistory);
            Thread.ofPlatform().name("consumer").start(read);
            System.out.println(read.get());
        }
        benchmark.queryOwnership();
        benchmark.queryHistories();
        benchmark.saturateFeed();
        benchmark.feed.close();
    }

    private record Usage(long cpuNanos, long allocatedBytes) {}

    private static Map<String, Usage> measureFeedThreads() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("feed-"))
                .collect(Collectors.toMap(
                        Thread::getName,
                        thread -> new Usage(
                                threads.getThreadCpuTime(thread.threadId()),
                                threads.getThreadAllocatedBytes(thread.threadId()))));
    }

    private void createEvents() {
        for (long event = 1; hasCarts && event <= EVENT_COUNT; event++) {
            int sectionCapacity = event == 1 ? 1_000_000 : 400;
            addCommand(new CatalogCommand.CreateEvent(
                    event, Collections.nCopies(10, Section.createSeated(sectionCapacity, 20))));
        }
    }

    private void writeHistory(long firstBatchIndex, long endBatchIndex) throws InterruptedException {
        for (long index = firstBatchIndex; index < endBatchIndex; index++) {
            addCommands(index, true);
            addCommands(index - RELEASE_DELAY_BATCHES, false);
            long timestampMicros = advanceTime(index);
            Batch commands = batch.build();
            Results results = applier.applyBatch(commands, timestampMicros, null);
            var instance = new Instance(commands, results);
            lastInstances.add(instance);
            addInstance(timestampMicros, instance);
            applier.expireResults(nowMicros);
        }
        waitUntilDurable();
    }

    private long advanceTime(long batchIndex) {
        nowMicros += BATCH_MICROS;
        return nowMicros + (batchIndex % 5 == 0 ? 25 * BATCH_MICROS + 1 : 0);
    }

    private void addInstance(long timestampMicros, Instance instance) throws InterruptedException {
        if (timestampMicros > nowMicros && !hasInversions) {
            feed.onExecutedEarly(0, timestampMicros, instance.commands(), instance.results());
        } else {
            feed.onExecuted(0, timestampMicros, instance.commands(), instance.results());
        }
        feed.onWatermarkAdvanced(nowMicros);
        while (feed.isRefusing()) {
            Thread.sleep(10);
        }
    }

    /** Repeats the last instances without executing them, so that only the feed limits the rate. */
    private void saturateFeed() throws InterruptedException {
        long startNanos = System.nanoTime();
        long batchCount = 0;
        while (batchCount < SATURATING_BATCH_COUNT) {
            for (Instance instance : lastInstances) {
                addInstance(advanceTime(batchCount++), instance);
            }
        }
        waitUntilDurable();
        System.out.printf(
                "saturated: %,.0f durable commands per second%n",
                2e9 * HOLDS_PER_BATCH * batchCount / (System.nanoTime() - startNanos));
    }

    private void waitUntilDurable() throws InterruptedException {
        while (feed.getDurableMicros() < nowMicros) {
            Thread.sleep(10);
        }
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

    private FeedReader openReader(ChangeFilter.Builder filter) throws Exception {
        var request = WatchRequest.newBuilder()
                .setFilter(filter)
                .setFailedCommands(WatchRequest.FailedCommands.FAILED_COMMANDS_NONE);
        return new FeedReader(feed, new ExpiryTrackers(feed, 60_000), new CursorCodec(CLUSTER_ID), request.build(), 0);
    }

    private String readHistory() throws Exception {
        FeedReader reader = openReader(ChangeFilter.newBuilder());
        long startNanos = System.nanoTime();
        long changeCount = 0;
        long parseNanos = 0;
        for (var next = reader.pollBatch(Integer.MAX_VALUE); next != null; next = reader.pollBatch(Integer.MAX_VALUE)) {
            byte[] bytes = next.build().toByteArray();
            parseNanos -= System.nanoTime();
            changeCount += ChangeColumns.countChanges(ChangeBatch.parseFrom(bytes));
            parseNanos += System.nanoTime();
        }
        return "%,d changes, %.1f bytes each with the index; %d ns each to read and serialize, and %d to parse"
                .formatted(
                        changeCount,
                        (double) feed.collectStatistics().diskBytes() / changeCount,
                        (System.nanoTime() - startNanos - parseNanos) / changeCount,
                        parseNanos / changeCount);
    }

    /** Seat 0 never changes, so its query searches every segment. Event 1 has half of the carts. */
    private void queryOwnership() throws Exception {
        double[] latenciesMillis = new double[1000];
        for (int index = 0; index < latenciesMillis.length; index++) {
            var request = GetOwnershipRequest.newBuilder();
            if (hasCarts) {
                request.setEvent(index % 2 == 0 ? 1 : random.nextInt(1, EVENT_COUNT))
                        .setSection(0)
                        .setSeat(random.nextInt(400));
            } else {
                request.setSeat(index % 2 == 0 ? 0 : random.nextInt(SEAT_COUNT));
            }
            if (index % 4 >= 2) {
                // The events do not exist before the first instance.
                request.setAtMs(random.nextLong(startMicros + 50 * BATCH_MICROS, nowMicros - 1000) / 1000);
            }
            long startNanos = System.nanoTime();
            new OwnershipFinder(request.build(), SEAT_COUNT).findOwnership(feed);
            latenciesMillis[index] = (System.nanoTime() - startNanos) / 1e6;
        }
        printLatencies("ownership", latenciesMillis);
    }

    /** Reads all changes of random seats. Those with more than 100 changes are reported apart. */
    private void queryHistories() throws Exception {
        var latenciesMillis = DoubleStream.builder();
        var hotMicrosPerChange = DoubleStream.builder();
        for (int index = 0; index < 1000; index++) {
            var filter = ChangeFilter.newBuilder().addSeats(random.nextInt(hasCarts ? 400 : SEAT_COUNT));
            if (hasCarts) {
                filter.addEvents(index % 2 == 0 ? 1 : random.nextInt(1, EVENT_COUNT))
                        .setSection(0);
            }
            long startNanos = System.nanoTime();
            FeedReader reader = openReader(filter);
            long changeCount = 0;
            for (var next = reader.pollBatch(Integer.MAX_VALUE);
                    next != null;
                    next = reader.pollBatch(Integer.MAX_VALUE)) {
                changeCount += ChangeColumns.countChanges(next);
            }
            long nanos = System.nanoTime() - startNanos;
            if (changeCount <= 100) {
                latenciesMillis.add(nanos / 1e6);
            } else {
                hotMicrosPerChange.add(nanos / 1e3 / changeCount);
            }
        }
        printLatencies("history", latenciesMillis.build().toArray());
        System.out.println("µs per change of longer histories: "
                + hotMicrosPerChange.build().summaryStatistics());
    }

    private static void printLatencies(String description, double[] latenciesMillis) {
        int count = latenciesMillis.length;
        Arrays.sort(latenciesMillis, 1, count);
        System.out.printf(
                "%s of %d seats: first %.1f ms, then median %.1f ms and maximum %.1f ms%n",
                description, count, latenciesMillis[0], latenciesMillis[count / 2], latenciesMillis[count - 1]);
    }
}
