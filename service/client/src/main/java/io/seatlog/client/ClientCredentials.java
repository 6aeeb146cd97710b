package io.seatlog.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.seatlog.api.ResponseMarker;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How a client verifies the replicas and authenticates itself. The token is only ever sent over TLS. */
public final class ClientCredentials {
    /** No TLS and no token, which only a cluster on loopback accepts. */
    public static final ClientCredentials PLAINTEXT = new ClientCredentials(null, "", null);

    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> CLUSTER_ID =
            Metadata.Key.of("seatlog-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

    private final @Nullable SslContext tlsContext;
    private final String token;
    private final @Nullable UUID clusterId;

    private ClientCredentials(@Nullable SslContext tlsContext, String token, @Nullable UUID clusterId) {
        this.clusterId = clusterId;
        this.tlsContext = tlsContext;
        this.token = token;
    }

    /**
     * @param authorityFile the cluster's {@code ca.pem}, the only certificates that the client trusts
     * @param token a named token, or a line of the cluster's {@code client-token} file; surrounding white space is ignored
     */
    public static ClientCredentials create(Path authorityFile, String token) throws IOException {
        // gRPC would log a header value with other characters.
        if (!token.strip().matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("token must be one line of printable ASCII characters without spaces");
        }
        try (InputStream certificates = Files.newInputStream(authorityFile)) {
            return new ClientCredentials(
                    GrpcSslContexts.forClient().trustManager(certificates).build(), token.strip(), null);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(authorityFile + " contains no valid PEM certificate", exception);
        }
    }

    /** Returns credentials that a replica with another {@code cluster_id} rejects, like a wrong token. */
    public ClientCredentials withClusterId(UUID expectedClusterId) {
        return new ClientCredentials(tlsContext, token, expectedClusterId);
    }

    /** Returns true if {@code status} means that the replica rejected the token or its scopes, or has no trusted certificate. */
    public static boolean isCredentialFailure(Status status) {
        for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
            // A replica that is paused or shuts down also causes an SSLException.
            if (cause instanceof CertificateException || cause instanceof NotSslRecordException) {
                return true;
            }
        }
        return status.getCode() == Status.Code.UNAUTHENTICATED || status.getCode() == Status.Code.PERMISSION_DENIED;
    }

    /** Describes a {@code status} for which {@link #isCredentialFailure} holds. */
    static String describeFailure(Endpoint endpoint, Status status) {
        return "authentication with " + endpoint.host() + ":" + endpoint.port() + " failed: "
                + (status.getCause() == null
                        ? status.getDescription()
                        : "the TLS handshake failed (" + status.getCause() + "); check ca.pem and the replica's host");
    }

    /**
     * Returns a builder of a channel with these credentials, for calls through the generated gRPC stubs. On that channel,
     * a proxy's error is UNAVAILABLE, whatever its own code.
     */
    public NettyChannelBuilder createChannelBuilder(String host, int port) {
        Metadata headers = new Metadata();
        if (clusterId != null) {
            headers.put(CLUSTER_ID, clusterId.toString());
        }
        ChannelCredentials channelCredentials = InsecureChannelCredentials.create();
        if (tlsContext != null) {
            headers.put(AUTHORIZATION, "Bearer " + token);
            channelCredentials = NettySslContextChannelCredentials.create(tlsContext);
        }
        return NettyChannelBuilder.forAddress(host, port, channelCredentials)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers), new ResponseMarker());
    }

    @Override
    public String toString() {
        return tlsContext == null ? "plaintext" : "TLS with a token";
    }
}
