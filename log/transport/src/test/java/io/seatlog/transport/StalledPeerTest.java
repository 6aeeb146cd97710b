package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.seatlog.transport.Transport.Lane;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The peer is a plain socket that accepts the hello and then stops reading or answering. */
@Tag("slow")
class StalledPeerTest {
    @Test
    void dropsMessagesBeyondQueueBound() throws IOException {
        try (TestCluster cluster = new TestCluster();
                ServerSocket server = bindPeer(cluster)) {
            Transport transport = cluster.startNode(0).transport();
            try (Socket socket = acceptConsensusLane(server)) {
                byte[] message = new byte[1 << 20];
                for (int count = 0; count < 1_000; count++) {
                    transport.send(1, Lane.CONSENSUS, message);
                }
                DataInputStream input = new DataInputStream(socket.getInputStream());
                int receivedCount = 0;
                for (int length = input.readInt(); length > 0; length = input.readInt()) {
                    input.skipNBytes(Long.BYTES + length);
                    receivedCount++;
                    socket.getOutputStream().write(0);
                    transport.send(1, Lane.CONSENSUS, new byte[0]);
                }
                // The queue's 32 MiB, and what the socket buffers took.
                assertThat(receivedCount).isBetween(1, 64);
            }
        }
    }

    @Test
    @Timeout(30)
    void reportsQueueDelayOnlyForConnectedPeer() throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster();
                ServerSocket server = bindPeer(cluster)) {
            Transport transport = cluster.startNode(0).transport();
            try (var _ = acceptConsensusLane(server)) {
                while (transport.getQueueDelayMicros(1) < 100_000) {
                    transport.send(1, Lane.CONSENSUS, new byte[1 << 20]);
                    transport.send(2, Lane.CONSENSUS, new byte[1]);
                    Thread.sleep(5);
                    assertThat(transport.getQueueDelayMicros(2)).isZero();
                }
            }
        }
    }

    @Test
    void replacesSilentConnection() throws IOException {
        try (TestCluster cluster = new TestCluster();
                ServerSocket server = bindPeer(cluster)) {
            cluster.startNode(0);
            try (Socket silent = acceptConsensusLane(server)) {
                assertThat(silent.getInputStream().read()).isEqualTo(-1);
                acceptConsensusLane(server).close();
            }
        }
    }

    /** The test forwards the hello and the keepalives, but no frame, like a path that drops large packets. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void replacesConnectionThatCarriesOnlyKeepalives() throws IOException {
        try (TestCluster cluster = new TestCluster();
                ServerSocket proxy = bindPeer(cluster);
                Socket toReceiver = new Socket()) {
            var addresses = new ArrayList<>(cluster.addresses);
            Collections.swap(addresses, 1, 2);
            cluster.startNode(Transports.create(new TransportOptions(cluster.clusterId, 7, 1, addresses)));
            Transport sender = cluster.startNode(0).transport();
            toReceiver.connect(addresses.get(1));
            byte[] hello = ByteBufUtil.getBytes(
                    Hello.encode(cluster.createOptions(0, null), 1, Lane.CONSENSUS, Hello.NO_STREAM));
            try (Socket fromSender = acceptConnection(proxy, bytes -> Arrays.equals(bytes, hello))) {
                toReceiver.getOutputStream().write(hello);
                var _ = Thread.startVirtualThread(
                        new FutureTask<>(() -> toReceiver.getInputStream().transferTo(fromSender.getOutputStream())));
                sender.send(1, Lane.CONSENSUS, new byte[2_000]);
                acceptConnection(proxy, bytes -> Arrays.equals(bytes, hello)).close();
            }
        }
    }

    @Test
    void dropsStaleFramesAndFreesTheirSpace() {
        SendQueue queue = new SendQueue(2_500, new SendQueueBudget());
        for (long sendNanos = 1; sendNanos <= 3; sendNanos++) {
            queue.addFrame(new Frame(sendNanos, new byte[1_000]));
        }
        queue.dropFramesBefore(2);
        queue.addFrame(new Frame(4, new byte[1_000]));
        assertThat(queue.pollFrame().sendNanos()).isEqualTo(2);
        assertThat(queue.pollFrame().sendNanos()).isEqualTo(4);
        assertThat(queue.pollFrame()).isNull();
    }

    @Test
    void stalledQueuesShareOneLimitAndLeaveRoomForOthers() {
        var budget = new SendQueueBudget();
        budget.setMaxBytes(32 << 20);
        var frame = new Frame(1, new byte[64 << 10]);
        List<SendQueue> stalledQueues =
                Stream.generate(() -> new SendQueue(80 << 20, budget)).limit(4).toList();
        for (int index = 0; index < 2_000; index++) {
            stalledQueues.forEach(queue -> queue.addFrame(frame));
        }

        assertThat(measureCapacityBytes(new SendQueue(80 << 20, budget), frame)).isGreaterThan(2 << 20);
        assertThat(stalledQueues.stream().mapToLong(StalledPeerTest::drainQueue).sum())
                .isBetween(16L << 20, 32L << 20);
        assertThat(measureCapacityBytes(new SendQueue(80 << 20, budget), frame)).isGreaterThan(20 << 20);
    }

    private static long measureCapacityBytes(SendQueue queue, Frame frame) {
        for (int index = 0; index < 2_000; index++) {
            queue.addFrame(frame);
        }
        return drainQueue(queue);
    }

    private static long drainQueue(SendQueue queue) {
        long byteCount = 0;
        for (Frame frame = queue.pollFrame(); frame != null; frame = queue.pollFrame()) {
            byteCount += frame.getHeapBytes();
        }
        return byteCount;
    }

    private static ServerSocket bindPeer(TestCluster cluster) throws IOException {
        ServerSocket server = new ServerSocket();
        server.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        server.bind(cluster.addresses.get(1));
        return server;
    }

    private static Socket acceptConsensusLane(ServerSocket server) throws IOException {
        Socket socket =
                acceptConnection(server, hello -> hello[Hello.BYTES - Long.BYTES - 1] == Lane.CONSENSUS.ordinal());
        socket.getOutputStream().write(0);
        return socket;
    }

    private static Socket acceptConnection(ServerSocket server, Predicate<byte[]> isExpectedHello) throws IOException {
        while (true) {
            Socket socket = server.accept();
            socket.setSoTimeout(server.getSoTimeout());
            if (isExpectedHello.test(socket.getInputStream().readNBytes(Hello.BYTES))) {
                return socket;
            }
            socket.close();
        }
    }
}
