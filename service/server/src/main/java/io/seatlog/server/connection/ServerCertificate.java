package io.seatlog.server.connection;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.seatlog.transport.PeerContexts;
import io.seatlog.transport.PeerCredentials;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** A replica's certificate and key, as loaded for the client ports. */
record ServerCertificate(SslContext grpcContext, SslContext httpContext, Instant expiry, List<String> identities) {
    static ServerCertificate loadFiles(PeerCredentials files) throws IOException {
        return new ServerCertificate(
                GrpcSslContexts.configure(createContextBuilder(files)).build(),
                createContextBuilder(files).build(),
                files.readExpiry(),
                files.readIdentities());
    }

    /** Applies the checks of the peer port, so that both ports accept or reject the same files. */
    ServerCertificate loadReplacement(PeerCredentials files) throws IOException {
        ServerCertificate replacement = loadFiles(files);
        new PeerContexts(files).verifyHandshake();
        if (!replacement.identities.containsAll(identities)) {
            throw new IOException(
                    files.certificate() + " has the URI names " + replacement.identities + ", expected " + identities);
        }
        return replacement;
    }

    private static SslContextBuilder createContextBuilder(PeerCredentials files) {
        return SslContextBuilder.forServer(
                        files.certificate().toFile(), files.privateKey().toFile())
                .protocols("TLSv1.3");
    }
}
