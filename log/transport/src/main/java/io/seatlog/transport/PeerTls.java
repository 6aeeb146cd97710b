package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.seatlog.transport.datagram.StreamKey;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLKeyException;

/** Mutual TLS 1.3. A certificate's URI name, not its host name, proves which replica holds it. It reloads changed files, and then closes the connections of peers that it no longer trusts. */
final class PeerTls implements AutoCloseable {
    private final UUID clusterId;
    private final int self;
    private final PeerCredentials credentials;
    private final ReloadingValue<PeerContexts> contexts;
    private final Map<Channel, SslHandler> openHandlers = new ConcurrentHashMap<>();

    PeerTls(UUID clusterId, int self, PeerCredentials credentials) {
        this.clusterId = clusterId;
        this.self = self;
        this.credentials = credentials;
        credentials.requireReadableFiles();
        try {
            contexts = new ReloadingValue<>(
                    "the certificates of the peer port", credentials.listFiles(), this::loadContexts);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot use " + credentials + ": " + e, e);
        }
        contexts.startPolling(this::loadReplacement, this::closeUntrustedConnections);
    }

    private PeerContexts loadContexts() throws IOException {
        try {
            X509Certificate own =
                    PeerCredentials.readCertificates(credentials.certificate()).getFirst();
            own.checkValidity();
            requireIdentity(own, self);
            return new PeerContexts(credentials);
        } catch (CertificateNotYetValidException | CertificateExpiredException e) {
            // Not an invalid argument: the same start succeeds once a wrong clock is corrected.
            throw new IllegalStateException(
                    "%s is not valid at this machine's time %s (%s); correct the clock, or replace the certificate"
                            .formatted(credentials.certificate(), Instant.now(), e.getMessage()),
                    e);
        } catch (CertificateException e) {
            throw new IOException(e);
        }
    }

    private PeerContexts loadReplacement() throws IOException {
        PeerContexts replacement = loadContexts();
        replacement.verifyHandshake();
        return replacement;
    }

    private void closeUntrustedConnections() {
        openHandlers.forEach((channel, handler) -> handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()
                    && !contexts.getValue()
                            .isTrusted(handler.engine().getSession().getPeerCertificates())) {
                var _ = channel.close();
            }
        }));
    }

    static String formatIdentity(UUID clusterId, int replica) {
        return "seatlog://" + clusterId + "/replica/" + replica;
    }

    SslHandler createClientHandler(Channel channel) {
        return createHandler(channel, contexts.getValue().clientContext);
    }

    SslHandler createServerHandler(Channel channel) {
        return createHandler(channel, contexts.getValue().serverContext);
    }

    /** Checks, after the TLS handshake, that the other end of {@code channel} is {@code replica}. */
    void requirePeer(Channel channel, int replica) throws IOException, CertificateException {
        var chain =
                channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates();
        requireIdentity((X509Certificate) chain[0], replica);
    }

    /**
     * Derives the secret of a datagram stream from the TLS session of {@code channel} (RFC 8446, section 7.5). A
     * plaintext connection, which exists only on loopback, has a secret of zeros.
     */
    static StreamKey exportStreamKey(Channel channel, long streamId) throws SSLKeyException {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        byte[] secret = handler == null
                ? new byte[StreamKey.SECRET_BYTES]
                : ((ExtendedSSLSession) handler.engine().getSession())
                        .exportKeyingMaterialData("EXPERIMENTAL seatlog datagram stream", null, StreamKey.SECRET_BYTES);
        return new StreamKey(streamId, new SecretKeySpec(secret, "Generic"));
    }

    private void requireIdentity(X509Certificate certificate, int replica)
            throws ProtocolException, CertificateException {
        List<String> identities = PeerCredentials.listIdentities(certificate);
        String expected = formatIdentity(clusterId, replica);
        if (!identities.contains(expected)) {
            throw new ProtocolException("the certificate's URI names are " + identities + ", expected " + expected);
        }
    }

    private SslHandler createHandler(Channel channel, SslContext context) {
        SslHandler handler = context.newHandler(channel.alloc());
        // Without this timeout, closing waits 3 s for a peer that no longer reads.
        handler.setCloseNotifyFlushTimeoutMillis(1);
        openHandlers.put(channel, handler);
        channel.closeFuture().addListener(_ -> openHandlers.remove(channel));
        return handler;
    }

    @Override
    public void close() {
        contexts.close();
    }
}
