package io.seatlog.server.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.api.history.HistoryGrpc;
import io.seatlog.api.history.StateRequest;
import io.seatlog.server.stream.StreamSender;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The thread of a history stream ends with its call, and its failure ends only that call. */
@Timeout(60)
class HistoryStreamTest {
    private final CompletableFuture<Thread> exitedThread = new CompletableFuture<>();
    private final AtomicReference<Throwable> uncaughtException = new AtomicReference<>();

    @Test
    void malformedRequestEndsTheThread() throws Exception {
        Status status = runCall(() -> Thread.sleep(Long.MAX_VALUE), new byte[] {-1});

        assertThat(status.isOk()).isFalse();
        exitedThread.get().join();
    }

    @Test
    void failureOfTheThreadDoesNotReachTheHandlerThatEndsTheProcess() throws Exception {
        Status status = runCall(
                () -> {
                    Thread.currentThread().setUncaughtExceptionHandler((_, cause) -> uncaughtException.set(cause));
                    throw new IllegalStateException("injected");
                },
                new byte[0]);

        assertThat(status.getCode()).isEqualTo(Status.Code.UNKNOWN);
        exitedThread.get().join();
        assertThat(uncaughtException).hasNullValue();
    }

    private Status runCall(StreamSender.Producer producer, byte[] request) throws Exception {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new HistoryGrpc.HistoryImplBase() {
                    @Override
                    public StreamObserver<StateRequest> follow(StreamObserver<HistoryChunk> responses) {
                        new StreamSender<>((ServerCallStreamObserver<HistoryChunk>) responses, 1)
                                .startThread("sender", producer, () -> exitedThread.complete(Thread.currentThread()));
                        return new StreamObserver<>() {
                            @Override
                            public void onNext(StateRequest ignored) {}

                            @Override
                            public void onError(Throwable cause) {}

                            @Override
                            public void onCompleted() {}
                        };
                    }
                })
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().getFirst())
                .usePlaintext()
                .build();
        try {
            var marshaller = new MethodDescriptor.Marshaller<byte[]>() {
                @Override
                public InputStream stream(byte[] bytes) {
                    return new ByteArrayInputStream(bytes);
                }

                @Override
                public byte[] parse(InputStream stream) {
                    return new byte[0];
                }
            };
            var method = HistoryGrpc.getFollowMethod().toBuilder(marshaller, marshaller)
                    .build();
            Status status = Status.fromThrowable(
                    catchThrowable(() -> ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, request)));
            exitedThread.get();
            return status;
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }
}
