package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Range;
import io.seatlog.feed.ChangeSchema.Kind;
import io.seatlog.feed.TestCommands.TestCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * A real feed with a fixed history: second s has the successful commands with the IDs from {@code s * COMMANDS_PER_SECOND},
 * each on the key of its ID and 63 random ones, and one failed command.
 */
final class TestFeed implements FeedPeer, AutoCloseable {
    static final UUID CLUSTER_ID = new UUID(1, 2);
    static final int COMMANDS_PER_SECOND = 100;
    static final long WRONG_ID = 123_456;

    final ChangeFeed feed;
    volatile boolean isReachable = true;
    volatile boolean refusesBlocks;
    volatile long confirmedMicros = Long.MAX_VALUE;

    TestFeed(Path directory) {
        this(directory, Long.MAX_VALUE, Duration.ofDays(1));
    }

    /** The memory retains only what is not written. */
    TestFeed(Path directory, long maxDiskBytes, Duration retention) {
        feed = new ChangeFeed(new FeedOptions(directory, CLUSTER_ID, TestCommands::new, 0, maxDiskBytes, retention));
        feed.startFeed();
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(5);
        }
    }

    static List<Long> listExpectedIds(int firstSecond, int lastSecond) {
        return LongStream.range((long) firstSecond * COMMANDS_PER_SECOND, (lastSecond + 1L) * COMMANDS_PER_SECOND)
                .boxed()
                .toList();
    }

    void executeSeconds(int firstSecond, int lastSecond) throws Exception {
        submitSeconds(firstSecond, lastSecond);
        waitUntil(() -> feed.getHeadMicros() >= lastSecond * SECOND);
    }

    /** Does not wait for the sequencer. */
    void submitSeconds(int firstSecond, int lastSecond) {
        for (int second = firstSecond; second <= lastSecond; second++) {
            var random = new Random(second);
            List<TestCommand> commands = new ArrayList<>(List.of(new TestCommand(-1, Kind.FAILED, 0)));
            for (long id : listExpectedIds(second, second)) {
                commands.add(TestCommand.createSuccessful(
                        id,
                        LongStream.concat(LongStream.of(id), random.longs(63, 1L << 30, 1L << 40))
                                .toArray()));
            }
            TestCommands.executeCommands(feed, second * SECOND, commands);
            feed.onWatermarkAdvanced(second * SECOND);
        }
    }

    /** Adds {@link #WRONG_ID} to {@code second}, which must execute next. */
    void addWrongChange(int second) {
        TestCommands.executeCommands(feed, second * SECOND - 1, List.of(TestCommand.createSuccessful(WRONG_ID, 1)));
    }

    /** Also evicts them from memory, by advancing the watermark slightly. */
    void writeSeconds(int firstSecond, int lastSecond) throws Exception {
        executeSeconds(firstSecond, lastSecond);
        waitUntil(() -> feed.getDurableMicros() >= lastSecond * SECOND);
        long[] watermarkMicros = {lastSecond * SECOND};
        waitUntil(() -> {
            feed.onWatermarkAdvanced(++watermarkMicros[0]);
            return feed.getRecentFloorMicros() >= lastSecond * SECOND;
        });
    }

    void restoreSnapshot(int second) throws Exception {
        TestCommands.restoreSnapshot(feed, second * SECOND);
        waitUntil(() -> feed.getHeadMicros() >= second * SECOND);
    }

    /** Like a snapshot from before 0.5.0, a backup has no state of the feed. */
    void restoreBackup(int second) throws Exception {
        feed.onSnapshotRestored(second * SECOND, second * SECOND);
        waitUntil(() -> feed.getHeadMicros() >= second * SECOND);
    }

    void waitUntilOpen() throws Exception {
        waitUntil(() -> catchThrowable(feed::getSegmentMap) == null);
    }

    List<Long> readSuccessfulIds(long cursorMicros) throws MissingChangesException {
        List<Long> ids = new ArrayList<>();
        while (cursorMicros < feed.getHeadMicros()) {
            ChangeBlock block = feed.readChanges(cursorMicros).block();
            TestCommands.listIds(block).stream().filter(id -> id >= 0).forEach(ids::add);
            cursorMicros = block.throughMicros();
        }
        return ids;
    }

    @Override
    public CompletableFuture<Report> requestReport(long neededMicros) {
        return isReachable
                ? CompletableFuture.completedFuture(
                        feed.createReport(neededMicros).withConfirmedMicros(confirmedMicros))
                : CompletableFuture.failedFuture(new IOException("unreachable"));
    }

    @Override
    public void fetchBlocks(Range<Long> range, BlockSink sink) throws IOException {
        if (refusesBlocks) {
            throw new IOException("refused");
        }
        for (long cursorMicros = range.lowerEndpoint(); cursorMicros < range.upperEndpoint(); ) {
            try {
                ChangeBlock block = feed.getSegmentMap().readBlock(cursorMicros);
                if (block == null) {
                    throw new IOException("no segment has the changes after " + cursorMicros);
                }
                sink.addBlock(block.selectRange(0, range.upperEndpoint()));
                cursorMicros = block.throughMicros();
            } catch (MissingChangesException exception) {
                throw new IOException(exception);
            }
        }
    }

    @Override
    public void close() {
        feed.close();
    }
}
