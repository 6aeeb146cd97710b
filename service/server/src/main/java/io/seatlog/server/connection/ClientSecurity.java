package io.seatlog.server.connection;

import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.access.Caller;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** TLS and token authentication for the client APIs. */
public final class ClientSecurity {
    public static final String REJECTION_MESSAGE =
            "authorization is missing or wrong; expected \"Bearer TOKEN\" with a token from the client-token file";
    public static final List<String> HTTP_CHALLENGES = List.of("Basic realm=\"seatlog\"", "Bearer realm=\"seatlog\"");

    public static final String BEARER_PREFIX = "Bearer ";
    private static final String BASIC_PREFIX = "Basic ";
    public static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final SslContext grpcContext;
    private final SslContext httpContext;
    private final List<byte[]> tokens;

    /** Reads the replica's certificate and private key, and the accepted tokens. */
    public ClientSecurity(SecurityConfig config, String replicaName) throws IOException {
        SecurityFiles.getPeerCredentials(config, replicaName).requireReadableFiles();
        grpcContext = GrpcSslContexts.configure(createContextBuilder(config, replicaName))
                .build();
        httpContext = createContextBuilder(config, replicaName).build();
        tokens = config.readTokens().stream()
                .map(token -> token.getBytes(StandardCharsets.UTF_8))
                .toList();
    }

    private static SslContextBuilder createContextBuilder(SecurityConfig config, String replicaName) {
        return SslContextBuilder.forServer(
                        config.getCertificateFile(replicaName).toFile(),
                        config.getPrivateKeyFile(replicaName).toFile())
                .protocols("TLSv1.3");
    }

    public SslContext getGrpcContext() {
        return grpcContext;
    }

    /** Call it before adding the HTTP handlers. */
    public void installTlsHandler(Channel httpChannel) {
        httpChannel.pipeline().addLast(httpContext.newHandler(httpChannel.alloc()));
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

    /** Returns {@link Caller#ANONYMOUS} unless {@code authorization} has an accepted token. */
    public Caller authenticateBearer(@Nullable String authorization) {
        return findCaller(removeScheme(authorization, BEARER_PREFIX));
    }

    private Caller authenticateBasic(@Nullable String authorization) {
        try {
            var userAndPassword = new String(
                    Base64.getDecoder().decode(removeScheme(authorization, BASIC_PREFIX)), StandardCharsets.UTF_8);
            return findCaller(userAndPassword.substring(userAndPassword.indexOf(':') + 1));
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

    /** The running time depends only on the length of {@code candidate} and the number of tokens. */
    private Caller findCaller(String candidate) {
        byte[] bytes = candidate.getBytes(StandardCharsets.UTF_8);
        boolean isAccepted = false;
        for (byte[] token : tokens) {
            isAccepted |= MessageDigest.isEqual(bytes, token);
        }
        return isAccepted ? Caller.UNRESTRICTED : Caller.ANONYMOUS;
    }
}
