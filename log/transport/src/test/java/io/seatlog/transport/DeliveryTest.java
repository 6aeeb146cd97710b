package io.seatlog.transport;

import static io.seatlog.transport.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.Transport.Lane;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass
@CsvSource({"TCP,false", "TCP,true", "UDP,false", "UDP,true"})
@Tag("slow")
class DeliveryTest {
    private final Carrier carrier;
    private final boolean usesTls;
    private final TestCluster cluster = new TestCluster();
    private final List<PeerCredentials> credentials = new ArrayList<>();
    private Node sender;
    private Node receiver;

    DeliveryTest(Carrier carrier, boolean usesTls) throws IOException {
        this.carrier = carrier;
        this.usesTls = usesTls;
    }

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(cluster.clusterId, directory);
        for (int replica = 0; replica < 3; replica++) {
            credentials.add(usesTls ? authority.issueCredentials(replica, "replica-" + replica, List.of()) : null);
        }
        sender = startNode(1);
        receiver = startNode(0);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void deliversMessagesOfEverySizeInOrder() throws InterruptedException {
        for (Lane lane : Lane.values()) {
            sender.waitUntilConnected(0, receiver, lane);
            int maxLength = lane == Lane.BULK ? 1 << 20 : Transport.MAX_MESSAGE_BYTES;
            int[] lengths = {0, 2, 100, 1303, 1304, 100_000, maxLength};
            for (int length : lengths) {
                sender.transport().send(0, lane, createMessage(length));
            }
            for (int length : lengths) {
                TestCluster.Received received = receiver.takeMessage();
                assertThat(received.peer()).isEqualTo(1);
                assertThat(Arrays.mismatch(received.message(), createMessage(length)))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void countsBytesOfDatagramsOnly() throws InterruptedException {
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        sender.transport().send(0, Lane.CONSENSUS, createMessage(100_000));
        receiver.takeMessage();
        long minBytes = carrier == Carrier.UDP ? 100_000 : 0;
        assertThat(sender.transport().getSentDatagramBytes()).isBetween(minBytes, 3 * minBytes);
    }

    @Test
    void reconnectsToRestartedPeer() throws InterruptedException {
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        receiver.transport().close();
        receiver = startNode(0);
        assertDelivery();
    }

    @Test
    void reconnectsAfterMalformedMessage() throws InterruptedException {
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        sender.transport().send(0, Lane.CONSENSUS, createMessage(5));
        sender.transport().send(0, Lane.CONSENSUS, createMessage(13));
        assertThat(receiver.takeMessage().message()).hasSize(5);
        assertDelivery();
    }

    @Test
    void deliversConsensusMessagesWhileReceiverOfBulkLaneIsBusy() throws InterruptedException {
        receiver.transport().close();
        var busyStarted = new CountDownLatch(1);
        var busyReleased = new CompletableFuture<Boolean>();
        try (Transport transport = Transports.create(cluster.createOptions(0, credentials.get(0)), carrier)) {
            var busyReceiver = new Node(transport, new LinkedBlockingQueue<>());
            transport.start((peer, message) -> {
                if (message.length == 7) {
                    busyStarted.countDown();
                    busyReleased.join();
                }
                busyReceiver.inbox().add(new TestCluster.Received(peer, message, System.nanoTime()));
            });
            try {
                sender.waitUntilConnected(0, busyReceiver, Lane.BULK);
                sender.waitUntilConnected(0, busyReceiver, Lane.CONSENSUS);
                do {
                    sender.transport().send(0, Lane.BULK, createMessage(7));
                } while (!busyStarted.await(1, TimeUnit.SECONDS));
                sender.transport().send(0, Lane.CONSENSUS, createMessage(50));
                assertThat(busyReceiver.takeMessage().message()).isEqualTo(createMessage(50));
            } finally {
                busyReleased.complete(true);
            }
        }
    }

    @Test
    void resolvesHostNames() throws InterruptedException {
        cluster.close();
        cluster.addresses.replaceAll(address -> InetSocketAddress.createUnresolved("localhost", address.getPort()));
        sender = startNode(1);
        receiver = startNode(0);
        assertDelivery();
    }

    private void assertDelivery() throws InterruptedException {
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        sender.transport().send(0, Lane.CONSENSUS, createMessage(50));
        assertThat(receiver.takeMessage().message()).isEqualTo(createMessage(50));
    }

    private Node startNode(int self) {
        return cluster.startNode(Transports.create(cluster.createOptions(self, credentials.get(self)), carrier));
    }
}
