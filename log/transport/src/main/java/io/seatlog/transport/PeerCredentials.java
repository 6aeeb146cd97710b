package io.seatlog.transport;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * One replica's PEM files for mutual TLS. {@link CertificateAuthority} generates them.
 *
 * @param certificateAuthority the certificates that may sign a peer's certificate
 * @param certificate this replica's chain, whose first certificate has the subject alternative name {@code
 *     URI:seatlog://CLUSTER_ID/replica/MEMBER_ID}
 * @param privateKey the unencrypted key of {@code certificate}
 */
public record PeerCredentials(Path certificateAuthority, Path certificate, Path privateKey) {
    /**
     * Call it before Netty loads the files, since Netty reports a file that it cannot open as one with invalid content.
     *
     * @throws IllegalArgumentException with the role, the path and the cause, if a file cannot be opened
     */
    public void requireReadableFiles() {
        requireReadableFile("private key", privateKey);
        requireReadableFile("certificate", certificate);
        requireReadableFile("certificate authority", certificateAuthority);
    }

    public List<Path> listFiles() {
        return List.of(certificateAuthority, certificate, privateKey);
    }

    /** Returns the URI names of the certificate. */
    public List<String> readIdentities() throws IOException {
        try {
            return listIdentities(readCertificates(certificate).getFirst());
        } catch (CertificateException exception) {
            throw new IOException(certificate + " is not valid: " + exception.getMessage(), exception);
        }
    }

    static List<String> listIdentities(X509Certificate certificate) throws CertificateException {
        return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                .filter(name -> name.get(0).equals(GeneralName.uniformResourceIdentifier))
                .map(name -> name.get(1).toString())
                .toList();
    }

    /** Returns the first expiry in the certificate's chain, its authority included. */
    public Instant readExpiry() throws IOException {
        List<X509Certificate> chain = new ArrayList<>(readCertificates(certificate));
        X509Certificate last = chain.getLast();
        readCertificates(certificateAuthority).stream()
                .filter(authority -> isSignedBy(last, authority))
                .max(Comparator.comparing(X509Certificate::getNotAfter))
                .ifPresent(chain::add);
        return Collections.min(chain, Comparator.comparing(X509Certificate::getNotAfter))
                .getNotAfter()
                .toInstant();
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Returns at least one. */
    static List<X509Certificate> readCertificates(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return certificates;
        } catch (CertificateException exception) {
            throw new IOException(file + " contains no valid certificate: " + exception.getMessage(), exception);
        }
    }

    private static void requireReadableFile(String role, Path file) {
        try {
            // Unlike that of Files.newInputStream, its exception has both the path and the operating system's message.
            new FileInputStream(file.toFile()).close();
        } catch (IOException exception) {
            throw new IllegalArgumentException("cannot read the TLS " + role + " " + exception.getMessage(), exception);
        }
    }
}
