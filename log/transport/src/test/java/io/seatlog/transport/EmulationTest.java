package io.seatlog.transport;

import static io.seatlog.transport.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.Transport.Lane;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EmulationTest {
    private final BlockingQueue<Frame> delivered = new LinkedBlockingQueue<>();

    @Test
    void deliversAfterHalfTheRoundTripEvenIfTheSenderStops() throws Exception {
        try (TestCluster cluster = new TestCluster()) {
            Node receiver = cluster.startNode(
                    Transports.createEmulated(cluster.createOptions(0, null), createEmulation(1_000)));
            Node sender = cluster.startNode(1);
            sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
            long sendNanos = System.nanoTime();
            sender.transport().send(0, Lane.CONSENSUS, createMessage(20));
            sender.transport().close();
            assertThat(receiver.takeMessage().receiveNanos() - sendNanos).isGreaterThanOrEqualTo(500_000_000);
        }
    }

    @Test
    void countsDelayFromSendTime() throws InterruptedException {
        try (Delivery delivery = createDelivery(createEmulation(7_200_000))) {
            Frame frame = new Frame(System.nanoTime() - TimeUnit.HOURS.toNanos(1), new byte[1]);
            delivery.deliver(createSource(1), frame);
            assertThat(takeFrame()).isSameAs(frame);
        }
    }

    @Test
    void keepsOrderAndEveryMessageUnderJitterAndPacketLoss() throws InterruptedException {
        NetworkEmulation emulation = createEmulation(10);
        emulation.setJitterMillis(20);
        emulation.setLossRatio(0.05);
        try (Delivery delivery = createDelivery(emulation)) {
            long startNanos = System.nanoTime();
            for (int length = 0; length < 500; length++) {
                delivery.deliver(createSource(1), new Frame(startNanos, new byte[length]));
            }
            for (int length = 0; length < 500; length++) {
                assertThat(takeFrame().message()).hasSize(length);
            }
            assertThat(System.nanoTime() - startNanos).isGreaterThan(20_000_000);
        }
    }

    @Test
    void dropsOnlyWhatBlockedSendersSend() throws InterruptedException {
        NetworkEmulation emulation = createEmulation(0);
        try (Delivery delivery = createDelivery(emulation)) {
            emulation.setBlockedSenders(Set.of(1));
            delivery.deliver(createSource(1), new Frame(System.nanoTime(), new byte[1]));
            delivery.deliver(createSource(2), new Frame(System.nanoTime(), new byte[2]));
            assertThat(takeFrame().message()).hasSize(2);
            emulation.setBlockedSenders(Set.of());
            delivery.deliver(createSource(1), new Frame(System.nanoTime(), new byte[3]));
            assertThat(takeFrame().message()).hasSize(3);
        }
    }

    @Test
    void dropsFramesBeyondInFlightBound() throws InterruptedException {
        try (Delivery delivery = createDelivery(createEmulation(2_000))) {
            byte[] message = new byte[10 << 20];
            for (int count = 0; count < 50; count++) {
                delivery.deliver(createSource(1), new Frame(System.nanoTime(), message));
            }
            delivery.deliver(createSource(1), new Frame(System.nanoTime(), new byte[0]));
            int deliveredCount = 0;
            while (takeFrame().message().length > 0) {
                deliveredCount++;
            }
            assertThat(deliveredCount).isEqualTo(9);
        }
    }

    @Test
    void sharesBandwidthBetweenPeersAndServesConsensusFirst() throws InterruptedException {
        NetworkEmulation emulation = createEmulation(0);
        emulation.setBytesPerSecond(100_000);
        try (Delivery delivery = createDelivery(emulation)) {
            var bulkSource = new Delivery.Source(1, Lane.BULK, new EmbeddedChannel());
            Delivery.Source consensusSource = createSource(2);
            long startNanos = System.nanoTime();
            delivery.deliver(bulkSource, new Frame(startNanos, new byte[40_000]));
            assertThat(takeFrame().message()).hasSize(40_000);
            delivery.deliver(bulkSource, new Frame(System.nanoTime(), new byte[1]));
            delivery.deliver(consensusSource, new Frame(System.nanoTime(), new byte[2]));
            assertThat(takeFrame().message()).hasSize(2);
            assertThat(System.nanoTime() - startNanos).isGreaterThan(400_000_000);
            assertThat(takeFrame().message()).hasSize(1);
        }
    }

    @Test
    void deliversQueuedFramesOnceBandwidthIsUnlimited() throws InterruptedException {
        NetworkEmulation emulation = createEmulation(0);
        emulation.setBytesPerSecond(1);
        try (Delivery delivery = createDelivery(emulation)) {
            delivery.deliver(createSource(1), new Frame(System.nanoTime(), new byte[1_000]));
            assertThat(takeFrame().message()).hasSize(1_000);
            delivery.deliver(createSource(1), new Frame(System.nanoTime(), new byte[1]));
            assertThat(delivered.poll(50, TimeUnit.MILLISECONDS)).isNull();
            emulation.setBytesPerSecond(0);
            assertThat(takeFrame().message()).hasSize(1);
        }
    }

    @Test
    void namesInvalidSettings() {
        assertThatThrownBy(() -> new NetworkEmulation(new int[][] {{0, 1}, {1}}))
                .hasMessageContaining("roundTripMillis[1] has 1 values");
        assertThatThrownBy(() -> createEmulation(-1)).hasMessageContaining("roundTripMillis[0][1] is -1");
        NetworkEmulation emulation = createEmulation(0);
        assertThatThrownBy(() -> emulation.setLossRatio(Double.NaN)).hasMessageContaining("lossRatio is NaN");
        assertThatThrownBy(() -> emulation.setBytesPerSecond(-1)).hasMessageContaining("bytesPerSecond is -1");
        assertThatThrownBy(() -> emulation.setJitterMillis(-1)).hasMessageContaining("jitterMillis is -1");
        assertThatThrownBy(() -> emulation.setBlockedSenders(Set.of(3))).hasMessageContaining("contains 3");
    }

    private static NetworkEmulation createEmulation(int millis) {
        return new NetworkEmulation(new int[][] {{0, millis, millis}, {millis, 0, millis}, {millis, millis, 0}});
    }

    private static Delivery.Source createSource(int peer) {
        return new Delivery.Source(peer, Lane.CONSENSUS, new EmbeddedChannel());
    }

    private Delivery createDelivery(NetworkEmulation emulation) {
        return new EmulatedDelivery(0, emulation, (_, frame) -> delivered.add(frame));
    }

    private Frame takeFrame() throws InterruptedException {
        Frame frame = delivered.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(frame).isNotNull();
        return frame;
    }
}
