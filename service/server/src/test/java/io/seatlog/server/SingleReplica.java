package io.seatlog.server;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** A serving cluster of one replica in this JVM, with all routes and services. */
final class SingleReplica implements AutoCloseable {
    final SecurityConfig files;
    final ClusterConfig config;
    final ReplicaConfig self;
    final SeatServer server;

    private final boolean usesTls;

    SingleReplica(Path directory, boolean usesTls) throws IOException, InterruptedException {
        this.usesTls = usesTls;
        files = new SecurityConfig(directory.resolve("security"));
        ClusterConfig plaintext = SeatServerTest.createConfig("sydney");
        config = usesTls ? plaintext.withSecurity(files) : plaintext;
        self = config.getReplica("sydney");
        if (usesTls) {
            SecurityFiles.generateFiles(config);
        }
        SeatServer.initializeDataDirectory(config, "sydney", directory.resolve("data"));
        server = SeatServer.start(config, "sydney", directory.resolve("data"));
        String token = usesTls ? files.readTokens().getFirst() : "";
        while (sendRequest("GET", "/health/ready", token, "").statusCode() != 200
                || sendRequest("GET", "/v1/seats/0", token, "").statusCode() != 200
                || sendRequest("GET", "/v1/seat-map", token, "").statusCode() != 200) {
            Thread.sleep(20);
        }
    }

    /** Uses a new connection. */
    SSLContext createSslContext() throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(files.getAuthorityFile().toFile())
                        .build())
                .context();
    }

    HttpResponse<String> sendRequest(String method, String path, String token, String body)
            throws IOException, InterruptedException {
        var builder = HttpClient.newBuilder();
        if (usesTls) {
            builder.sslContext(createSslContext());
        }
        try (var client = builder.version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(
                    HttpRequest.newBuilder(
                                    URI.create((usesTls ? "https" : "http") + "://127.0.0.1:" + self.httpPort() + path))
                            .header("Authorization", "Bearer " + token)
                            .method(method, HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
