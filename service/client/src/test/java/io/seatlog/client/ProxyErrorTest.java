package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.api.members.MembersGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A proxy fails reads and the feed with a code that would be final if it were a replica's. */
@Timeout(60)
class ProxyErrorTest {
    private final AtomicInteger failedCallCount = new AtomicInteger();
    private final ScriptedReplica replica = new ScriptedReplica();

    @AfterEach
    void stopReplica() {
        replica.close();
    }

    private Server startProxy(Status.Code code) throws IOException {
        return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(replica)
                .addService(new SeatMapsGrpc.SeatMapsImplBase() {})
                .addService(new ChangeFeedGrpc.ChangeFeedImplBase() {})
                .intercept(new ServerInterceptor() {
                    @Override
                    public <Q, R> ServerCall.Listener<Q> interceptCall(
                            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                        // The client reads only from an endpoint whose stream answers.
                        if (call.getMethodDescriptor().equals(SeatLogGrpc.getSubmitStreamMethod())) {
                            return next.startCall(call, headers);
                        }
                        if (!call.getMethodDescriptor().equals(MembersGrpc.getGetEpochMethod())) {
                            failedCallCount.incrementAndGet();
                        }
                        call.close(code.toStatus(), new Metadata());
                        return new ServerCall.Listener<>() {};
                    }
                })
                .build()
                .start();
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_ARGUMENT", "UNAUTHENTICATED", "PERMISSION_DENIED", "UNIMPLEMENTED"})
    void readIsRetriedAndEndsAsUnavailable(Status.Code code) throws Exception {
        Server proxy = startProxy(code);
        var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", proxy.getPort())))
                .withRequestTimeout(Duration.ofSeconds(20))
                .withAttemptTimeout(Duration.ofSeconds(20))
                .withMaxAttempts(2);
        try (var client = new SeatClient(options)) {
            assertThatThrownBy(client.getSeatMap(0, 8)::join)
                    .cause()
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining(code.name());
        } finally {
            proxy.shutdownNow();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_ARGUMENT", "UNAUTHENTICATED", "PERMISSION_DENIED", "UNIMPLEMENTED"})
    void readContinuesAtTheNextReplica(Status.Code code) throws Exception {
        Server proxy = startProxy(code);
        try (var next = new ScriptedReplica()) {
            next.ready = false;
            var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", proxy.getPort()), next.getEndpoint()))
                    .withRequestTimeout(Duration.ofSeconds(20))
                    .withMaxAttempts(100);
            try (var client = new SeatClient(options)) {
                var seatMap = client.getSeatMap(0, 8);
                while (failedCallCount.get() == 0) {
                    // Until the proxy's stream has answered, the replica that is not ready gets the read.
                    if (seatMap.isDone() && failedCallCount.get() == 0) {
                        seatMap.join();
                        next.mapRequestCount.set(0);
                        seatMap = client.getSeatMap(0, 8);
                    }
                    Thread.sleep(5);
                }
                next.ready = true;

                assertThat(seatMap.join().getSeatCount()).isEqualTo(8);
                assertThat(next.mapRequestCount).hasPositiveValue();
            }
        } finally {
            proxy.shutdownNow();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_ARGUMENT", "OUT_OF_RANGE", "UNAUTHENTICATED"})
    void feedKeepsItsCursorAndRetries(Status.Code code) throws Exception {
        Server proxy = startProxy(code);
        var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", proxy.getPort())));
        try (var subscription = new FeedSubscription(options, "cursor")) {
            while (failedCallCount.get() < 3) {
                subscription.pollChanges(Duration.ofMillis(50));
            }
            assertThat(subscription.getCursor()).isEqualTo("cursor");
        } finally {
            proxy.shutdownNow();
        }
    }
}
