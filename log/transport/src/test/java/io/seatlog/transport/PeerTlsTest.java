package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerTlsTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    @TempDir
    Path directory;

    @Test
    void certificatesAreValidForResetClock() throws Exception {
        PeerCredentials credentials =
                CertificateAuthority.create(CLUSTER_ID, directory).issueCredentials(0, "a", List.of());
        for (Path file : List.of(credentials.certificateAuthority(), credentials.certificate())) {
            try (InputStream input = Files.newInputStream(file)) {
                var certificate = (X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(input);
                assertThat(certificate.getNotBefore()).isEqualTo(Instant.EPOCH);
            }
        }
    }

    /** An IllegalArgumentException would give the exit code after which systemd does not restart. */
    @ParameterizedTest(name = "valid for one day, from {0} days ahead")
    @ValueSource(ints = {2, -2})
    void clockOutsideValidityPeriodIsNoInvalidArgument(int leadDays) throws Exception {
        PeerCredentials credentials =
                CertificateAuthority.create(CLUSTER_ID, directory).issueCredentials(0, "a", List.of());
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        var name = new X500Name("CN=a");
        Instant validFrom = Instant.now().plus(Duration.ofDays(leadDays));
        var builder = new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(validFrom),
                Date.from(validFrom.plus(Duration.ofDays(1))),
                name,
                keys.getPublic());
        Files.write(
                credentials.certificate(),
                builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                        .getEncoded());

        assertThatIllegalStateException()
                .isThrownBy(() -> new PeerTls(CLUSTER_ID, 0, credentials))
                .withMessageContaining("correct the clock");
    }
}
