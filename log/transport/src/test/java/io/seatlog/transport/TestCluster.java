package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.Transport.Lane;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Three free loopback addresses, and the transports that a test starts on them. */
final class TestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final byte[] PROBE = {'p'};
    private static final AtomicInteger PROBE_COUNTER = new AtomicInteger();

    final UUID clusterId = UUID.randomUUID();
    final List<InetSocketAddress> addresses = new ArrayList<>();
    private final List<Transport> transports = new ArrayList<>();

    record Received(int peer, byte[] message, long receiveNanos) {}

    /** A started transport and what it has received. */
    record Node(Transport transport, BlockingQueue<Received> inbox) {
        /** Returns the next message that is not a probe of {@link #waitUntilConnected}. */
        Received takeMessage() throws InterruptedException {
            while (true) {
                Received received = inbox.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                assertThat(received).as("a message within %s", TIMEOUT).isNotNull();
                if (received.message.length != PROBE.length + 1 || received.message[0] != PROBE[0]) {
                    return received;
                }
            }
        }

        void waitUntilConnected(int peer, Node peerNode, Lane lane) throws InterruptedException {
            Instant deadline = Instant.now().plus(TIMEOUT);
            peerNode.inbox.clear();
            // A late probe of another call proves nothing about this lane.
            byte[] probe = Arrays.copyOf(PROBE, PROBE.length + 1);
            probe[PROBE.length] = (byte) PROBE_COUNTER.incrementAndGet();
            Received received;
            do {
                assertThat(Instant.now()).as("connected to replica %d", peer).isBefore(deadline);
                transport.send(peer, lane, probe);
                received = peerNode.inbox.poll(20, TimeUnit.MILLISECONDS);
            } while (received == null || !Arrays.equals(received.message, probe));
        }
    }

    TestCluster() throws IOException {
        while (addresses.size() < 3) {
            try (ServerSocket tcp = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                    DatagramSocket udp = new DatagramSocket(tcp.getLocalSocketAddress())) {
                if (!addresses.contains((InetSocketAddress) udp.getLocalSocketAddress())) {
                    addresses.add((InetSocketAddress) udp.getLocalSocketAddress());
                }
            } catch (SocketException e) {
                // The UDP port is in use, so the loop tries another.
            }
        }
    }

    static byte[] createMessage(int length) {
        byte[] message = new byte[length];
        new Random(length).nextBytes(message);
        return message;
    }

    TransportOptions createOptions(int self, PeerCredentials credentials) {
        return new TransportOptions(clusterId, 7, self, addresses, credentials);
    }

    Node startNode(int self) {
        return startNode(Transports.create(createOptions(self, null)));
    }

    /** The node's receiver treats a message of exactly 13 bytes as malformed. */
    Node startNode(Transport transport) {
        Node node = new Node(transport, new LinkedBlockingQueue<>());
        transports.add(transport);
        transport.start((peer, message) -> {
            if (message.length == 13) {
                throw new IllegalArgumentException("message has 13 bytes");
            }
            node.inbox.add(new Received(peer, message, System.nanoTime()));
        });
        return node;
    }

    @Override
    public void close() {
        transports.forEach(Transport::close);
    }
}
