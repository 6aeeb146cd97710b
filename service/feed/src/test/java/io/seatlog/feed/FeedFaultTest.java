package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.feed.TestCommands.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Three real feeds under seeded faults. The model of the log commits one instance per second of its time, and ignores
 * refusals, like commands that are already in flight. A replica replays only the instances after its last checkpoint.
 */
@Tag("slow")
class FeedFaultTest {
    private static final int REPLICA_COUNT = 3;
    private static final int COPY_COUNT = 2;
    private static final int ROUND_COUNT = 8;
    private static final int COMMANDS_PER_INSTANCE = 64;
    private static final int RESULT_BYTES = 4096;
    private static final int INSTANCE_BYTES = COMMANDS_PER_INSTANCE * RESULT_BYTES;
    /** The 16 MiB of a feed's memory hold 64 instances. */
    private static final int MAX_BURST_INSTANCES = 120;
    /** A sealed segment has 16 MiB. */
    private static final long MAX_SEGMENT_BYTES = 17 << 20;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private enum Fault {
        READ_ONLY,
        FULL,
        SLOW,
        UNREADABLE,
        UNREACHABLE,
        STOPPED
    }

    @TempDir
    Path directory;

    private final List<Replica> replicas = new ArrayList<>();
    private long maxDiskBytes;
    private volatile int committedCount;

    @AfterEach
    void stopReplicas() {
        replicas.forEach(Replica::stopProcess);
    }

    @ParameterizedTest
    @CsvSource({"1, 10000", "2, 10000", "3, 10000", "4, 64", "5, 64", "6, 64"})
    void everyFeedEndsWithEveryRetainedChange(long seed, long maxDiskMib) throws Exception {
        maxDiskBytes = maxDiskMib << 20;
        for (int index = 0; index < REPLICA_COUNT; index++) {
            replicas.add(new Replica(Files.createDirectory(directory.resolve("replica-" + index))));
        }
        replicas.forEach(Replica::startProcess);
        var random = new SplittableRandom(seed);
        for (int round = 0; round < ROUND_COUNT; round++) {
            runRound(random);
            if (random.nextInt(3) == 0 || round == ROUND_COUNT - 1) {
                checkRecovery();
                if (random.nextBoolean()) {
                    replicas.get(random.nextInt(REPLICA_COUNT)).replaceDisk();
                    checkRecovery();
                }
            }
        }
    }

    private void runRound(SplittableRandom random) throws Exception {
        Fault commonFault = Fault.values()[random.nextInt(Fault.values().length)];
        boolean affectsAll = random.nextBoolean();
        for (Replica replica : replicas) {
            replica.removeFaults();
            if (affectsAll || random.nextInt(3) == 0) {
                replica.addFault(affectsAll ? commonFault : Fault.values()[random.nextInt(Fault.values().length)]);
            }
        }
        int burstEnd = committedCount + 1 + random.nextInt(MAX_BURST_INSTANCES);
        committedCount = burstEnd;
        for (Replica replica : replicas) {
            Thread.sleep(random.nextInt(200));
            replica.checkBacklog();
            if (replica.process != null && random.nextInt(4) == 0) {
                replica.stopProcess();
                replica.startProcess();
            }
        }
    }

    private void checkRecovery() throws Exception {
        replicas.forEach(Replica::removeFaults);
        for (Replica replica : replicas) {
            ChangeFeed feed = replica.getProcess().feed;
            waitUntil("execution", () -> feed.getHeadMicros() == committedCount * SECOND);
            waitUntil("the end of refusals", () -> !feed.isRefusing());
            waitUntil("a checkpoint", () -> replica.checkpointCount == committedCount);
        }
        for (Replica replica : replicas) {
            ChangeFeed feed = replica.getProcess().feed;
            // A read turns damage into a gap, and retention can overtake it.
            waitUntil(
                    "a readable feed",
                    () -> replica.checkChanges() && feed.collectStatistics().gapCount() == 0);
            waitUntil("a complete copy", () -> feed.getCompleteThroughMicros() == committedCount * SECOND);
            waitUntil("the size limit", () -> feed.collectStatistics().diskBytes() <= maxDiskBytes);
        }
    }

