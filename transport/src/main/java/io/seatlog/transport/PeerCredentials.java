package io.seatlog.transport;

import java.nio.file.Path;

/**
 * One replica's PEM files for mutual TLS. {@link CertificateAuthority} generates them.
 *
 * @param certificateAuthority the certificates that may sign a peer's certificate
 * @param certificate this replica's chain, whose first certificate has the subject alternative name {@code
 *     URI:seatlog://CLUSTER_ID/replica/INDEX}
 * @param privateKey the unencrypted key of {@code certificate}
 */
public record PeerCredentials(Path certificateAuthority, Path certificate, Path privateKey) {}
