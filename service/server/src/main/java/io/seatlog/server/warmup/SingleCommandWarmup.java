package io.seatlog.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.seatlog.api.Command;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.submission.RequestIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/** The part of the warm-up load that takes the unary gRPC and HTTP paths. */
final class SingleCommandWarmup {
    private static final int COMMANDS_PER_CALL = 2;
    private static final int SEAT_COUNT = 10_000;

    private final SeatLogGrpc.SeatLogFutureStub stub;
    private final Socket socket;
    private final String headers;
    private final SplittableRandom random = new SplittableRandom();
    private volatile boolean hasHttpSuccess;

    SingleCommandWarmup(Channel channel, ClusterConfig config, ReplicaConfig replica) throws IOException {
        stub = SeatLogGrpc.newFutureStub(channel);
        SocketFactory socketFactory = SocketFactory.getDefault();
        String authorization = "";
        if (config.security().isPresent()) {
            SecurityConfig security = config.security().get();
            var context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(security.getAuthorityFile().toFile())
                    .build();
            socketFactory = context.context().getSocketFactory();
            authorization = "Authorization: " + ClientSecurity.BEARER_PREFIX
                    + security.readTokens().getFirst() + "\r\n";
        }
        headers = "POST /v1/commands HTTP/1.1\r\nHost: " + replica.host() + "\r\n" + authorization + "Content-Length: ";
        socket = socketFactory.createSocket(replica.host(), replica.httpPort());
        socket.setTcpNoDelay(true);
        Thread.ofPlatform().daemon().name("warmup-http").start(this::discardResponses);
    }

    void sendCommands() {
        try {
            for (int index = 0; index < COMMANDS_PER_CALL; index++) {
                var _ = stub.submit(createCommand());
                socket.getOutputStream().write(formatRequest(createCommand()));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private Command createCommand() {
        int firstSeat = random.nextInt(SEAT_COUNT);
        boolean isHold = random.nextBoolean();
        return Command.newBuilder()
                .setRequestId(RequestIds.createRequestId(System.currentTimeMillis(), random)
                        .toString())
                .setOperation(isHold ? Operation.HOLD : Operation.RELEASE)
                .addAllSeats(IntStream.rangeClosed(firstSeat, firstSeat + random.nextInt(3))
                        .boxed()
                        .toList())
                .setOwner(random.nextBoolean() ? 1 : 1 + (random.nextLong() >>> random.nextInt(2, Long.SIZE)))
                .setTtlMs(isHold ? 1_000 : 0)
                .build();
    }

    private byte[] formatRequest(Command command) {
        String body = "{\"requestId\":\"" + command.getRequestId() + "\", \"operation\": \"" + command.getOperation()
                + "\",\"seats\":" + command.getSeatsList() + ",\"owner\":" + command.getOwner() + ",\"ttlMs\":"
                + command.getTtlMs() + "}";
        return (headers + body.length() + "\r\n\r\n" + body).getBytes(US_ASCII);
    }

    private void discardResponses() {
        byte[] buffer = new byte[1 << 16];
        try {
            for (int length = 0; length >= 0; length = socket.getInputStream().read(buffer)) {
                hasHttpSuccess = hasHttpSuccess || new String(buffer, 0, length, US_ASCII).contains("HTTP/1.1 200");
            }
        } catch (IOException _) {
            // Closed.
        }
    }

    boolean hasHttpSuccess() {
        return hasHttpSuccess;
    }

    void close() {
        try {
            socket.close();
        } catch (IOException _) {
            // The connection has failed already.
        }
    }
}
