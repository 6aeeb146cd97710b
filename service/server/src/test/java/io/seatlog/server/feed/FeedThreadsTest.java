package io.seatlog.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.api.SeatHistoryGrpc;
import io.seatlog.api.WatchRequest;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.seats.SeatOperation;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FeedThreadsTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;

    private final CountDownLatch released = new CountDownLatch(1);

    @AfterEach
    void releaseThreads() {
        released.countDown();
    }

    @Test
    void aBlockedThreadIsReplacedAndLaterCountsAsAHungDisk() throws Exception {
        var nanos = new AtomicLong();
        try (var threads = new FeedThreads("test-reader-", 2, nanos::get)) {
            var started = new CountDownLatch(2);
            var finished = new CountDownLatch(1);
            threads.execute(() -> blockThread(started));
            threads.execute(() -> blockThread(started));
            threads.execute(finished::countDown);
            started.await();
            threads.replaceBlockedThreads();
            assertThat(finished.getCount()).isOne();

            nanos.set(FeedThreads.MIN_BLOCKED_NANOS);
            threads.replaceBlockedThreads();
            finished.await();
            assertThat(threads.isDiskHung()).isFalse();
            nanos.set(FeedThreads.MIN_HUNG_NANOS);
            assertThat(threads.isDiskHung()).isTrue();
        }
    }

    @Test
    void queriesThatOccupyTheirThreadsDelayNoStream(@TempDir Path directory) throws Exception {
        var status = new LogStatus(LogStatus.State.SERVING, List.of(), Map.of(), List.of());
        var host = new ReplicaFeedHost(() -> status, () -> NOW_MICROS, () -> NOW_MICROS, () -> NOW_MICROS, () -> 0);
        ClusterConfig config = ClusterConfig.create(List.of(new ReplicaConfig("sydney", "127.0.0.1", 1, 2, 3)));
        try (var replica = new FeedFixture(directory, 1 << 20);
                var services = new FeedServices(config, replica.feed, host, () -> 10)) {
            replica.advanceWatermark(NOW_MICROS);
            // The feed has not reached this time, so each query ends on one of the feed's threads.
            var query = GetOwnershipRequest.newBuilder().setSeat(1).setAtMs(NOW_MICROS / 1000 + 500);
            var started = new CountDownLatch(2);
            for (int count = 0; count < 32; count++) {
                startCall(services, SeatHistoryGrpc.getGetOwnershipMethod(), query.build(), () -> blockThread(started));
            }
            started.await();

            var answered = new CountDownLatch(2);
            var blocks = ReadFeedBlocksRequest.newBuilder()
                    .setClusterId(config.clusterId().toString())
                    .setAfterMicros(NOW_MICROS)
                    .setThroughMicros(NOW_MICROS + 1);
            var received = new CountDownLatch(1);
            startCall(services, FeedReplicationGrpc.getReadFeedBlocksMethod(), blocks.build(), answered::countDown);
            replica.advanceWatermark(NOW_MICROS + 1);
            assertThat(answered.await(30, TimeUnit.SECONDS))
                    .as("a block and the stream's end")
                    .isTrue();
            startCall(
                    services, ChangeFeedGrpc.getWatchMethod(), WatchRequest.getDefaultInstance(), received::countDown);
            assertThat(received.await(30, TimeUnit.SECONDS))
                    .as("a consumer's cursor")
                    .isTrue();
        }
    }

    @Test
    void streamWhoseOwnReadHangsEnds(@TempDir Path directory) throws Exception {
        var status = new LogStatus(LogStatus.State.SERVING, List.of(), Map.of(), List.of());
        var host = new ReplicaFeedHost(() -> status, () -> NOW_MICROS, () -> NOW_MICROS, () -> NOW_MICROS, () -> 0);
        ClusterConfig config = ClusterConfig.create(List.of(new ReplicaConfig("sydney", "127.0.0.1", 1, 2, 3)));
        try (var replica = new FeedFixture(directory, 0);
                var services = new FeedServices(config, replica.feed, host, () -> 10)) {
            replica.executeCommand(FeedFixture.SECOND, SeatOperation.HOLD, 1, 1);
            replica.moveToDisk(FeedFixture.SECOND);
            // A later day closes the first segment.
            long laterMicros = TimeUnit.DAYS.toMicros(2);
            replica.advanceWatermark(laterMicros);
            while (replica.feed.getDurableMicros() < laterMicros) {
                Thread.sleep(5);
            }
            // Opening a named pipe blocks until it has a writer.
            Path pipe = directory.resolve("pipe");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            Path segment =
                    Files.move(pipe, directory.resolve("feed/000000000001.segment"), StandardCopyOption.ATOMIC_MOVE);
            var outputs = new CountDownLatch(2);

            startCall(
                    services,
                    ChangeFeedGrpc.getWatchMethod(),
                    WatchRequest.newBuilder().setFromOldest(true).build(),
                    outputs::countDown);

            assertThat(outputs.await(1, TimeUnit.SECONDS))
                    .as("an output during the hung read")
                    .isFalse();
            assertThat(outputs.await(30, TimeUnit.SECONDS))
                    .as("the first cursor and the stream's end")
                    .isTrue();
            new RandomAccessFile(segment.toFile(), "rw").close();
        }
    }

    private void blockThread(CountDownLatch started) {
        started.countDown();
        Uninterruptibles.awaitUninterruptibly(released);
    }

    /** @param onOutput runs for each response, and at the end of the call */
    @SuppressWarnings("unchecked")
    private static <Q, R> void startCall(
            FeedServices services, MethodDescriptor<Q, R> method, Q request, Runnable onOutput) {
        var definition = (ServerMethodDefinition<Q, R>) services.listServices().stream()
                .map(service -> service.definition().getMethod(method.getFullMethodName()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        ServerCall<Q, R> call = new ServerCall<>() {
            @Override
            public void request(int messageCount) {}

            @Override
            public void sendHeaders(Metadata headers) {}

            @Override
            public void sendMessage(R message) {
                onOutput.run();
            }

            @Override
            public void close(Status status, Metadata trailers) {
                onOutput.run();
            }

            @Override
            public boolean isCancelled() {
                return false;
            }

            @Override
            public MethodDescriptor<Q, R> getMethodDescriptor() {
                return method;
            }
        };
        ServerCall.Listener<Q> listener = definition.getServerCallHandler().startCall(call, new Metadata());
        listener.onMessage(request);
        listener.onHalfClose();
    }
}
