package io.seatlog.transport;

import static io.seatlog.transport.EmulationTest.createEmulation;
import static io.seatlog.transport.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.TunnelSegment.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of three replicas hears only its predecessor. */
@Tag("slow")
class TunnelTest {
    private final TestCluster cluster = new TestCluster();
    private final List<PeerCredentials> credentials = new ArrayList<>();

    @TempDir
    Path directory;

    TunnelTest() throws IOException {}

    @BeforeEach
    void issueCredentials() throws IOException {
        var authority = CertificateAuthority.create(cluster.clusterId, directory);
        for (int index = 0; index < cluster.addresses.size(); index++) {
            credentials.add(authority.issueCredentials(index, "replica-" + index, List.of()));
        }
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void reconnectsToRestartedReceiverOverDistantLossyLinks() throws Exception {
        List<Node> nodes = new ArrayList<>();
        for (int self = 0; self < 3; self++) {
            NetworkEmulation emulation = createRing(self, 250);
            emulation.setLossRatio(0.05);
            emulation.setJitterMillis(20);
            nodes.add(startNode(self, emulation));
        }
        nodes.get(0).waitUntilConnected(1, nodes.get(1), Lane.CONSENSUS);

        nodes.get(1).transport().close();
        Node restarted = startNode(1, createRing(1, 250));

        nodes.get(0).waitUntilConnected(1, restarted, Lane.CONSENSUS);
        restarted.waitUntilConnected(2, nodes.get(2), Lane.BULK);
    }

    @Test
    void connectsToWildcardAddress() throws Exception {
        Node sender = startNode(0, createRing(0, 0));
        startNode(2, createRing(2, 0));
        cluster.addresses.set(
                1, new InetSocketAddress("0.0.0.0", cluster.addresses.get(1).getPort()));
        Node receiver = startNode(1, createRing(1, 0));

        sender.waitUntilConnected(1, receiver, Lane.CONSENSUS);
    }

    @Test
    void needsNoForwarderOnceTheLinkIsRepaired() throws Exception {
        NetworkEmulation emulation = createRing(0, 0);
        Node sender = startNode(0, emulation);
        Node receiver = startNode(1, createRing(1, 0));
        Node forwarder = startNode(2, createRing(2, 0));
        sender.waitUntilConnected(1, receiver, Lane.CONSENSUS);

        emulation.setBlockedSenders(Set.of());
        forwarder.transport().close();

        receiver.waitUntilConnected(0, sender, Lane.CONSENSUS);
        sender.waitUntilConnected(1, receiver, Lane.CONSENSUS);
    }

    /** The link between the two trusted replicas shows that the tunnels have had time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rejectsCertificateOfAnotherAuthorityAtEitherEnd(int untrustedIndex) throws Exception {
        PeerCredentials untrusted = CertificateAuthority.create(cluster.clusterId, directory.resolve("other"))
                .issueCredentials(untrustedIndex, "untrusted", List.of());
        credentials.set(
                untrustedIndex,
                new PeerCredentials(
                        credentials.get(2).certificateAuthority(), untrusted.certificate(), untrusted.privateKey()));
        List<Node> nodes = new ArrayList<>();
        for (int self = 0; self < 3; self++) {
            nodes.add(startNode(self, createRing(self, 0)));
        }
        int trustedSender = untrustedIndex + 1;
        int trustedReceiver = (untrustedIndex + 2) % 3;
        nodes.get(trustedSender).waitUntilConnected(trustedReceiver, nodes.get(trustedReceiver), Lane.CONSENSUS);

        for (int attempt = 0; attempt < 20; attempt++) {
            nodes.get(0).transport().send(1, Lane.CONSENSUS, createMessage(20));
            assertThat(nodes.get(1).inbox().poll(100, TimeUnit.MILLISECONDS)).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0.2", "3, 0.4"})
    void deliversBytesInOrderDespiteLossCopiesAndReordering(long seed, double lossRatio) {
        var random = new Random(seed);
        List<TunnelSegment> requests = new ArrayList<>();
        List<TunnelSegment> replies = new ArrayList<>();
        var sender = new Tunnel(1, Kind.OPEN, requests::add);
        var receiver = new Tunnel(1, Kind.REPLY, replies::add);
        var received = new ByteArrayOutputStream();
        byte[] message = createMessage(5_000);
        sender.writeBytes(message);

        for (int tick = 0; tick < 50; tick++) {
            sender.runTick();
            Collections.shuffle(requests, random);
            requests.removeIf(_ -> random.nextDouble() < lossRatio);
            requests.forEach(segment -> received.writeBytes(receiver.receiveSegment(segment)));
            replies.removeIf(_ -> random.nextDouble() < lossRatio);
            replies.forEach(sender::receiveSegment);
            replies.clear();
        }

        assertThat(received.toByteArray()).isEqualTo(message);
    }

    @Test
    void ignoresTruncatedSegmentsAndThoseOfAnotherCluster() {
        ByteBuf packet = new TunnelSegment(1, 2, Kind.REPLY, 3, 4, new byte[0]).encode(cluster.clusterId, 0);

        assertThat(TunnelSegment.decode(packet.duplicate(), cluster.clusterId)).isNotNull();
        assertThat(TunnelSegment.decode(packet.duplicate(), UUID.randomUUID())).isNull();
        for (int length = 0; length < packet.readableBytes(); length++) {
            assertThat(TunnelSegment.decode(Unpooled.copiedBuffer(packet.slice(0, length)), cluster.clusterId))
                    .isNull();
        }
    }

    private static NetworkEmulation createRing(int self, int roundTripMillis) {
        NetworkEmulation emulation = createEmulation(roundTripMillis);
        emulation.setBlockedSenders(Set.of((self + 1) % 3));
        return emulation;
    }

    private Node startNode(int self, NetworkEmulation emulation) {
        return cluster.startNode(
                Transports.createEmulated(cluster.createOptions(self, credentials.get(self)), Carrier.AUTO, emulation));
    }
}
