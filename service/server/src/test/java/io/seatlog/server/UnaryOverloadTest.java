package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.seatlog.api.Command;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetSeatsRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatList;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.server.grpc.GrpcSeatService;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An event loop that has read for too long refuses the further unary calls of that turn. */
class UnaryOverloadTest extends FrontEndFixture {
    private static final int ADMITTED_CALL_COUNT = 256;

    private record Calls(List<? extends Future<Result>> earlier, Future<Result> command, Future<Seat> read) {}

    private final EventLoopGroup clientLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterEach
    void stopClientLoop() {
        var _ = clientLoop.shutdownGracefully();
    }

    @Test
    void refusesCallsBehindALongTurnAndThenServesAgain() throws Exception {
        ManagedChannel client = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(ANY_PORT.getAddress(), frontEnd.getGrpcPort()))
                .usePlaintext()
                .eventLoopGroup(clientLoop)
                .channelType(NioSocketChannel.class)
                .build();
        try {
            var blockingStub = SeatLogGrpc.newBlockingStub(client);
            var futureStub = SeatLogGrpc.newFutureStub(client);
            var _ = blockingStub.getStatus(GetStatusRequest.getDefaultInstance());
            Command refused = createHold(0, 1);
            var allWritten = new CountDownLatch(1);
            var isBlocked = new CountDownLatch(1);
            log.onGetStatus = () -> {
                if (!Thread.currentThread().getName().contains("maintenance")) {
                    isBlocked.countDown();
                    Uninterruptibles.awaitUninterruptibly(allWritten);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
                }
            };
            var _ = futureStub.getStatus(GetStatusRequest.getDefaultInstance());
            isBlocked.await();

            // The blocked server then finds all calls in its socket. The first prolongs the turn that reads them.
            Calls calls = clientLoop
                    .submit(() -> {
                        var _ = futureStub.getStatus(GetStatusRequest.getDefaultInstance());
                        clientLoop.execute(allWritten::countDown);
                        return new Calls(
                                IntStream.range(0, ADMITTED_CALL_COUNT)
                                        .mapToObj(_ -> futureStub.submit(createHold(1, 1)))
                                        .toList(),
                                futureStub.submit(refused),
                                futureStub.getSeat(GetSeatRequest.getDefaultInstance()));
                    })
                    .get();

            assertThat(calls.command.get())
                    .isEqualTo(Result.newBuilder()
                            .setRequestId(refused.getRequestId())
                            .setStatus(Status.OVERLOADED)
                            .setRetryAfterMs(100)
                            .build());
            assertThatThrownBy(calls.read::get).cause().isInstanceOfSatisfying(StatusRuntimeException.class, error -> {
                assertThat(error).hasMessage("RESOURCE_EXHAUSTED: OVERLOADED");
                assertThat(error.getTrailers().get(GrpcSeatService.RETRY_DELAY_KEY))
                        .isEqualTo("100");
            });
            for (Future<Result> result : calls.earlier) {
                assertThat(result.get().getStatus()).isNotEqualTo(Status.OVERLOADED);
            }
            assertThat(log.getSubmittedCount()).isEqualTo(ADMITTED_CALL_COUNT);

            assertThat(blockingStub.submit(createHold(0, 2)).getStatus()).isEqualTo(Status.OK);
            waitUntilNoMemoryIsCounted();
        } finally {
            client.shutdownNow();
        }
    }

    @Test
    void refusesLongSeatListsWhileManyReadsAreOpen() throws Exception {
        var request = GetSeatsRequest.newBuilder()
                .addAllSeats(Collections.nCopies(1024, 1))
                .build();
        var futureStub = SeatLogGrpc.newFutureStub(channel);
        log.deferResults();
        List<Future<SeatList>> reads = new ArrayList<>();
        for (int count = 1; count <= 128; count++) {
            reads.add(futureStub.getSeats(request));
            long expectedCount = count * 1024L;
            waitUntil(() -> log.getSubmittedCount() == expectedCount);
        }

        reads.add(futureStub.getSeats(GetSeatsRequest.newBuilder().addSeats(1).build()));
        assertThatThrownBy(() -> stub.withDeadlineAfter(Duration.ofSeconds(30)).getSeats(request))
                .hasMessage("RESOURCE_EXHAUSTED: OVERLOADED");

        log.releaseResults();
        for (Future<SeatList> read : reads) {
            assertThat(read.get().getSeatsList()).isNotEmpty();
        }
        assertThat(stub.getSeats(request).getSeatsCount()).isEqualTo(1024);
    }

    private static Command createHold(int seat, long owner) {
        return Command.newBuilder()
                .setRequestId(createRequestId())
                .setOperation(Operation.HOLD)
                .addSeats(seat)
                .setOwner(owner)
                .setTtlMs(60_000)
                .build();
    }
}
