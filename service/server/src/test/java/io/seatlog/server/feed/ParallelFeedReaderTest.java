package io.seatlog.server.feed;

import static io.seatlog.api.WatchRequest.FailedCommands.FAILED_COMMANDS_NONE;
import static io.seatlog.seats.SeatOperation.HOLD;
import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.command.BatchBuilder;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The owners count up from 1, in the order of the feed. */
@Timeout(60)
class ParallelFeedReaderTest {
    private static final int INSTANCE_COUNT = 40;

    @TempDir
    Path directory;

    private final Semaphore permits = new Semaphore(1);
    /** The last owner of each instance, whose timestamp is its index in seconds. */
    private final List<Long> lastOwners = new ArrayList<>(List.of(0L));

    @Test
    void returnsEachChangeOnceAndInOrderFromAnyCursor() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            writeHistory(replica);
            for (Executor executor : List.<Executor>of(ForkJoinPool.commonPool(), Runnable::run, _ -> {})) {
                for (int instance : new int[] {0, 3, 9, 10, INSTANCE_COUNT - 1}) {
                    List<Long> owners = new ArrayList<>();
                    readOwners(openReader(replica, instance, executor), lastOwners.get(instance), owners);
                    assertThat(owners).isEqualTo(listOwners(lastOwners.get(instance), lastOwners.getLast()));
                    assertThat(permits.availablePermits()).isEqualTo(1);
                }
            }
        }
    }

    @Test
    void consumerWithoutAPermitStartsNoTask() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            writeHistory(replica);
            List<Runnable> tasks = new ArrayList<>();
            try (var stalled = openReader(replica, 0, tasks::add)) {
                assertThat(stalled.pollBatch()).isNotNull();
                assertThat(tasks).hasSize(6);

                List<Long> owners = new ArrayList<>();
                readOwners(openReader(replica, 0, tasks::add), 0, owners);
                assertThat(owners).isEqualTo(listOwners(0, lastOwners.getLast()));
                assertThat(tasks).hasSize(6);
            }
            assertThat(permits.availablePermits()).isEqualTo(1);
        }
    }

    @Test
    void damagedPageEndsTheChangesWithoutAGap() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            writeHistory(replica);
            try (var files = Files.newDirectoryStream(directory.resolve("feed"), "*.segment");
                    var segment = new RandomAccessFile(files.iterator().next().toFile(), "rw")) {
                segment.seek(segment.length() / 2);
                segment.writeLong(0x0123456789ABCDEFL);
            }
            List<Long> owners = new ArrayList<>();
            assertThatThrownBy(() -> readOwners(openReader(replica, 0, ForkJoinPool.commonPool()), 0, owners))
                    .isInstanceOf(StatusException.class);
            assertThat(owners).isNotEmpty().isEqualTo(listOwners(0, owners.size()));
            assertThat(permits.availablePermits()).isEqualTo(1);
        }
    }

    /** Every tenth instance needs several batches, and the others share pages. */
    private void writeHistory(FeedFixture replica) throws InterruptedException {
        long owner = 0;
        for (int instance = 1; instance <= INSTANCE_COUNT; instance++) {
            var builder = new BatchBuilder();
            for (int count = instance % 10 == 0 ? 10_000 : 1_500; count > 0; count--) {
                owner++;
                replica.addCommand(builder, HOLD, owner, owner);
            }
            replica.executeBatch(instance * SECOND, builder.build(), null);
            lastOwners.add(owner);
        }
        replica.moveToDisk(INSTANCE_COUNT * SECOND);
    }

    private ParallelFeedReader openReader(FeedFixture replica, int afterInstance, Executor executor) throws Exception {
        return new ParallelFeedReader(
                replica.openReader(
                        WatchRequest.newBuilder().setFailedCommands(FAILED_COMMANDS_NONE), afterInstance * SECOND),
                executor,
                permits);
    }

    /** Also checks that each cursor follows exactly the changes through it. */
    private void readOwners(ParallelFeedReader reader, long skippedCount, List<Long> owners) throws StatusException {
        for (ChangeBatch.Builder batch = reader.pollBatch(); batch != null; batch = reader.pollBatch()) {
            owners.addAll(batch.getOwnersList());
            if (!batch.getCursor().isEmpty()) {
                assertThat(skippedCount + owners.size())
                        .isEqualTo(lastOwners.get((int) (batch.getCursorMicros() / SECOND)));
            }
        }
    }

    private static List<Long> listOwners(long afterOwner, long lastOwner) {
        return LongStream.rangeClosed(afterOwner + 1, lastOwner).boxed().toList();
    }
}
