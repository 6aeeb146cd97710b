package io.seatlog.transport;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** One version of a replica's {@link PeerCredentials}, as loaded for mutual TLS. */
public final class PeerContexts {
    final SslContext clientContext;
    final SslContext serverContext;

    private final X509TrustManager trustManager;

    public PeerContexts(PeerCredentials credentials) throws IOException {
        File certificate = credentials.certificate().toFile();
        File key = credentials.privateKey().toFile();
        trustManager = createTrustManager(credentials);
        clientContext = buildContext(SslContextBuilder.forClient().keyManager(certificate, key));
        serverContext =
                buildContext(SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE));
    }

    private static X509TrustManager createTrustManager(PeerCredentials credentials) throws IOException {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (X509Certificate authority : PeerCredentials.readCertificates(credentials.certificateAuthority())) {
                authorities.setCertificateEntry(Integer.toString(authorities.size()), authority);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(authorities);
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException exception) {
            throw new IOException("cannot use " + credentials.certificateAuthority(), exception);
        }
    }

    private SslContext buildContext(SslContextBuilder builder) throws IOException {
        return builder.sslProvider(SslProvider.JDK)
                .protocols("TLSv1.3")
                .endpointIdentificationAlgorithm(null)
                .trustManager(trustManager)
                .build();
    }

    boolean isTrusted(Certificate[] chain) {
        try {
            trustManager.checkClientTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    /** Fails unless the key belongs to the certificate, and that is valid now and signed by a trusted authority. */
    public void verifyHandshake() throws IOException {
        SslHandler serverHandler = serverContext.newHandler(UnpooledByteBufAllocator.DEFAULT);
        var server = new EmbeddedChannel(serverHandler);
        var client = new EmbeddedChannel(clientContext.newHandler(UnpooledByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()
                    || !server.outboundMessages().isEmpty()) {
                transferBytes(client, server);
                transferBytes(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new IOException("a TLS handshake with these files did not complete");
            }
        } catch (DecoderException exception) {
            throw new IOException(
                    "a TLS handshake with these files fails (" + exception.getMessage()
                            + "); expected a current certificate that ca.pem signs, and its own key",
                    exception);
        } finally {
            for (EmbeddedChannel channel : new EmbeddedChannel[] {client, server}) {
                var _ = channel.close();
                channel.releaseOutbound();
            }
        }
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }
}
