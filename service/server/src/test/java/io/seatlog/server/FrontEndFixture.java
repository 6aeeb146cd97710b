package io.seatlog.server;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.submission.RequestIds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Starts a front end over an {@link InProcessLog} for each test. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class FrontEndFixture {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    final InProcessLog log = new InProcessLog();
    FrontEnd frontEnd;
    ManagedChannel channel;
    SeatLogGrpc.SeatLogBlockingStub stub;

    @BeforeEach
    void startFrontEnd() throws IOException {
        frontEnd = FrontEnd.start(log, createOptions(ANY_PORT, ANY_PORT));
        channel = openChannel(frontEnd.getGrpcPort());
        stub = SeatLogGrpc.newBlockingStub(channel);
    }

    @AfterEach
    void stopFrontEnd() {
        channel.shutdownNow();
        frontEnd.close();
    }

    static FrontEndOptions createOptions(InetSocketAddress grpcAddress, InetSocketAddress httpAddress) {
        return new FrontEndOptions(
                "sydney", List.of("sydney", "tokyo"), InProcessLog.SEAT_COUNT, grpcAddress, httpAddress, List.of());
    }

    static ManagedChannel openChannel(int port) {
        return NettyChannelBuilder.forAddress(new InetSocketAddress(ANY_PORT.getAddress(), port))
                .usePlaintext()
                .directExecutor()
                .flowControlWindow(65_535)
                .build();
    }

    static String createRequestId() {
        return RequestIds.createRequestId(System.currentTimeMillis(), ThreadLocalRandom.current())
                .toString();
    }

    /** The test's timeout interrupts this method. */
    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            TimeUnit.MILLISECONDS.sleep(5);
        }
    }

    static void waitUntilNoMemoryIsCounted() throws InterruptedException {
        waitUntil(() -> MemoryBudget.REQUESTS.getUsedBytes() == 0 && MemoryBudget.RESPONSES.getUsedBytes() == 0);
    }

    /** Returns the number of submitted commands once it is positive and has not changed for half a second. */
    long waitForStableSubmittedCount() throws InterruptedException {
        long count = 0;
        while (count == 0 || count != log.getSubmittedCount()) {
            count = log.getSubmittedCount();
            TimeUnit.MILLISECONDS.sleep(500);
        }
        return count;
    }
}
