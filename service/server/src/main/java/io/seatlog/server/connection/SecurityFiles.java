package io.seatlog.server.connection;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.storage.DurableFiles;
import io.seatlog.transport.CertificateAuthority;
import io.seatlog.transport.PeerCredentials;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates and locates the files of a cluster's security directory. */
public final class SecurityFiles {
    private SecurityFiles() {}

    /** Writes a new certificate authority, each replica's certificate and key, and a client token. Overwrites nothing. */
    public static void generateFiles(ClusterConfig config) throws IOException {
        SecurityConfig security = config.security().orElseThrow();
        config.replicas().forEach(ReplicaConfig::requireConnectableHost);
        if (Files.exists(security.directory())) {
            throw new FileAlreadyExistsException(security.directory().toString());
        }
        DurableFiles.createDirectories(
                security.directory(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        var authority = CertificateAuthority.create(config.clusterId(), security.directory());
        for (ReplicaConfig replica : config.replicas()) {
            authority.issueCredentials(config.getMemberId(replica.name()), replica.name(), List.of(replica.host()));
        }
        security.generateToken();
    }

    /** Writes the certificate and key of a member that {@code config} adds, with the existing authority. Returns both files. */
    public static List<Path> issueCertificate(ClusterConfig config, String name) throws IOException {
        ReplicaConfig replica = config.getReplica(name);
        return listFiles(loadAuthority(config, replica)
                .issueCredentials(config.getMemberId(name), name, List.of(replica.host())));
    }

    /** Throws what {@link #issueCertificate} would, but writes nothing. */
    public static void checkCertificateCanBeIssued(ClusterConfig config, String name) throws IOException {
        loadAuthority(config, config.getReplica(name));
    }

    /** Like {@link #issueCertificate}, for a read replica. It cannot act as a member with that certificate. */
    public static List<Path> issueReaderCertificate(ClusterConfig config, ReplicaConfig reader) throws IOException {
        return listFiles(loadAuthority(config, reader).issueServerCredentials(reader.name(), List.of(reader.host())));
    }

    /** Fails unless a certificate can be issued for {@code subject}. */
    private static CertificateAuthority loadAuthority(ClusterConfig config, ReplicaConfig subject) throws IOException {
        subject.requireConnectableHost();
        SecurityConfig security = config.security().orElseThrow();
        for (Path file :
                List.of(security.getCertificateFile(subject.name()), security.getPrivateKeyFile(subject.name()))) {
            checkArgument(Files.notExists(file), "%s exists; delete it if no member or reader has or awaits it", file);
        }
        return CertificateAuthority.load(config.clusterId(), security.directory());
    }

    private static List<Path> listFiles(PeerCredentials credentials) {
        return List.of(credentials.certificate(), credentials.privateKey());
    }

    /** Returns null for plaintext. The first replica of an emulated cluster to start generates the files for all. */
    public static @Nullable PeerCredentials preparePeerCredentials(ClusterConfig config, String replicaName)
            throws IOException {
        if (config.security().isPresent()) {
            return getPeerCredentials(config.security().get(), replicaName);
        }
        Path parent =
                config.emulation().flatMap(EmulationConfig::peerTlsDirectory).orElse(null);
        if (parent == null) {
            return null;
        }
        // Certificates name the cluster ID, so those of an earlier cluster in the same directory are unusable.
        Path directory = parent.resolve(config.clusterId().toString());
        if (!Files.exists(directory)) {
            DurableFiles.createDirectories(parent);
            generatePeerFiles(config, Files.createTempDirectory(parent, "new"), directory);
        }
        int memberId = config.getMemberId(replicaName);
        PeerCredentials credentials = getPeerCredentials(new SecurityConfig(directory), getPeerFileName(memberId));
        return Files.exists(credentials.certificate())
                ? credentials
                : CertificateAuthority.load(config.clusterId(), directory)
                        .issueCredentials(memberId, getPeerFileName(memberId), List.of());
    }

    /** Of the replicas that start together, one renames its {@code stagingDirectory}, and the others discard theirs. */
    private static void generatePeerFiles(ClusterConfig config, Path stagingDirectory, Path directory)
            throws IOException {
        var authority = CertificateAuthority.create(config.clusterId(), stagingDirectory);
        for (int memberId : config.getReplicasById().keySet()) {
            authority.issueCredentials(memberId, getPeerFileName(memberId), List.of());
        }
        try {
            DurableFiles.renamePath(stagingDirectory, directory);
        } catch (IOException exception) {
            MoreFiles.deleteRecursively(stagingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            if (!Files.exists(directory)) {
                throw exception;
            }
        }
    }

    /** A region of a WAN file may be named "ca", like the files of the authority. */
    private static String getPeerFileName(int memberId) {
        return "replica-" + memberId;
    }

    static PeerCredentials getPeerCredentials(SecurityConfig security, String replicaName) {
        return new PeerCredentials(
                security.getAuthorityFile(),
                security.getCertificateFile(replicaName),
                security.getPrivateKeyFile(replicaName));
    }
}
