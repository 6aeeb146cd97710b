package io.seatlog.server.warmup;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.Operation;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.submission.RequestIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The load of {@link Warmup}: varied enough that real traffic meets few branches that the compiler has not seen. */
final class WarmupClient implements StreamObserver<ResultBatch> {
    private static final int MAX_IN_FLIGHT_COMMANDS = 8_000;
    private static final int MAX_BATCH_COMMANDS = 120;
    private static final int HOT_SEAT_COUNT = 200;
    private static final int STEPS_PER_HEDGE = 30;

    final SingleCommandWarmup singleCommands;
    final CatalogWarmup catalog;

    final ManagedChannel channel;
    private final StreamObserver<CommandBatch> stream;
    private final HistoryWarmup history;
    private final int seatCount;
    private final SplittableRandom random = new SplittableRandom();
    private final AtomicLong answeredCount = new AtomicLong();
    private CommandBatch.Builder olderBatch = CommandBatch.newBuilder();
    private long sentCount;

    WarmupClient(ClusterConfig config, ReplicaConfig replica) throws IOException {
        seatCount = config.getSeatCount();
        NettyChannelBuilder builder =
                NettyChannelBuilder.forAddress(replica.getGrpcAddress()).directExecutor();
        if (config.security().isPresent()) {
            SecurityConfig security = config.security().get();
            var headers = new Metadata();
            headers.put(
                    ClientSecurity.AUTHORIZATION,
                    ClientSecurity.BEARER_PREFIX + security.readTokens().getFirst());
            builder.sslContext(GrpcSslContexts.forClient()
                            .trustManager(security.getAuthorityFile().toFile())
                            .build())
                    .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
        } else {
            builder.usePlaintext();
        }
        channel = builder.build();
        singleCommands = new SingleCommandWarmup(channel, config, replica);
        catalog = new CatalogWarmup(channel);
        history = new HistoryWarmup(channel);
        stream = SeatLogGrpc.newStub(channel).submitStream(this);
    }

    /** @param fallback gets an occasional hedge */
    void sendCommands(@Nullable WarmupClient fallback) {
        if (sentCount - answeredCount.get() > MAX_IN_FLIGHT_COMMANDS) {
            return;
        }
        // A large batch spans several network buffers and HTTP/2 frames.
        int commandCount =
                random.nextInt(1, random.nextInt(100) == 0 ? MAX_IN_FLIGHT_COMMANDS / 2 : MAX_BATCH_COMMANDS);
        var requestIds = ByteBuffer.allocate(commandCount * RequestIds.BYTES);
        CommandBatch.Builder batch = CommandBatch.newBuilder();
        for (int index = 0; index < commandCount; index++) {
            UUID requestId = RequestIds.createRequestId(System.currentTimeMillis(), random);
            requestIds.putLong(requestId.getMostSignificantBits()).putLong(requestId.getLeastSignificantBits());
            addCommand(batch);
        }
        batch.setRequestIds(ByteString.copyFrom(requestIds.flip()));
        sendBatch(batch);
        singleCommands.sendCommands();
        catalog.sendCommands();
        history.sendQueries(catalog.getNewestEvent() - 1);
        if (fallback != null && random.nextInt(STEPS_PER_HEDGE) == 0) {
            // The first attempts of the older batch have mostly executed, and those of the new one have not.
            fallback.sendBatch((random.nextBoolean() ? batch : olderBatch).setMayHaveExecuted(random.nextBoolean()));
            olderBatch = batch;
        }
    }

    private void sendBatch(CommandBatch.Builder batch) {
        stream.onNext(batch.setFirstSequence(sentCount).build());
        if (random.nextInt(STEPS_PER_HEDGE) == 0) {
            stream.onNext(CommandBatch.newBuilder().setPing(1 + sentCount).build());
        }
        sentCount += batch.getOperationsCount();
    }

    void setFaults(Faults.Builder faults) {
        var _ = FaultInjectionGrpc.newFutureStub(channel).setFaults(faults.build());
    }

    private void addCommand(CommandBatch.Builder batch) {
        int operation = random.nextInt(Operation.HOLD_VALUE, Operation.REFUND_VALUE + 1);
        int length = random.nextInt(1, 5);
        int firstSeat = random.nextInt(random.nextBoolean() ? HOT_SEAT_COUNT : seatCount - length);
        boolean hasTtl = operation == Operation.HOLD_VALUE || operation == Operation.EXTEND_VALUE;
        batch.addOperationsValue(operation)
                .addSeatCounts(length)
                .addOwners(random.nextBoolean() ? 1 : 1 + (random.nextLong() >>> random.nextInt(2, Long.SIZE)))
                .addTtlsMs(hasTtl ? 1L << random.nextInt(20) : 0);
        for (int offset = 0; offset < length; offset++) {
            batch.addSeats(firstSeat + offset);
        }
    }

    long getAnsweredCount() {
        return answeredCount.get();
    }

    void close() {
        singleCommands.close();
        channel.shutdownNow();
    }

    @Override
    public void onNext(ResultBatch results) {
        answeredCount.addAndGet(results.getSequencesCount());
    }

    @Override
    public void onError(Throwable cause) {
        // Closing the channel cancels the stream.
    }

    @Override
    public void onCompleted() {}
}
