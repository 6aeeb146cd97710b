package io.seatlog.client;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.ResponseSizeHeader;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A gRPC server on loopback whose answers the test controls. By default it answers OK, with the owner as detail. */
final class ScriptedReplica extends SeatLogGrpc.SeatLogImplBase implements AutoCloseable {
    record Payload(UUID requestId, Operation operation, List<Integer> seats, long owner, long ttlMillis) {}

    record Request(Payload payload, long sequence, long receivedNanos, StreamObserver<ResultBatch> stream) {
        void sendResult(Status status, long detail) {
            sendBatch(buildResult(status, detail).build());
        }

        void sendInvalid(String message) {
            sendBatch(buildResult(Status.INVALID, 0).addErrors(message).build());
        }

        void sendBatch(ResultBatch results) {
            synchronized (stream) {
                stream.onNext(results);
            }
        }

        private ResultBatch.Builder buildResult(Status status, long detail) {
            return ResultBatch.newBuilder()
                    .addSequences(sequence)
                    .addStatuses(status)
                    .addDetails(detail);
        }
    }

    static final Consumer<Request> EXECUTE =
            request -> request.sendResult(Status.OK, request.payload().owner());
    static final Consumer<Request> IGNORE = request -> {};

    final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    final AtomicInteger batchCount = new AtomicInteger();
    final AtomicInteger streamCount = new AtomicInteger();
    final AtomicInteger mapRequestCount = new AtomicInteger();
    final AtomicInteger pongCount = new AtomicInteger();
    volatile Consumer<Request> script = EXECUTE;
    volatile BiConsumer<Integer, StreamObserver<Seat>> readScript = (seat, response) -> {
        response.onNext(Seat.newBuilder().setSeat(seat).setState(SeatState.FREE).build());
        response.onCompleted();
    };
    volatile boolean readsCommands = true;
    volatile long commitLatencyMicros;
    volatile boolean ready = true;
    volatile boolean answersPings = true;
    volatile boolean acceptsToken = true;

    private final int port;
    private Server server;

    ScriptedReplica() {
        server = startServer(0);
        port = server.getPort();
    }

    static Consumer<Request> answerWith(Status status, long detail) {
        return request -> request.sendResult(status, detail);
    }

    Endpoint getEndpoint() {
        return new Endpoint("127.0.0.1", port);
    }

    List<Payload> getPayloads() {
        return requests.stream().map(Request::payload).toList();
    }

    /** Stops all answers and keeps the connection open, as SIGSTOP does. */
    void pauseServer() {
        script = IGNORE;
        answersPings = false;
    }

    void restartServer() {
        server = startServer(port);
    }

    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void getSeat(GetSeatRequest request, StreamObserver<Seat> response) {
        readScript.accept(request.getSeat(), response);
    }

    @Override
    public StreamObserver<CommandBatch> submitStream(StreamObserver<ResultBatch> results) {
        ((ServerCallStreamObserver<ResultBatch>) results).setOnCancelHandler(() -> {});
        if (!readsCommands) {
            ((ServerCallStreamObserver<ResultBatch>) results).disableAutoRequest();
            // The first ping.
            ((ServerCallStreamObserver<ResultBatch>) results).request(1);
        }
        streamCount.incrementAndGet();
        boolean isAccepted = acceptsToken;
        if (!isAccepted) {
            results.onError(io.grpc.Status.UNAUTHENTICATED
                    .withDescription("wrong token")
                    .asException());
        }
        return new StreamObserver<>() {
            @Override
            public void onNext(CommandBatch batch) {
                if (!isAccepted) {
                    return;
                }
                if (batch.getPing() != 0) {
                    answerPing(batch.getPing(), results);
                    return;
                }
                batchCount.incrementAndGet();
                ByteBuffer requestIds = batch.getRequestIds().asReadOnlyByteBuffer();
                int seatOffset = 0;
                for (int i = 0; i < batch.getOperationsCount(); i++) {
                    Payload payload = new Payload(
                            new UUID(requestIds.getLong(), requestIds.getLong()),
                            batch.getOperations(i),
                            batch.getSeatsList().subList(seatOffset, seatOffset + batch.getSeatCounts(i)),
                            batch.getOwners(i),
                            batch.getTtlsMs(i));
                    seatOffset += batch.getSeatCounts(i);
                    Request request = new Request(payload, batch.getFirstSequence() + i, System.nanoTime(), results);
                    Consumer<Request> currentScript = script;
                    requests.add(request);
                    currentScript.accept(request);
                }
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {}
        };
    }

    private void answerPing(long ping, StreamObserver<ResultBatch> results) {
        if (answersPings) {
            var state = StreamState.newBuilder()
                    .setPong(ping)
                    .setCreditLimit(ready ? Long.MAX_VALUE : 0)
                    .setHedgingAdvised(!ready)
                    .setCommitLatencyUs(commitLatencyMicros);
            synchronized (results) {
                results.onNext(ResultBatch.newBuilder().setState(state).build());
            }
            pongCount.incrementAndGet();
        }
    }

    private Server startServer(int requestedPort) {
        try {
            return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), requestedPort))
                    .intercept(new ResponseMarker())
                    .addService(this)
                    .addService(ServerInterceptors.intercept(
                            new SeatMapsGrpc.SeatMapsImplBase() {
                                @Override
                                public void getSeatMap(
                                        GetSeatMapRequest request, StreamObserver<PackedSeatMap> response) {
                                    mapRequestCount.incrementAndGet();
                                    response.onNext(PackedSeatMap.newBuilder()
                                            .setSeatCount(request.getSeatCount())
                                            .setStates(ByteString.copyFrom(new byte[request.getSeatCount() / 4]))
                                            .build());
                                    response.onCompleted();
                                }
                            },
                            new ResponseSizeHeader()))
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
