package io.seatlog.client;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures a BatchClient against a server in the same process that answers OK after a fixed delay. Arguments: commands
 * per second, the flush interval in microseconds, and the server's delay in milliseconds.
 */
public final class ClientBenchmark {
    private static final int WARMUP_SECONDS = 4;
    private static final int MEASURED_SECONDS = 5;
    private static final long SECOND_NANOS = 1_000_000_000;

    private ClientBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        int rate = Integer.parseInt(arguments[0]);
        long flushIntervalNanos = TimeUnit.MICROSECONDS.toNanos(Long.parseLong(arguments[1]));
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(arguments[2]));
        EventLoopGroup serverLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .bossEventLoopGroup(serverLoop)
                .workerEventLoopGroup(serverLoop)
                .channelType(NioServerSocketChannel.class)
                .directExecutor()
                .addService(new DelayingService(serverLoop, delayNanos))
                .build()
                .start();
        try {
            measureClient(server.getPort(), rate, flushIntervalNanos, delayNanos);
        } finally {
            server.shutdownNow().awaitTermination();
            serverLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static void measureClient(int port, int rate, long flushIntervalNanos, long delayNanos) throws Exception {
        int warmupCount = rate * WARMUP_SECONDS;
        // Holds the submission time until the result replaces it with the latency.
        long[] timesNanos = new long[rate * (WARMUP_SECONDS + MEASURED_SECONDS)];
        CountDownLatch firstAttemptSuccesses = new CountDownLatch(timesNanos.length);
        ResultHandler handler = (tag, status, detail, attemptCount) -> {
            timesNanos[(int) tag] = System.nanoTime() - timesNanos[(int) tag] - delayNanos;
            if (status == Status.OK && attemptCount == 1) {
                firstAttemptSuccesses.countDown();
            }
        };
        ClientOptions options =
                new ClientOptions(List.of(new Endpoint("127.0.0.1", port))).withSilenceTimeout(Duration.ofSeconds(2));
        Usage startUsage = null;
        Usage endUsage;
        try (BatchClient client = new BatchClient(options, handler)) {
            client.awaitConnected(Duration.ofSeconds(10));
            int[] seats = new int[2];
            long startNanos = System.nanoTime();
            for (int tag = 0; tag < timesNanos.length; ) {
                if (startUsage == null && tag >= warmupCount) {
                    startUsage = Usage.readUsage();
                }
                long nowNanos = System.nanoTime();
                long dueCount = Math.min(timesNanos.length, (nowNanos - startNanos) * rate / SECOND_NANOS);
                for (; tag < dueCount; tag++) {
                    seats[0] = tag % 2_999_999;
                    seats[1] = seats[0] + 1;
                    timesNanos[tag] = nowNanos;
                    client.submit(tag, nowNanos, tag, Operation.HOLD, seats, 2, tag + 1L, 600_000);
                }
                client.flush();
                LockSupport.parkNanos(nowNanos + flushIntervalNanos - System.nanoTime());
            }
            endUsage = Usage.readUsage();
            if (!firstAttemptSuccesses.await(10, TimeUnit.SECONDS)) {
                throw new IllegalStateException(firstAttemptSuccesses.getCount() + " commands failed or were retried");
            }
        }
        long[] latencies = Arrays.copyOfRange(timesNanos, warmupCount, timesNanos.length);
        Arrays.sort(latencies);
        System.out.printf(
                "%.2f cores, %d bytes/command, latency less server delay: p50 %d us, p99 %d us, p99.9 %d us%n",
                (endUsage.cpuNanos() - startUsage.cpuNanos()) / (double) (MEASURED_SECONDS * SECOND_NANOS),
                (endUsage.allocatedBytes() - startUsage.allocatedBytes()) / latencies.length,
                latencies[latencies.length / 2] / 1_000,
                latencies[latencies.length / 100 * 99] / 1_000,
                latencies[latencies.length / 1_000 * 999] / 1_000);
    }

    /** The totals of the submitting thread and the client's I/O thread. */
    private record Usage(long cpuNanos, long allocatedBytes) {
        static Usage readUsage() {
            var bean = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
            long[] threadIds = Arrays.stream(bean.getThreadInfo(bean.getAllThreadIds()))
                    .filter(info -> info != null && info.getThreadName().matches("main|seatlog-client.*"))
                    .mapToLong(info -> info.getThreadId())
                    .toArray();
            return new Usage(
                    Arrays.stream(bean.getThreadCpuTime(threadIds)).sum(),
                    Arrays.stream(bean.getThreadAllocatedBytes(threadIds)).sum());
        }
    }

    private static final class DelayingService extends SeatLogGrpc.SeatLogImplBase {
        private final EventLoopGroup loop;
        private final long delayNanos;

        DelayingService(EventLoopGroup loop, long delayNanos) {
            this.loop = loop;
            this.delayNanos = delayNanos;
        }

        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
            response.onNext(ReplicaStatus.newBuilder().setReady(true).build());
            response.onCompleted();
        }

        @Override
        public StreamObserver<CommandBatch> submitStream(StreamObserver<ResultBatch> results) {
            ((ServerCallStreamObserver<ResultBatch>) results).setOnCancelHandler(() -> {});
            return new StreamObserver<>() {
                @Override
                public void onNext(CommandBatch batch) {
                    long firstSequence = batch.getFirstSequence();
                    int commandCount = batch.getOwnersCount();
                    var unused = loop.schedule(
                            () -> results.onNext(createResults(firstSequence, commandCount)),
                            delayNanos,
                            TimeUnit.NANOSECONDS);
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {}
            };
        }

        private static ResultBatch createResults(long firstSequence, int commandCount) {
            ResultBatch.Builder results = ResultBatch.newBuilder();
            long expiryMillis = System.currentTimeMillis();
            for (int i = 0; i < commandCount; i++) {
                results.addSequences(firstSequence + i).addStatuses(Status.OK).addDetails(expiryMillis);
            }
            return results.build();
        }
    }
}
