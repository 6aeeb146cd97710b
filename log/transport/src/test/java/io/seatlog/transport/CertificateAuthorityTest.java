package io.seatlog.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rotation gives one cluster two authorities of the same name. */
class CertificateAuthorityTest {
    private static final UUID CLUSTER_ID = new UUID(1, 1);

    @TempDir
    Path oldDirectory;

    @TempDir
    Path newDirectory;

    @BeforeEach
    void createAuthorities() throws Exception {
        CertificateAuthority.create(CLUSTER_ID, oldDirectory);
        CertificateAuthority.create(CLUSTER_ID, newDirectory);
        Files.copy(newDirectory.resolve("ca-key.pem"), oldDirectory.resolve("ca-key.pem"), REPLACE_EXISTING);
    }

    @Test
    void rejectsAKeyOfAnotherAuthority() {
        assertThatThrownBy(() -> CertificateAuthority.load(CLUSTER_ID, oldDirectory))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("ca-key.pem is not the key of any certificate in");
    }

    @Test
    void issuesUnderTheCertificateOfItsKey() throws Exception {
        Files.write(oldDirectory.resolve("ca.pem"), Files.readAllBytes(newDirectory.resolve("ca.pem")), APPEND);

        X509CertificateHolder issued = readCertificate(CertificateAuthority.load(CLUSTER_ID, oldDirectory)
                .issueCredentials(3, "osaka", List.of())
                .certificate());

        X509CertificateHolder authority = readCertificate(newDirectory.resolve("ca.pem"));
        assertThat(issued.isSignatureValid(new JcaContentVerifierProviderBuilder().build(authority)))
                .isTrue();
        assertThat(AuthorityKeyIdentifier.fromExtensions(issued.getExtensions()).getKeyIdentifierOctets())
                .isEqualTo(SubjectKeyIdentifier.fromExtensions(authority.getExtensions())
                        .getKeyIdentifier());
    }

    private static X509CertificateHolder readCertificate(Path file) throws Exception {
        try (var parser = new PEMParser(Files.newBufferedReader(file))) {
            return (X509CertificateHolder) parser.readObject();
        }
    }
}