    private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("waiting for " + description)
                    .isNegative();
            Thread.sleep(20);
        }
    }

    private static LongStream listIds(long afterCount, long throughCount) {
        return LongStream.range((afterCount + 1) * COMMANDS_PER_INSTANCE, (throughCount + 1) * COMMANDS_PER_INSTANCE);
    }

    private final class Replica implements FeedPeer {
        private final Path dataDirectory;
        private FaultyDisk disk = new FaultyDisk();
        private volatile @Nullable TestFeed process;
        private volatile boolean isReachable = true;
        private volatile int checkpointCount;
        private Thread executor = Thread.ofPlatform().unstarted(() -> {});

        Replica(Path dataDirectory) {
            this.dataDirectory = dataDirectory;
        }

        TestFeed getProcess() throws IOException {
            TestFeed current = process;
            if (current == null || !isReachable) {
                throw new IOException("unreachable");
            }
            return current;
        }

        void startProcess() {
            var started = new TestFeed(disk.wrapPath(dataDirectory.resolve("feed")), maxDiskBytes, Duration.ofDays(1));
            started.feed.setPeers(
                    replicas.stream()
                            .filter(other -> other != this)
                            .map(FeedPeer.class::cast)
                            .toList(),
                    COPY_COUNT);
            process = started;
            executor = Thread.ofPlatform().daemon().start(() -> runExecutor(started));
        }

        /** As in a crash, the feed cannot write what it has in memory. */
        void stopProcess() {
            TestFeed stopped = process;
            if (stopped != null) {
                process = null;
                var nextDisk = new FaultyDisk();
                nextDisk.isReadOnly = disk.isReadOnly;
                nextDisk.usableBytes = disk.usableBytes;
                nextDisk.syncDelay = disk.syncDelay;
                nextDisk.isUnreadable = disk.isUnreadable;
                disk.isReadOnly = true;
                disk = nextDisk;
                stopped.close();
                Uninterruptibles.joinUninterruptibly(executor);
            }
        }

        void replaceDisk() throws IOException {
            stopProcess();
            MoreFiles.deleteDirectoryContents(dataDirectory);
            checkpointCount = 0;
            startProcess();
        }

        void addFault(Fault fault) {
            switch (fault) {
                case READ_ONLY -> disk.isReadOnly = true;
                case FULL -> disk.usableBytes = 0;
                case SLOW -> disk.syncDelay = Duration.ofMillis(300);
                case UNREADABLE -> disk.isUnreadable = _ -> true;
                case UNREACHABLE -> isReachable = false;
                case STOPPED -> stopProcess();
            }
        }

        void removeFaults() {
            disk.isReadOnly = false;
            disk.usableBytes = FaultyDisk.TOTAL_BYTES;
            disk.syncDelay = Duration.ZERO;
            disk.isUnreadable = _ -> false;
            isReachable = true;
            if (process == null) {
                startProcess();
            }
        }

        /** A replica that starts behind a peer's checkpoint installs that, and executes its own log if it may not. */
        private void runExecutor(TestFeed own) {
            int executedCount = checkpointCount;
            TestCommands.restoreSnapshot(own.feed, executedCount * SECOND);
            int peerCount = replicas.stream()
                    .mapToInt(other -> other.checkpointCount)
                    .max()
                    .orElseThrow();
            while (peerCount > executedCount && process == own) {
                if (own.feed.requestDurability(peerCount * SECOND)) {
                    executedCount = peerCount;
                    checkpointCount = peerCount;
                    TestCommands.restoreSnapshot(own.feed, peerCount * SECOND);
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            }
            int capturedCount = executedCount;
            while (process == own) {
                if (executedCount < committedCount) {
                    executedCount++;
                    List<TestCommand> commands = listIds(executedCount - 1, executedCount)
                            .mapToObj(id -> TestCommand.createSuccessful(id, id))
                            .toList();
                    TestCommands.executeCommands(own.feed, executedCount * SECOND, commands, RESULT_BYTES);
                    own.feed.onWatermarkAdvanced(executedCount * SECOND);
                } else {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                }
                if (own.feed.requestDurability(capturedCount * SECOND)) {
                    checkpointCount = capturedCount;
                    capturedCount = executedCount;
                }
            }
        }

        void checkBacklog() {
            TestFeed current = process;
            if (current != null) {
                long headMicros = current.feed.getHeadMicros();
                long floorMicros = current.feed.getRecentFloorMicros();
                long durableMicros = current.feed.getDurableMicros();
                assertThat(floorMicros).as("the last evicted rank").isLessThanOrEqualTo(durableMicros);
                assertThat((headMicros - durableMicros) / SECOND * INSTANCE_BYTES)
                        .as("the backlog's bytes")
                        .isLessThanOrEqualTo(current.feed.getMaxRetainedBytes());
            }
        }

        /** Returns false if a change is missing. */
        boolean checkChanges() throws IOException {
            try {
                long oldestCount = getProcess().feed.findOldestCursorMicros() / SECOND;
                assertThat(getProcess().readSuccessfulIds(oldestCount * SECOND))
                        .isEqualTo(listIds(oldestCount, committedCount).boxed().toList());
                // A replay or a copy can store a range twice, and then the limit holds fewer changes.
                long minRetainedCount = (maxDiskBytes - 2 * MAX_SEGMENT_BYTES) / 3 / INSTANCE_BYTES;
                assertThat(oldestCount)
                        .as("the instances before the oldest retained one")
                        .isLessThanOrEqualTo(Math.max(0, committedCount - minRetainedCount));
                return true;
            } catch (MissingChangesException _) {
                return false;
            }
        }

        @Override
        public CompletableFuture<Report> requestReport(long neededMicros) {
            try {
                return getProcess().requestReport(neededMicros);
            } catch (IOException exception) {
                return CompletableFuture.failedFuture(exception);
            }
        }

        @Override
        public void fetchBlocks(Range<Long> range, BlockSink sink) throws IOException {
            getProcess().fetchBlocks(range, sink);
        }
    }
}
