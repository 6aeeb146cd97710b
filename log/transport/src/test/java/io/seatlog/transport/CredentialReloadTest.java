package io.seatlog.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.seatlog.transport.Transport.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class CredentialReloadTest {
    @TempDir
    Path directory;

    /** Returns the credentials of two replicas, each with its own copy of the new authority. */
    private List<PeerCredentials> issueCredentials(UUID clusterId, String name) throws IOException {
        var authority = CertificateAuthority.create(clusterId, directory.resolve(name));
        PeerCredentials second = authority.issueCredentials(1, "b", List.of());
        Path authorityCopy = Files.copy(second.certificateAuthority(), directory.resolve(name + "-ca.pem"));
        return List.of(
                authority.issueCredentials(0, "a", List.of()),
                new PeerCredentials(authorityCopy, second.certificate(), second.privateKey()));
    }

    private static void copyFiles(PeerCredentials source, PeerCredentials target) throws IOException {
        for (int index = 0; index < source.listFiles().size(); index++) {
            Files.copy(source.listFiles().get(index), target.listFiles().get(index), REPLACE_EXISTING);
        }
    }

    @Test
    void peerOfARemovedAuthorityIsDisconnectedUntilItHasANewCertificate() throws Exception {
        try (var cluster = new TestCluster()) {
            List<PeerCredentials> current = issueCredentials(cluster.clusterId, "current");
            List<PeerCredentials> renewed = issueCredentials(cluster.clusterId, "renewed");
            TestCluster.Node first = cluster.startNode(Transports.create(cluster.createOptions(0, current.get(0))));
            TestCluster.Node second = cluster.startNode(Transports.create(cluster.createOptions(1, current.get(1))));
            second.waitUntilConnected(0, first, Lane.CONSENSUS);

            copyFiles(renewed.get(0), current.get(0));
            do {
                Thread.sleep(50);
                second.transport().send(0, Lane.CONSENSUS, new byte[1]);
            } while (first.inbox().poll(1500, TimeUnit.MILLISECONDS) != null);

            copyFiles(renewed.get(1), current.get(1));
            second.waitUntilConnected(0, first, Lane.CONSENSUS);
            first.waitUntilConnected(1, second, Lane.CONSENSUS);
        }
    }

    @Test
    void handshakeRejectsAnotherKeyAndAnotherAuthority() throws IOException {
        PeerCredentials own = issueCredentials(new UUID(1, 2), "own").getFirst();
        PeerCredentials other = issueCredentials(new UUID(1, 2), "other").getFirst();
        new PeerContexts(own).verifyHandshake();
        assertThat(own.readExpiry())
                .isBetween(
                        Instant.now().plus(Duration.ofDays(3649)), Instant.now().plus(Duration.ofDays(3650)));

        for (PeerCredentials mixed : List.of(
                new PeerCredentials(own.certificateAuthority(), own.certificate(), other.privateKey()),
                new PeerCredentials(other.certificateAuthority(), own.certificate(), own.privateKey()))) {
            assertThatIOException()
                    .isThrownBy(new PeerContexts(mixed)::verifyHandshake)
                    .withMessageContaining("a TLS handshake with these files fails");
        }
    }

    @Test
    void ignoresAFileThatIsBeingWrittenAndRetriesAFailedLoad() throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "old");
        ReloadingValue.Loader<String> loader = () -> Files.readString(file);
        try (var value = new ReloadingValue<>("the text", List.of(file), loader)) {
            for (String content : List.of("", "new")) {
                Files.writeString(file, content);
                assertThat(value.pollFiles(loader)).isFalse();
            }
            assertThat(value.pollFiles(() -> Files.readString(directory.resolve("missing"))))
                    .isFalse();
            assertThat(value.hasFailed()).isTrue();
            assertThat(value.getValue()).isEqualTo("old");

            assertThat(value.pollFiles(loader)).isTrue();
            assertThat(value.hasFailed()).isFalse();
            assertThat(value.getValue()).isEqualTo("new");
        }
    }
}
