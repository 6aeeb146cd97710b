package io.seatlog.transport;

import static io.seatlog.transport.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.relay.RelayTransport;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class EmulationTest {
    private final TestCluster cluster = new TestCluster();
    private final List<PeerCredentials> credentials = new ArrayList<>();

    EmulationTest() throws IOException {}

    @BeforeEach
    void issueCredentials(@TempDir Path directory) throws IOException {
        var authority = CertificateAuthority.create(cluster.clusterId, directory);
        for (int index = 0; index < cluster.addresses.size(); index++) {
            credentials.add(authority.issueCredentials(index, "replica-" + index, List.of()));
        }
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "TCP"})
    void deliversAfterHalfTheRoundTripEvenIfTheSenderStops(Carrier carrier) throws Exception {
        // The delay spans several keepalives, which the closed socket of the sender would reject.
        Node receiver = startNode(0, carrier, createEmulation(1_800));
        Node sender = startNode(1, carrier, createEmulation(0));
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        long sendNanos = System.nanoTime();
        sender.transport().send(0, Lane.CONSENSUS, createMessage(20));
        Thread.sleep(50);
        sender.transport().close();
        assertThat(receiver.takeMessage().receiveNanos() - sendNanos).isGreaterThanOrEqualTo(900_000_000);
    }

    @Test
    void deliversBytesInFlightAfterConnectionReset() throws Exception {
        Node receiver =
                cluster.startNode(Transports.createEmulated(cluster.createOptions(0, null), createEmulation(1_200)));
        try (var socket = new Socket()) {
            socket.connect(cluster.addresses.getFirst());
            socket.setSoLinger(true, 0);
            ByteBuf hello = Hello.encode(cluster.createOptions(1, null), 0, Lane.CONSENSUS, Hello.NO_STREAM);
            socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
            assertThat(socket.getInputStream().read()).isNotNegative();
            socket.getOutputStream()
                    .write(ByteBufUtil.getBytes(FrameWriter.encodeFrame(createMessage(20), Unpooled.buffer())));
        }
        assertThat(receiver.takeMessage().message()).isEqualTo(createMessage(20));
    }

    @Test
    void selectsUdpOnLoopbackByDefault() {
        startNode(0, Carrier.AUTO, createEmulation(0));
        assertThatThrownBy(() -> new DatagramSocket(cluster.addresses.getFirst()).close())
                .isInstanceOf(BindException.class);
    }

    @Test
    void countsDelayOfDatagramFromSendTime() {
        var link = new EmulatedLink(createEmulation(7_200_000), 1, 0, new Bottleneck(0), new SplittableRandom(1));
        var socket = new EmbeddedChannel(new EmulatedUdpSocket(Map.of(7L, link)));
        long oldSendNanos = System.nanoTime() - TimeUnit.HOURS.toNanos(1);
        for (long sendNanos : new long[] {System.nanoTime(), oldSendNanos}) {
            socket.writeInbound(new DatagramPacket(Unpooled.copyLong(7, sendNanos), cluster.addresses.getFirst()));
        }
        assertThat(socket.inboundMessages()).hasSize(1);
        assertThat(socket.<DatagramPacket>readInbound().content()).isEqualTo(Unpooled.copyLong(7, oldSendNanos));
    }

    @ParameterizedTest
    @CsvSource({"AUTO, CONSENSUS, false", "AUTO, BULK, true", "TCP, CONSENSUS, true"})
    void keepsEveryMessageUnderJitterLossAndBandwidthLimit(Carrier carrier, Lane lane, boolean isOrdered)
            throws Exception {
        NetworkEmulation emulation = createEmulation(10);
        Node receiver = startNode(0, carrier, emulation);
        Node sender = startNode(1, carrier, emulation);
        sender.waitUntilConnected(0, receiver, lane);
        emulation.setJitterMillis(20);
        emulation.setLossRatio(0.05);
        emulation.setLossBurstLength(3);
        emulation.setBytesPerSecond(200_000);
        long startNanos = System.nanoTime();
        for (int length = 1_000; length < 1_100; length++) {
            sender.transport().send(0, lane, createMessage(length));
        }
        List<byte[]> messages = new ArrayList<>();
        while (messages.size() < 100) {
            messages.add(receiver.takeMessage().message());
        }
        if (!isOrdered) {
            messages.sort(Comparator.comparingInt(message -> message.length));
        }
        for (int index = 0; index < 100; index++) {
            assertThat(messages.get(index)).isEqualTo(createMessage(1_000 + index));
        }
        assertThat(System.nanoTime() - startNanos).isGreaterThan(500_000_000);
    }

    @Test
    void replicasThatStartInRingOfOneWayLinksReachEachOther() throws Exception {
        List<Node> nodes = new ArrayList<>();
        for (int self = 0; self < 3; self++) {
            NetworkEmulation emulation = createEmulation(0);
            emulation.setBlockedSenders(Set.of((self + 1) % 3));
            Transport direct = Transports.createEmulated(
                    cluster.createOptions(self, credentials.get(self)), Carrier.AUTO, emulation);
            nodes.add(cluster.startNode(new RelayTransport(direct, self, 3)));
        }

        for (int sender = 0; sender < 3; sender++) {
            for (Lane lane : Lane.values()) {
                for (int receiver : new int[] {(sender + 1) % 3, (sender + 2) % 3}) {
                    nodes.get(sender).waitUntilConnected(receiver, nodes.get(receiver), lane);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void cutInEitherDirectionPreventsNewConnectionWithoutOtherRoute(int blockedSender) throws Exception {
        NetworkEmulation emulation = createEmulation(0);
        emulation.setBlockedSenders(Set.of(blockedSender));
        Node receiver = startNode(0, Carrier.AUTO, emulation);
        Node sender = startNode(1, Carrier.AUTO, emulation);
        NetworkEmulation withoutReplies = createEmulation(0);
        withoutReplies.setBlockedSenders(Set.of(0));
        startNode(2, Carrier.AUTO, withoutReplies).waitUntilConnected(1, sender, Lane.CONSENSUS);
        sender.transport().send(0, Lane.CONSENSUS, createMessage(20));
        assertThat(receiver.inbox().poll(500, TimeUnit.MILLISECONDS)).isNull();
        emulation.setBlockedSenders(Set.of());
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
    }

    @Test
    void deliversOnlyFreshMessagesAfterLongCutWithoutAnyReply() throws Exception {
        NetworkEmulation emulation = createEmulation(0);
        Node receiver = startNode(0, Carrier.AUTO, emulation);
        Node sender = startNode(1, Carrier.AUTO, emulation);
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        emulation.setBlockedSenders(Set.of(0, 1));
        sender.transport().send(0, Lane.CONSENSUS, createMessage(20));
        // Longer than the silence after which the sender tries to replace the connection.
        Thread.sleep(3_600);
        emulation.setBlockedSenders(Set.of(0));
        sender.transport().send(0, Lane.CONSENSUS, createMessage(30));
        assertThat(receiver.takeMessage().message()).isEqualTo(createMessage(30));
    }

    @Test
    void connectionSetupTakesThreeRoundTrips() throws Exception {
        Node receiver = startNode(0, Carrier.AUTO, createEmulation(400));
        long startNanos = System.nanoTime();
        startNode(1, Carrier.AUTO, createEmulation(400)).waitUntilConnected(0, receiver, Lane.CONSENSUS);
        assertThat(System.nanoTime() - startNanos).isGreaterThan(1_400_000_000);
    }

    @Test
    void stopsReadingTcpAtFullWindow() {
        var link = new EmulatedLink(createEmulation(7_200_000), 1, 0, new Bottleneck(0), new SplittableRandom(1));
        var connection = new EmbeddedChannel(new EmulatedConnection(link, EmulatedConnection.Role.RECEIVER));
        connection.writeInbound(Unpooled.wrappedBuffer(new byte[EmulatedConnection.WINDOW_BYTES - 1]));
        assertThat(connection.config().isAutoRead()).isTrue();
        connection.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        assertThat(connection.config().isAutoRead()).isFalse();
        connection.finishAndReleaseAll();
    }

    @Test
    void countsTheCapacityOfPartlyFilledReadBuffers() {
        NetworkEmulation emulation = createEmulation(0);
        emulation.setBlockedSenders(Set.of(1));
        var link = new EmulatedLink(emulation, 1, 0, new Bottleneck(0), new SplittableRandom(1));
        var connection = new EmbeddedChannel(new EmulatedConnection(link, EmulatedConnection.Role.RECEIVER));

        for (int index = 0; index < 5; index++) {
            connection.writeInbound(
                    Unpooled.buffer(EmulatedConnection.WINDOW_BYTES / 4).writeByte(index));
        }
        assertThat(connection.config().isAutoRead()).isFalse();

        emulation.setBlockedSenders(Set.of());
        connection.advanceTimeBy(1, TimeUnit.SECONDS);
        connection.runPendingTasks();
        assertThat(connection.config().isAutoRead()).isTrue();
        connection.finishAndReleaseAll();
    }

    @Test
    void ignoresReadRequestsOfTlsAtFullWindow() {
        var link = new EmulatedLink(createEmulation(7_200_000), 1, 0, new Bottleneck(0), new SplittableRandom(1));
        var readCount = new AtomicInteger();
        var socket = new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {
                readCount.incrementAndGet();
            }
        };
        var connection = new EmbeddedChannel(socket, new EmulatedConnection(link, EmulatedConnection.Role.RECEIVER));
        connection.writeInbound(Unpooled.wrappedBuffer(new byte[EmulatedConnection.WINDOW_BYTES]));
        readCount.set(0);

        connection.read();

        assertThat(readCount).hasValue(0);
        connection.finishAndReleaseAll();
    }

    @Test
    void namesInvalidSettings() {
        assertThatThrownBy(() -> new NetworkEmulation(new int[][] {{0, 1}, {1}}))
                .hasMessageContaining("roundTripMillis[1] has 1 values");
        assertThatThrownBy(() -> createEmulation(-1)).hasMessageContaining("roundTripMillis[0][1] is -1");
        NetworkEmulation emulation = createEmulation(0);
        assertThatThrownBy(() -> emulation.setLossRatio(Double.NaN)).hasMessageContaining("lossRatio is NaN");
        assertThatThrownBy(() -> emulation.setBytesPerSecond(-1)).hasMessageContaining("bytesPerSecond is -1");
        assertThatThrownBy(() -> emulation.setLossBurstLength(0)).hasMessageContaining("lossBurstLength is 0");
        assertThatThrownBy(() -> emulation.setJitterMillis(-1)).hasMessageContaining("jitterMillis is -1");
        assertThatThrownBy(() -> emulation.setBlockedSenders(Set.of(-1))).hasMessageContaining("contains -1");
    }

    static NetworkEmulation createEmulation(int millis) {
        return new NetworkEmulation(new int[][] {{0, millis, millis}, {millis, 0, millis}, {millis, millis, 0}});
    }

    private Node startNode(int self, Carrier carrier, NetworkEmulation emulation) {
        return cluster.startNode(
                Transports.createEmulated(cluster.createOptions(self, credentials.get(self)), carrier, emulation));
    }
}
