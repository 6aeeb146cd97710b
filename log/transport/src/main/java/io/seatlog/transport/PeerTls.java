package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.seatlog.transport.datagram.StreamKey;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLKeyException;
import org.bouncycastle.asn1.x509.GeneralName;

/** Mutual TLS 1.3. A certificate's URI name, not its host name, proves which replica holds it. */
final class PeerTls {
    private final UUID clusterId;
    private final SslContext clientContext;
    private final SslContext serverContext;

    PeerTls(UUID clusterId, int self, PeerCredentials credentials) {
        this.clusterId = clusterId;
        credentials.requireReadableFiles();
        File certificate = credentials.certificate().toFile();
        File key = credentials.privateKey().toFile();
        try (InputStream input = Files.newInputStream(credentials.certificate())) {
            var own = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            own.checkValidity();
            requireIdentity(own, self);
            clientContext = buildContext(SslContextBuilder.forClient().keyManager(certificate, key), credentials);
            serverContext = buildContext(
                    SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE), credentials);
        } catch (CertificateNotYetValidException | CertificateExpiredException e) {
            // Not an invalid argument: the same start succeeds once a wrong clock is corrected.
            throw new IllegalStateException(
                    "%s is not valid at this machine's time %s (%s); correct the clock, or replace the certificate"
                            .formatted(credentials.certificate(), Instant.now(), e.getMessage()),
                    e);
        } catch (IOException | CertificateException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot use " + credentials + ": " + e, e);
        }
    }

    static String formatIdentity(UUID clusterId, int replica) {
        return "seatlog://" + clusterId + "/replica/" + replica;
    }

    SslHandler createClientHandler(Channel channel) {
        return configureHandler(clientContext.newHandler(channel.alloc()));
    }

    SslHandler createServerHandler(Channel channel) {
        return configureHandler(serverContext.newHandler(channel.alloc()));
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
        List<String> identities =
                Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                        .filter(name -> name.get(0).equals(GeneralName.uniformResourceIdentifier))
                        .map(name -> name.get(1).toString())
                        .toList();
        String expected = formatIdentity(clusterId, replica);
        if (!identities.contains(expected)) {
            throw new ProtocolException("the certificate's URI names are " + identities + ", expected " + expected);
        }
    }

    private static SslContext buildContext(SslContextBuilder builder, PeerCredentials credentials) throws IOException {
        return builder.sslProvider(SslProvider.JDK)
                .protocols("TLSv1.3")
                .endpointIdentificationAlgorithm(null)
                .trustManager(credentials.certificateAuthority().toFile())
                .build();
    }

    /** Without this timeout, closing waits 3 s for a peer that no longer reads. */
    private static SslHandler configureHandler(SslHandler handler) {
        handler.setCloseNotifyFlushTimeoutMillis(1);
        return handler;
    }
}
