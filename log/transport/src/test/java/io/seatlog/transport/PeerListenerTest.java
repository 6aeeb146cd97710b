package io.seatlog.transport;

import static io.seatlog.transport.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.Transport.Lane;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class PeerListenerTest {
    private final TestCluster cluster = new TestCluster();
    private final List<Socket> sockets = new ArrayList<>();

    PeerListenerTest() throws IOException {}

    @AfterEach
    void closeSockets() throws IOException {
        cluster.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void receivesDatagramsAtEveryAddressOfWildcard(@TempDir Path directory) throws Exception {
        CertificateAuthority authority = CertificateAuthority.create(cluster.clusterId, directory);
        Node receiver = startNode(authority, 0, "0.0.0.0");
        byte[] message = createMessage(1 << 20);
        for (int index = 1; index <= 2; index++) {
            Node sender = startNode(authority, index, "127.0.0." + index);
            sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
            // A sender transmits at most 22 MB without an acknowledgment.
            for (int count = 0; count < 24; count++) {
                sender.transport().send(0, Lane.CONSENSUS, message);
                assertThat(receiver.takeMessage().message()).isEqualTo(message);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"AUTO, UDP", "TCP, UDP"})
    void replicasWithDifferentCarriersConnectOnLoopback(Carrier firstCarrier, Carrier secondCarrier) throws Exception {
        Node first = cluster.startNode(Transports.create(cluster.createOptions(0, null), firstCarrier));
        Node second = cluster.startNode(Transports.create(cluster.createOptions(1, null), secondCarrier));
        byte[] message = createMessage(10_000);
        for (Lane lane : Lane.values()) {
            first.waitUntilConnected(1, second, lane);
            second.waitUntilConnected(0, first, lane);
            second.transport().send(0, lane, message);
            assertThat(first.takeMessage().message()).isEqualTo(message);
        }
    }

    /** The peers' configured address is 127.0.0.1. Behind NAT, a peer connects from another one. */
    @ParameterizedTest(name = "peer at {0}, others at {1} send {2} bytes")
    @CsvSource({"127.0.0.1, 127.0.0.1, 0", "127.0.0.1, 127.0.1.N, 1", "127.0.0.2, 127.0.0.3, 1"})
    void limitsUnfinishedHandshakesWithoutClosingThatOfPeer(String peerHost, String otherHost, int byteCount)
            throws Exception {
        cluster.startNode(0);
        byte[] hello =
                ByteBufUtil.getBytes(Hello.encode(cluster.createOptions(1, null), 0, Lane.CONSENSUS, Hello.NO_STREAM));
        Socket peer = connectSocket(peerHost);
        peer.getOutputStream().write(hello, 0, 1);

        List<Socket> unfinished = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            unfinished.add(connectSocket(otherHost.replace("N", String.valueOf(1 + index % 250))));
            unfinished.getLast().getOutputStream().write(hello, 0, byteCount);
        }
        // Ends before the handshake timeout, which would close all of them.
        Instant deadline = Instant.now().plusSeconds(5);
        do {
            unfinished.removeIf(PeerListenerTest::isClosedByListener);
        } while (unfinished.size() > 64 && Instant.now().isBefore(deadline));

        peer.getOutputStream().write(hello, 1, hello.length - 1);
        assertThat(peer.getInputStream().read()).as("the first keepalive").isNotNegative();
        assertThat(unfinished.size()).isLessThanOrEqualTo(64);
    }

    private Node startNode(CertificateAuthority authority, int self, String receiverHost) throws IOException {
        cluster.addresses.set(
                0,
                new InetSocketAddress(receiverHost, cluster.addresses.getFirst().getPort()));
        PeerCredentials credentials = authority.issueCredentials(self, "replica-" + self, List.of());
        return cluster.startNode(Transports.create(cluster.createOptions(self, credentials), Carrier.UDP));
    }

    private Socket connectSocket(String sourceHost) throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.bind(new InetSocketAddress(sourceHost, 0));
        socket.connect(cluster.addresses.getFirst());
        return socket;
    }

    private static boolean isClosedByListener(Socket socket) {
        try {
            socket.setSoTimeout(1);
            return socket.getInputStream().read() < 0;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }
}
