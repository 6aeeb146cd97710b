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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass
@CsvSource({"TCP,false", "TCP,true", "UDP,false", "UDP,true"})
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
        for (int replica = 0; replica < 2; replica++) {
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
