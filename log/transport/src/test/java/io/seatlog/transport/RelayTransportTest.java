package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.TestCluster.Received;
import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.relay.RelayTransport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RelayTransportTest {
    /** More than the queue of a bulk lane holds. */
    private static final int PART_COUNT = 100;

    private static final int WINDOW_PARTS = 8;
    private static final int PART_BYTES = 1 << 20;

    private record CutTransport(Transport delegate, int unreachablePeer) implements Transport {
        @Override
        public void start(Receiver receiver) {
            delegate.start(receiver);
        }

        @Override
        public void send(int peer, Lane lane, byte[] message) {
            if (peer != unreachablePeer) {
                delegate.send(peer, lane, message);
            }
        }

        @Override
        public long getQueueDelayMicros(int peer) {
            return 100L + peer;
        }

        @Override
        public void close() {
            delegate.close();
        }
    }

    @Test
    void windowedTransferPassesThroughAForwarderInOrderWithTls(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster()) {
            var authority = CertificateAuthority.create(cluster.clusterId, directory);
            List<Node> nodes = new ArrayList<>();
            for (int self = 0; self < 3; self++) {
                PeerCredentials credentials = authority.issueCredentials(self, "replica-" + self, List.of());
                var direct = new CutTransport(Transports.create(cluster.createOptions(self, credentials)), 2 - self);
                nodes.add(cluster.startNode(new RelayTransport(direct, self, 3)));
            }
            Transport source = nodes.getFirst().transport();
            nodes.getFirst().waitUntilConnected(2, nodes.getLast(), Lane.BULK);
            assertThat(source.getQueueDelayMicros(2)).isEqualTo(101);
            for (int index = 0; index < PART_COUNT + WINDOW_PARTS; index++) {
                if (index >= WINDOW_PARTS) {
                    Received received = nodes.getLast().takeMessage();
                    assertThat(received.peer()).isZero();
                    assertThat(Arrays.mismatch(received.message(), createPart(index - WINDOW_PARTS)))
                            .isEqualTo(-1);
                }
                if (index < PART_COUNT) {
                    source.send(2, Lane.BULK, createPart(index));
                }
            }
        }
    }

    private static byte[] createPart(int index) {
        byte[] part = new byte[PART_BYTES];
        Arrays.fill(part, (byte) (index + 1));
        return part;
    }
}
