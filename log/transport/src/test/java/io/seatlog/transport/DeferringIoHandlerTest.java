package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.DatagramPacket;
import io.seatlog.transport.Transport.Lane;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DeferringIoHandlerTest {
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    private final BlockingQueue<Integer> receivedPeers = new LinkedBlockingQueue<>();

    @Test
    void onlyCriticalPeerAndTasksWakeTheLoop() throws Exception {
        assumeTrue(Epoll.isAvailable());
        try (var cluster = new TestCluster();
                var loops = new EventLoops(cluster.createOptions(0, null), Network.REAL)) {
            EventLoop loop = loops.getLinkLoop(new LinkKey(1, Lane.CONSENSUS));
            List<Channel> sockets = List.of(bindSocket(loops, loop, 0), bindSocket(loops, loop, 1));

            for (int criticalPeer : new int[] {0, 1, 0}) {
                loops.deferReceiving(HOUR_NANOS, peer -> peer == criticalPeer);
                sendUntilDeferred(loop, sockets.get(1 - criticalPeer));
                sendDatagram(sockets.get(criticalPeer));

                assertThat(List.of(receivedPeers.take(), receivedPeers.take())).containsExactlyInAnyOrder(0, 1);
            }

            sendUntilDeferred(loop, sockets.get(1));
            loop.execute(() -> {});
            assertThat(receivedPeers.take()).isOne();
        }
    }

    /** The loop reads a datagram at once if it has not fallen asleep yet. */
    private void sendUntilDeferred(EventLoop loop, Channel socket) throws Exception {
        loop.submit(() -> {}).sync();
        int attemptCount = 0;
        do {
            assertThat(attemptCount++).as("datagrams that were not deferred").isLessThan(1_000);
            sendDatagram(socket);
        } while (receivedPeers.poll(100, TimeUnit.MILLISECONDS) != null);
    }

    private Channel bindSocket(EventLoops loops, EventLoop loop, int peer) throws InterruptedException {
        Channel socket = loops.createUdpSocket(loop, Network.REAL)
                .handler(new SimpleChannelInboundHandler<DatagramPacket>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                        receivedPeers.add(peer);
                    }
                })
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sync()
                .channel();
        loop.submit(() -> loops.addConsensusSocket(peer, socket)).sync();
        return socket;
    }

    private static void sendDatagram(Channel receiver) throws IOException {
        try (var socket = new DatagramSocket()) {
            socket.send(new java.net.DatagramPacket(new byte[1], 1, receiver.localAddress()));
        }
    }
}
