package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.access.Access;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.server.http.Route;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class AbandonedHandshakeTest {
    private static final int HANDSHAKE_RECORD_TYPE = 22;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void busyEventLoopAnswersOnlyTheClientThatStillWaits(boolean usesGrpc, @TempDir Path directory) throws Exception {
        var files = new SecurityConfig(directory.resolve("security"));
        SecurityFiles.generateFiles(ClusterConfig.create(List.of(new ReplicaConfig("sydney", "127.0.0.1", 1, 2, 3)))
                .withSecurity(files));
        var loopBlocked = new CountDownLatch(1);
        var loopReleased = new CountDownLatch(1);
        Route route = Route.createPost("/block", Access.PUBLIC, _ -> {
            loopBlocked.countDown();
            Uninterruptibles.awaitUninterruptibly(loopReleased);
            return new CompletableFuture<>();
        });
        var options = new FrontEndOptions(
                "sydney",
                List.of("sydney", "tokyo"),
                () -> InProcessLog.SEAT_COUNT,
                ANY_PORT,
                ANY_PORT,
                List.of(),
                new ClientSecurity(files, "sydney"),
                null);
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.getAuthorityFile().toFile())
                .build();

        try (var frontEnd = FrontEnd.start(new InProcessLog(), options, List.of(route), 1);
                var blocker = new HttpTestClient(frontEnd.getHttpPort(), context.context());
                var abandoned = new Socket();
                var waiting = new Socket()) {
            int port = usesGrpc ? frontEnd.getGrpcPort() : frontEnd.getHttpPort();
            try {
                blocker.sendText("POST /block HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                        .formatted(files.readTokens().getFirst()));
                loopBlocked.await();
                sendClientHello(abandoned, port, context.context());
                abandoned.shutdownOutput();
                sendClientHello(waiting, port, context.context());
            } finally {
                loopReleased.countDown();
            }

            assertThat(abandoned.getInputStream().read()).isNotEqualTo(HANDSHAKE_RECORD_TYPE);
            assertThat(waiting.getInputStream().read()).isEqualTo(HANDSHAKE_RECORD_TYPE);
        }
    }

    private static void sendClientHello(Socket socket, int port, SSLContext context) throws IOException {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), hello);
        socket.connect(new InetSocketAddress(ANY_PORT.getAddress(), port));
        socket.getOutputStream().write(hello.array(), 0, hello.position());
    }
}
