package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The memory limits count a completed response without its request. */
@Timeout(60)
@Tag("slow")
class RequestRetentionTest {
    @Test
    void unsentResponseToAPostRetainsNoRequest(@TempDir Path directory) throws Exception {
        var files = new SecurityConfig(directory.resolve("security"));
        SecurityFiles.generateFiles(ClusterConfig.create(List.of(new ReplicaConfig("sydney", "127.0.0.1", 1, 2, 3)))
                .withSecurity(files));
        Response response = Response.createContent("text/plain", ByteString.EMPTY);
        var delayedResponse = new CompletableFuture<Response>();
        // Only its request refers to a path parameter.
        BlockingQueue<WeakReference<String>> parameters = new LinkedBlockingQueue<>();
        Route route = Route.createPost("/test/{mode}", Access.ANY_TOKEN, request -> {
            String mode = request.getPathParameter("mode");
            parameters.add(new WeakReference<>(mode));
            return mode.equals("delayed") ? delayedResponse : CompletableFuture.completedFuture(response);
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
        List<String> modes = List.of("delayed", "immediate", "immediate");

        try (var frontEnd = FrontEnd.start(new InProcessLog(), options, List.of(route));
                var client = new HttpTestClient(frontEnd.getHttpPort(), context.context())) {
            for (String mode : modes) {
                client.sendText("POST /test/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                        .formatted(mode, files.readTokens().getFirst()));
            }
            WeakReference<String> openRequest = parameters.take();
            WeakReference<String> completedRequest = parameters.take();
            // The event loop has finished the second request once it handles the third.
            parameters.take();
            System.gc();

            assertThat(openRequest.get()).isEqualTo("delayed");
            assertThat(completedRequest.get()).isNull();
            delayedResponse.complete(response);
            for (String mode : modes) {
                assertThat(client.readResponse().status()).as(mode).isEqualTo(200);
            }
        }
    }
}
