package io.seatlog.server;

import static io.seatlog.server.HttpTestClient.formatGet;
import static io.seatlog.server.HttpTestClient.formatPost;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.netty.NettyChannelBuilder;
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.server.submission.RequestIds;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A sleep on the event loop represents the CPU time of a command, so a slower machine only delays the answers further. See
 * journal/late-answers-in-overload.md.
 */
@Tag("slow")
class SaturatedEventLoopTest extends FrontEndFixture {
    private static final int COMMAND_COUNT = 1_000;
    private static final Duration COMMAND_COST = Duration.ofMillis(7);
    private static final Duration MAX_LATENCY = Duration.ofSeconds(5);

    /** Above the 500 ms from which a turn refuses unary calls. */
    private static final Duration STATUS_COST = Duration.ofMillis(600);

    /** Calls that fail unread, as after a GOAWAY frame, have no cost and count as answered. */
    @Test
    @ExpectedToFail(
            value = "calls are refused one by one, so the backlog in the socket has no time limit",
            withExceptions = AssertionError.class)
    void answersUnaryCallsThatArriveFasterThanTheyAreRefused() throws Exception {
        // gRPC would transparently repeat the unread calls. The fixture closes this channel too.
        channel.shutdownNow();
        channel = NettyChannelBuilder.forAddress(new InetSocketAddress(ANY_PORT.getAddress(), frontEnd.getGrpcPort()))
                .usePlaintext()
                .disableRetry()
                .build();
        var futureStub = SeatLogGrpc.newFutureStub(channel);
        var _ = SeatLogGrpc.newBlockingStub(channel).getStatus(GetStatusRequest.getDefaultInstance());
        log.onSubmit = SaturatedEventLoopTest::chargeCommands;
        log.onRecordRefusals = SaturatedEventLoopTest::chargeCommands;
        CountDownLatch isBlocked = delayStatusCalls();
        var _ = futureStub.getStatus(GetStatusRequest.getDefaultInstance());
        isBlocked.await();

        // The calls accumulate in the socket. The first prolongs the turn that reads them, which starts the refusals.
        long startNanos = System.nanoTime();
        var _ = futureStub.getStatus(GetStatusRequest.getDefaultInstance());
        Futures.successfulAsList(IntStream.range(0, COMMAND_COUNT)
                        .mapToObj(seat -> futureStub.submit(createHold(seat)))
                        .toList())
                .get();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(MAX_LATENCY);
    }

    /** Only an admitted command has a cost here. */
    @Test
    void answersStreamBatchesThatArriveFasterThanTheyAreAdmitted() throws Exception {
        var call = SeatLogGrpc.newBlockingV2Stub(channel).submitStream();
        log.onSubmit = SaturatedEventLoopTest::chargeCommands;

        long startNanos = System.nanoTime();
        for (int sequence = 0; sequence < COMMAND_COUNT; sequence++) {
            call.write(createHoldBatch(sequence));
        }
        for (int resultCount = 0; resultCount < COMMAND_COUNT; ) {
            resultCount += call.read().getSequencesCount();
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(MAX_LATENCY);
    }

    /** The HTTP equivalent of {@link UnaryOverloadTest}. */
    @Test
    void refusesHttpCommandsBehindALongTurn() throws Exception {
        int commandCount = 300;
        var requests = new StringBuilder(formatGet("/health/ready"));
        for (int seat = 0; seat < commandCount; seat++) {
            requests.append(formatPost("""
                    {"requestId": "%s", "operation": "hold", "seats": [%d], "owner": 1, "ttlMs": 60000}\
                    """.formatted(createRequestId(), seat)));
        }
        CountDownLatch isBlocked = delayStatusCalls();
        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            client.sendText(formatGet("/health/ready"));
            isBlocked.await();

            client.sendText(requests.toString());
            client.skipResponse();
            client.skipResponse();
            int[] statuses = new int[commandCount];
            for (int index = 0; index < commandCount; index++) {
                statuses[index] = client.readResponse().status();
            }

            assertThat(statuses).contains(429);
        }
    }

    /** Returns a latch that opens when an event loop is first delayed. */
    private CountDownLatch delayStatusCalls() {
        var isBlocked = new CountDownLatch(1);
        log.onGetStatus = () -> {
            if (!Thread.currentThread().getName().contains("maintenance")) {
                isBlocked.countDown();
                Uninterruptibles.sleepUninterruptibly(STATUS_COST);
            }
        };
        return isBlocked;
    }

    private static void chargeCommands(long commandCount) {
        Uninterruptibles.sleepUninterruptibly(COMMAND_COST.multipliedBy(commandCount));
    }

    private static Command createHold(int seat) {
        return Command.newBuilder()
                .setRequestId(createRequestId())
                .setOperation(Operation.HOLD)
                .addSeats(seat)
                .setOwner(1)
                .setTtlMs(60_000)
                .build();
    }

    private static CommandBatch createHoldBatch(int sequence) {
        UUID requestId = UUID.fromString(createRequestId());
        return CommandBatch.newBuilder()
                .setFirstSequence(sequence)
                .setRequestIds(ByteString.copyFrom(ByteBuffer.allocate(RequestIds.BYTES)
                        .putLong(requestId.getMostSignificantBits())
                        .putLong(requestId.getLeastSignificantBits())
                        .flip()))
                .addOperations(Operation.HOLD)
                .addSeatCounts(1)
                .addSeats(sequence)
                .addOwners(1)
                .addTtlsMs(60_000)
                .build();
    }
}
