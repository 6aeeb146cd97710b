package io.seatlog.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Five logs on one disk, each with a snapshot every 10 s, all at the same instant. Records arrive open loop, one per
 * millisecond; latency runs from a record's due time until it is durable, so it includes rollover and truncation.
 */
final class StorageBenchmark {
    private static final int REPLICA_COUNT = 5;
    private static final long RECORD_INTERVAL_NANOS = 1_000_000;
    private static final long STALL_NANOS = 10_000_000;
    private static final int RECORDS_PER_SNAPSHOT = 10_000;
    private static final int PAGE_MEBIBYTES = 50;
    private static final int WINDOW_SNAPSHOT_COUNT = 6;

    private final int recordBytes;
    private final List<List<byte[]>> pageSets;
    private final List<List<byte[]>> chunkSets;
    private final int recordCount;
    private final int segmentBytes;
    private final long startNanos;
    private final AtomicLong maxSaveNanos = new AtomicLong();

    private StorageBenchmark(int megabytesPerSecond, int newChunkCount, int seconds, int segmentMebibytes) {
        this.recordBytes = megabytesPerSecond * 1000;
        // Allocated in advance and used in rotation, so that garbage collection is not measured.
        this.pageSets =
                Stream.generate(() -> createParts(PAGE_MEBIBYTES)).limit(2).toList();
        this.chunkSets = Stream.generate(() -> createParts(newChunkCount))
                .limit(WINDOW_SNAPSHOT_COUNT + 1)
                .toList();
        this.recordCount = seconds * 1000;
        this.segmentBytes = segmentMebibytes << 20;
        this.startNanos = System.nanoTime() + 2_000_000_000;
    }

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        if (arguments.length != 5) {
            throw new IllegalArgumentException(
                    "expected: DIRECTORY LOG_MB_PER_SECOND NEW_CHUNKS_PER_SNAPSHOT SECONDS SEGMENT_MIB");
        }
        int[] numbers =
                Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
        new StorageBenchmark(numbers[0], numbers[1], numbers[2], numbers[3]).runReplicas(Path.of(arguments[0]));
    }

    private void runReplicas(Path directory) throws InterruptedException, ExecutionException {
        List<Future<long[]>> results = new ArrayList<>();
        try (var executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, REPLICA_COUNT)
                    .forEach(index -> results.add(executor.submit(() -> runReplica(directory.resolve("r" + index)))));
        }
        List<long[]> latencies = new ArrayList<>();
        for (Future<long[]> result : results) {
            latencies.add(result.get());
        }
        // The first second is JIT warm-up. Until the second snapshot, segment files are new.
        printLatencies("1-20 s", latencies, 1000, Math.min(recordCount, 20_000));
        if (recordCount > 20_000) {
            printLatencies("after 20 s", latencies, 20_000, recordCount);
        }
        System.out.printf("slowest save: %d ms%n", maxSaveNanos.get() / 1_000_000);
    }

    private long[] runReplica(Path directory) throws InterruptedException, ExecutionException {
        long[] latencyNanos = new long[recordCount];
        byte[] record = TestData.createBytes(1, recordBytes);
        var savedPosition = new AtomicLong(-1);
        try (var disk = new FileDisk(directory);
                var log = WriteAheadLog.open(disk, segmentBytes, _ -> {});
                var executor = Executors.newSingleThreadExecutor()) {
            Future<?> snapshots = executor.submit(() -> saveSnapshots(new SnapshotStore(disk), savedPosition));
            for (int next = 0; next < recordCount; ) {
                waitUntilDue(next);
                int first = next;
                for (long now = System.nanoTime(); next < recordCount && getDueNanos(next) <= now; next++) {
                    log.append(record, next);
                }
                log.sync();
                long syncedNanos = System.nanoTime();
                for (int index = first; index < next; index++) {
                    latencyNanos[index] = syncedNanos - getDueNanos(index);
                }
                if (latencyNanos[first] > STALL_NANOS) {
                    System.out.printf("%s: %d ms stall at %d ms%n", directory, latencyNanos[first] / 1_000_000, first);
                }
                log.truncateThrough(savedPosition.get());
            }
            snapshots.get();
        }
        return latencyNanos;
    }

    private void saveSnapshots(SnapshotStore store, AtomicLong savedPosition) {
        for (int round = 1; round * RECORDS_PER_SNAPSHOT < recordCount; round++) {
            List<byte[]> parts = new ArrayList<>(pageSets.get(round % pageSets.size()));
            for (int age = 0; age < Math.min(round, WINDOW_SNAPSHOT_COUNT); age++) {
                parts.addAll(chunkSets.get((round - age) % chunkSets.size()));
            }
            waitUntilDue(round * RECORDS_PER_SNAPSHOT);
            long saveStartNanos = System.nanoTime();
            store.save(parts);
            maxSaveNanos.accumulateAndGet(System.nanoTime() - saveStartNanos, Math::max);
            savedPosition.set((long) round * RECORDS_PER_SNAPSHOT);
        }
    }

    private static List<byte[]> createParts(int count) {
        byte[] template = TestData.createBytes(count, 1 << 20);
        return IntStream.range(0, count).mapToObj(_ -> template.clone()).toList();
    }

    private long getDueNanos(int recordIndex) {
        return startNanos + recordIndex * RECORD_INTERVAL_NANOS;
    }

    private void waitUntilDue(int recordIndex) {
        while (System.nanoTime() < getDueNanos(recordIndex)) {
            LockSupport.parkNanos(getDueNanos(recordIndex) - System.nanoTime());
        }
    }

    private static void printLatencies(String label, List<long[]> latencies, int fromIndex, int toIndex) {
        double[] millis = latencies.stream()
                .flatMapToLong(values -> LongStream.of(Arrays.copyOfRange(values, fromIndex, toIndex)))
                .sorted()
                .mapToDouble(nanos -> nanos / 1e6)
                .toArray();
        int last = millis.length - 1;
        System.out.printf(
                "%s: p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.1f ms%n",
                label, millis[last / 2], millis[(int) (last * 0.99)], millis[(int) (last * 0.999)], millis[last]);
    }
}
