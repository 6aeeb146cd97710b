package io.seatlog.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
    /** A replica shuts its output down after it has rejected a request, and then reads the client's TLS closure. */
    @Test
    void inputAfterAnOutputShutdownCountsAsNoUnsentResponse() throws Exception {
        var loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var channel = (SocketChannel) new Bootstrap()
                    .group(loop)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            ClientConnection connection = ClientConnection.installHandler(channel, true);
            channel.shutdownOutput().sync();

            loop.submit(() -> channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER))
                    .sync();

            assertThat(connection.isEvicted()).isFalse();
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
