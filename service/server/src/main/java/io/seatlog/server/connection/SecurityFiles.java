package io.seatlog.server.connection;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.transport.CertificateAuthority;
import io.seatlog.transport.PeerCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Creates and locates the files of a cluster's security directory. */
public final class SecurityFiles {
    private SecurityFiles() {}

    /** Writes a new certificate authority, each replica's certificate and key, and a client token. Overwrites nothing. */
    public static void generateFiles(ClusterConfig config) throws IOException {
        SecurityConfig security = config.security().orElseThrow();
        Files.createDirectory(
                security.directory(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        var authority = CertificateAuthority.create(config.clusterId(), security.directory());
        for (ReplicaConfig replica : config.replicas()) {
            authority.issueCredentials(config.getReplicaIndex(replica.name()), replica.name(), List.of(replica.host()));
        }
        security.generateToken();
    }

    public static PeerCredentials getPeerCredentials(SecurityConfig security, String replicaName) {
        return new PeerCredentials(
                security.getAuthorityFile(),
                security.getCertificateFile(replicaName),
                security.getPrivateKeyFile(replicaName));
    }
}
