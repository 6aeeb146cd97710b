package io.seatlog.transport;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;

/**
 * One replica's PEM files for mutual TLS. {@link CertificateAuthority} generates them.
 *
 * @param certificateAuthority the certificates that may sign a peer's certificate
 * @param certificate this replica's chain, whose first certificate has the subject alternative name {@code
 *     URI:seatlog://CLUSTER_ID/replica/INDEX}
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

    private static void requireReadableFile(String role, Path file) {
        try {
            // Unlike that of Files.newInputStream, its exception has both the path and the operating system's message.
            new FileInputStream(file.toFile()).close();
        } catch (IOException exception) {
            throw new IllegalArgumentException("cannot read the TLS " + role + " " + exception.getMessage(), exception);
        }
    }
}
