package io.seatlog.server;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Results;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.submission.RequestIds;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures the front end alone, over a log that executes nothing and answers after a delay. Arguments: seconds to run,
 * the log's delay in milliseconds, and the commands that one stream sends per millisecond (0 for an external client).
 */
final class FrontEndBenchmark implements CommandLog {
    private static final int SEAT_COUNT = 3_000_000;
    private static final int REPORT_SECONDS = 2;

    private final ScheduledExecutorService logThread = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong answeredCount = new AtomicLong();
    private final long delayMillis;

    private FrontEndBenchmark(long delayMillis) {
        this.delayMillis = delayMillis;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        var log = new FrontEndBenchmark(Long.parseLong(arguments[1]));
        InetSocketAddress anyPort = FrontEndFixture.ANY_PORT;
        var frontEnd =
                FrontEnd.start(log, new FrontEndOptions("a", List.of("a"), SEAT_COUNT, anyPort, anyPort, List.of()));
        System.out.println("grpc_port " + frontEnd.getGrpcPort() + " http_port " + frontEnd.getHttpPort());
        int batchCommands = Integer.parseInt(arguments[2]);
        if (batchCommands > 0) {
            startStream(new InetSocketAddress(anyPort.getAddress(), frontEnd.getGrpcPort()), batchCommands);
        }
        for (int seconds = 0; seconds < Integer.parseInt(arguments[0]); seconds += REPORT_SECONDS) {
            log.reportInterval();
        }
        System.exit(0);
    }

    private void reportInterval() throws InterruptedException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] threadIds = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("seatlog-api"))
                .mapToLong(Thread::threadId)
                .toArray();
        long[] startCpuNanos = threads.getThreadCpuTime(threadIds);
        long[] startBytes = threads.getThreadAllocatedBytes(threadIds);
        answeredCount.set(0);
        TimeUnit.SECONDS.sleep(REPORT_SECONDS);
        long commandCount = answeredCount.get();
        System.out.printf(
                "%d commands/s, %.3f cores, %d bytes allocated per command%n",
                commandCount / REPORT_SECONDS,
                sumDifferences(startCpuNanos, threads.getThreadCpuTime(threadIds)) / (REPORT_SECONDS * 1e9),
                sumDifferences(startBytes, threads.getThreadAllocatedBytes(threadIds)) / Math.max(1, commandCount));
    }

    private static long sumDifferences(long[] before, long[] after) {
        return IntStream.range(0, before.length)
                .mapToLong(index -> after[index] - before[index])
                .sum();
    }

    private static void startStream(InetSocketAddress address, int batchCommands) {
        var random = new Random(1);
        List<CommandBatch> batches = IntStream.range(0, 1000)
                .mapToObj(index -> createBatch(index, batchCommands, random))
                .toList();
        ClientCall<CommandBatch, ResultBatch> call = NettyChannelBuilder.forAddress(address)
                .usePlaintext()
                .directExecutor()
                .build()
                .newCall(SeatLogGrpc.getSubmitStreamMethod(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.request(Integer.MAX_VALUE);
        var _ = Executors.newSingleThreadScheduledExecutor()
                .scheduleAtFixedRate(
                        () -> call.sendMessage(batches.get(random.nextInt(batches.size()))),
                        0,
                        1,
                        TimeUnit.MILLISECONDS);
    }

    private static CommandBatch createBatch(int batchIndex, int commandCount, Random random) {
        var batch = CommandBatch.newBuilder().setFirstSequence(100_000_000L + (long) batchIndex * commandCount);
        ByteBuffer requestIds = ByteBuffer.allocate(RequestIds.BYTES * commandCount);
        int[] seatCounts = {1, 1, 1, 1, 2, 2, 2, 2, 3, 4};
        for (int index = 0; index < commandCount; index++) {
            UUID requestId = RequestIds.createRequestId(System.currentTimeMillis(), random);
            requestIds.putLong(requestId.getMostSignificantBits()).putLong(requestId.getLeastSignificantBits());
            Operation operation = Operation.forNumber(1 + random.nextInt(3));
            int seatCount = seatCounts[random.nextInt(seatCounts.length)];
            int firstSeat = random.nextInt(SEAT_COUNT - seatCount);
            IntStream.range(firstSeat, firstSeat + seatCount).forEach(batch::addSeats);
            batch.addOperations(operation).addSeatCounts(seatCount).addOwners(1 + random.nextInt(20_000_000));
            batch.addTtlsMs(operation == Operation.HOLD ? 600_000 : 0);
        }
        return batch.setRequestIds(ByteString.copyFrom(requestIds.flip())).build();
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        int count = commands.commandCount();
        Runnable answer = () -> {
            // Each result is six bytes, as long as that of a successful hold.
            byte[] data = new byte[6 * count];
            IntStream.range(0, count).forEach(index -> Arrays.fill(data, 6 * index, 6 * index + 6, (byte) 0x40));
            int[] offsets =
                    IntStream.rangeClosed(0, count).map(index -> 6 * index).toArray();
            listener.accept(new Results(IntStream.range(0, count).toArray(), new byte[count], offsets, data));
            answeredCount.addAndGet(count);
        };
        var _ = logThread.schedule(answer, delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public LogStatus getStatus() {
        return new LogStatus(LogStatus.State.SERVING, List.of(), Map.of());
    }
}
