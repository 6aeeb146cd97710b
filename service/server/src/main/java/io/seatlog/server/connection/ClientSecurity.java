package io.seatlog.server.connection;

import io.grpc.Context;
import io.grpc.Metadata;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslContext;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.TokenFile;
import io.seatlog.server.access.TokenTable;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.transport.PeerCredentials;
import io.seatlog.transport.ReloadingValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** TLS and token authentication for the client APIs. It reloads changed files. Thread-safe. */
public final class ClientSecurity implements AutoCloseable {
    public static final String REJECTION_MESSAGE =
            "authorization is missing or wrong; expected \"Bearer TOKEN\" with a named token or one from the client-token file";
    public static final List<String> HTTP_CHALLENGES = List.of("Basic realm=\"seatlog\"", "Bearer realm=\"seatlog\"");

    public static final String BEARER_PREFIX = "Bearer ";
    private static final String BASIC_PREFIX = "Basic ";
    public static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final ReloadingValue<ServerCertificate> certificate;
    private final ReloadingValue<TokenTable> tokens;
    private final Set<Runnable> tokenListeners = ConcurrentHashMap.newKeySet();

    /** Reads the replica's certificate and private key, and the accepted tokens. */
    public ClientSecurity(SecurityConfig config, String replicaName) throws IOException {
        PeerCredentials files = SecurityFiles.getPeerCredentials(config, replicaName);
        files.requireReadableFiles();
        certificate = new ReloadingValue<>(
                "the certificates of the client ports", files.listFiles(), () -> ServerCertificate.loadFiles(files));
        tokens = new ReloadingValue<>(
                "the tokens",
                List.of(config.getTokenFile(), new TokenFile(config).getPath()),
                () -> new TokenTable(config));
        certificate.startPolling(() -> certificate.getValue().loadReplacement(files), () -> {});
        tokens.startPolling(() -> new TokenTable(config), () -> tokenListeners.forEach(Runnable::run));
    }

    public void registerMetrics(MetricsExporter metrics) {
        metrics.addMetric(
                "certificate_expiry_timestamp_seconds",
                "When the certificate in use, or its authority, expires",
                () -> certificate.getValue().expiry().getEpochSecond());
        metrics.addMetric(
                "credential_reload_failed",
                "1 while changed certificates or tokens cannot be loaded, and the previous ones are in use",
                () -> certificate.hasFailed() || tokens.hasFailed() ? 1 : 0);
        metrics.addMetric(
                "token_checksum",
                "Equal on replicas that accept the same tokens",
                () -> tokens.getValue().computeChecksum());
    }

    public SslContext createGrpcContext() {
        return new ForwardingSslContext(() -> certificate.getValue().grpcContext());
    }

    /** Aborts the current gRPC call as soon as {@code authorization} no longer stands for {@code caller}. */
    public void abortOnRevocation(ResponseStream stream, @Nullable String authorization, Caller caller) {
        Runnable listener = () -> {
            if (!authenticateBearer(authorization).equals(caller)) {
                stream.abortStream();
            }
        };
        tokenListeners.add(listener);
        // gRPC cancels the context of every call that ends.
        Context.current().addListener(_ -> tokenListeners.remove(listener), Runnable::run);
        // The tokens may have changed since the call was authenticated.
        listener.run();
    }

    /** Call it before adding the HTTP handlers. */
    public void installTlsHandler(Channel httpChannel) {
        httpChannel.pipeline().addLast(certificate.getValue().httpContext().newHandler(httpChannel.alloc()));
    }

    /**
     * A browser can send the token as the password of Basic authentication. It then also attaches it to requests that
     * other sites trigger, so Basic authentication permits no method that changes state.
     */
    public Caller authenticateRequest(HttpRequest request) {
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        boolean isRead =
                request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        Caller caller = authenticateBearer(authorization);
        return caller.isAnonymous() && isRead ? authenticateBasic(authorization) : caller;
    }

    /** Returns the accepted tokens, which are another object after each change. */
    public TokenTable getTokens() {
        return tokens.getValue();
    }

    /** Returns {@link Caller#ANONYMOUS} unless {@code authorization} has an accepted token. */
    public Caller authenticateBearer(@Nullable String authorization) {
        return tokens.getValue().findCaller(removeScheme(authorization, BEARER_PREFIX));
    }

    private Caller authenticateBasic(@Nullable String authorization) {
        try {
            var userAndPassword = new String(
                    Base64.getDecoder().decode(removeScheme(authorization, BASIC_PREFIX)), StandardCharsets.UTF_8);
            return tokens.getValue().findCaller(userAndPassword.substring(userAndPassword.indexOf(':') + 1));
        } catch (IllegalArgumentException _) {
            return Caller.ANONYMOUS;
        }
    }

    /** Returns the empty string, which is no valid token, if the header has another scheme. */
    private static String removeScheme(@Nullable String authorization, String prefix) {
        return authorization != null && authorization.regionMatches(true, 0, prefix, 0, prefix.length())
                ? authorization.substring(prefix.length()).strip()
                : "";
    }

    @Override
    public void close() {
        certificate.close();
        tokens.close();
    }
}
