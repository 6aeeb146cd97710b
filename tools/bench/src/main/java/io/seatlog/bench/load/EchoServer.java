package io.seatlog.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.Result;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import io.seatlog.config.ReplicaConfig;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;

/** Answers every command at once on loopback, with the statuses and value sizes of a real replica, refusals included. */
final class EchoServer implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int REFUSAL_PERIOD = 4;
    private static final int HTTP_BACKLOG = 128;
    private static final byte[][] HTTP_RESPONSES = {
        formatResponse("\"OK\",\"expiresAtMs\":1800000000000"),
        formatResponse("\"OK\""),
        formatResponse("\"NOT_HELD\",\"failedSeat\":1234567")
    };

    private final ServerSocket httpListener = new ServerSocket(0, HTTP_BACKLOG, LOOPBACK);
    private final Server grpcServer = NettyServerBuilder.forAddress(new InetSocketAddress(LOOPBACK, 0))
            .directExecutor()
            .addService(new EchoService())
            .build()
            .start();

    EchoServer() throws IOException {
        Thread.ofVirtual().start(this::acceptConnections);
    }

    /** Its peer port is unused. */
    ReplicaConfig getAddresses() {
        return new ReplicaConfig(
                "echo", LOOPBACK.getHostAddress(), 1, grpcServer.getPort(), httpListener.getLocalPort());
    }

    private static byte[] formatResponse(String statusFields) {
        String body = "{\"requestId\":\"00000000-0000-7000-8000-000000000000\",\"status\":" + statusFields + "}\n";
        return ("HTTP/1.1 200 OK\r\ncontent-type: application/json\r\n" + ResponseMarker.NAME
                        + ": 1\r\ncontent-length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(US_ASCII);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = httpListener.accept();
                Thread.ofVirtual().start(() -> answerRequests(socket));
            }
        } catch (IOException _) {
            // Closed.
        }
    }

    /** The generator's requests have one closing brace each, at their end. */
    private static void answerRequests(Socket socket) {
        try (socket) {
            socket.setTcpNoDelay(true);
            InputStream input = new BufferedInputStream(socket.getInputStream());
            for (int value = 0, count = 0; value >= 0; value = input.read()) {
                if (value == '}') {
                    socket.getOutputStream().write(HTTP_RESPONSES[count++ % HTTP_RESPONSES.length]);
                }
            }
        } catch (IOException _) {
            // The client has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        grpcServer.shutdownNow();
        httpListener.close();
    }

    private static final class EchoService extends SeatLogGrpc.SeatLogImplBase {
        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
            response.onNext(ReplicaStatus.newBuilder().setReady(true).build());
            response.onCompleted();
        }

        @Override
        public void submit(Command command, StreamObserver<Result> response) {
            Result.Builder result = Result.newBuilder().setRequestId(command.getRequestId());
            response.onNext((command.getOwner() % 2 == 0
                            ? result.setStatus(Status.OK).setExpiresAtMs(System.currentTimeMillis())
                            : result.setStatus(Status.NOT_HELD).setFailedSeat(command.getSeats(0)))
                    .build());
            response.onCompleted();
        }

        @Override
        public StreamObserver<CommandBatch> submitStream(StreamObserver<ResultBatch> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(CommandBatch batch) {
                    var state =
                            StreamState.newBuilder().setPong(batch.getPing()).setCreditLimit(Long.MAX_VALUE);
                    if (batch.getPing() != 0) {
                        responses.onNext(
                                ResultBatch.newBuilder().setState(state).build());
                        return;
                    }
                    boolean isRefused = ThreadLocalRandom.current().nextInt(REFUSAL_PERIOD) == 0;
                    // A replica answers a batch in up to two parts.
                    for (int part = 0; part < 2; part++) {
                        ResultBatch.Builder results = ResultBatch.newBuilder().setState(state);
                        for (int index = part; index < batch.getOwnersCount(); index += 2) {
                            int statusNumber = isRefused
                                    ? Status.OVERLOADED_VALUE
                                    : Status.OK_VALUE + (int) (batch.getOwners(index) % 3);
                            boolean hasExpiry = statusNumber == Status.OK_VALUE;
                            results.addSequences(batch.getFirstSequence() + index)
                                    .addStatusesValue(statusNumber)
                                    .addDetails(
                                            isRefused
                                                    ? 1
                                                    : hasExpiry ? batch.getTtlsMs(index) << 28 : batch.getSeats(index));
                        }
                        responses.onNext(results.build());
                    }
                }

                @Override
                public void onError(Throwable failure) {
                    // The client cancels its stream when it closes.
                }

                @Override
                public void onCompleted() {
                    responses.onCompleted();
                }
            };
        }
    }
}
