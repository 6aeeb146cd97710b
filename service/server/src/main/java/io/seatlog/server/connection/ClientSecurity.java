package io.seatlog.server.connection;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.seatlog.config.SecurityConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * TLS and token authentication for the client APIs. It checks each call before routing, so that a new gRPC service or
 * HTTP route is protected without doing anything. Only the health service and the readiness route are exempt.
 */
public final class ClientSecurity {
    public static final String READY_PATH = "/health/ready";

    public static final String REJECTION_MESSAGE =
            "authorization is missing or wrong; expected \"Bearer TOKEN\" with a token from the client-token file";
    public static final List<String> HTTP_CHALLENGES = List.of("Basic realm=\"seatlog\"", "Bearer realm=\"seatlog\"");

    public static final String BEARER_PREFIX = "Bearer ";
    private static final String BASIC_PREFIX = "Basic ";
    public static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    /** Per authenticated connection. {@link MemoryBudget#UNAUTHENTICATED} bounds the calls of the others. */
    private static final int MAX_CALLS_WITHOUT_TOKEN = 256;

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

    public void protectGrpcServer(NettyServerBuilder builder) {
        builder.sslContext(grpcContext).intercept(new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                if (hasBearerToken(headers.get(AUTHORIZATION))) {
                    return next.startCall(call, headers);
                }
                if (HealthGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
                    return startCallWithoutToken(call, headers, next);
                }
                call.close(Status.UNAUTHENTICATED.withDescription(REJECTION_MESSAGE), new Metadata());
                return new ServerCall.Listener<>() {};
            }
        });
    }

    /** An authenticated connection may be a shared proxy's, so the excess fails without closing it. */
    private static <Q, R> ServerCall.Listener<Q> startCallWithoutToken(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        ResponseStream stream = ResponseStream.CURRENT_CALL.get();
        if (stream == null) {
            return next.startCall(call, headers);
        }
        AtomicInteger callCount = stream.connection().callsWithoutTokenCount;
        if (stream.connection().isAuthenticated() && callCount.get() >= MAX_CALLS_WITHOUT_TOKEN) {
            call.close(
                    Status.RESOURCE_EXHAUSTED.withDescription(
                            "this connection already has " + MAX_CALLS_WITHOUT_TOKEN + " open calls without a token"),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        callCount.incrementAndGet();
        // gRPC cancels the context of every call that ends.
        Context.current().addListener(_ -> callCount.decrementAndGet(), Runnable::run);
        return next.startCall(call, headers);
    }

    /** Call it before adding the HTTP handlers. */
    public void installTlsHandler(Channel httpChannel) {
        httpChannel.pipeline().addLast(httpContext.newHandler(httpChannel.alloc()));
    }

    /**
     * A browser can send the token as the password of Basic authentication. It then also attaches it to requests that
     * other sites trigger, so Basic authentication permits no method that changes state.
     */
    public boolean isAuthorized(HttpRequest request) {
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        boolean isRead =
                request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        return hasBearerToken(authorization)
                || (isRead && (isReadinessRequest(request) || hasBasicToken(authorization)));
    }

    public static boolean isReadinessRequest(HttpRequest request) {
        return new QueryStringDecoder(request.uri()).rawPath().equals(READY_PATH);
    }

    public boolean hasBearerToken(@Nullable String authorization) {
        return isAcceptedToken(removeScheme(authorization, BEARER_PREFIX));
    }

    private boolean hasBasicToken(@Nullable String authorization) {
        try {
            var userAndPassword = new String(
                    Base64.getDecoder().decode(removeScheme(authorization, BASIC_PREFIX)), StandardCharsets.UTF_8);
            return isAcceptedToken(userAndPassword.substring(userAndPassword.indexOf(':') + 1));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Returns the empty string, which is no valid token, if the header has another scheme. */
    private static String removeScheme(@Nullable String authorization, String prefix) {
        return authorization != null && authorization.regionMatches(true, 0, prefix, 0, prefix.length())
                ? authorization.substring(prefix.length()).strip()
                : "";
    }

    /** The running time depends only on the length of {@code candidate} and the number of tokens. */
    private boolean isAcceptedToken(String candidate) {
        byte[] bytes = candidate.getBytes(StandardCharsets.UTF_8);
        boolean isAccepted = false;
        for (byte[] token : tokens) {
            isAccepted |= MessageDigest.isEqual(bytes, token);
        }
        return isAccepted;
    }
}
