package io.seatlog.bench.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.grpc.netty.NettyChannelBuilder;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Opens gRPC and HTTP connections to one replica, with the cluster's credentials. */
public final class Connector {
    private static final Class<? extends SocketChannel> CHANNEL_TYPE =
            Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;

    private final ReplicaConfig replica;
    private final ClientCredentials credentials;
    private final @Nullable SslContext httpTlsContext;

    /** What follows the path of every request. */
    private final String commonHead;

    public Connector(ClusterConfig config, int replicaIndex) throws IOException {
        this(
                config.replicas().get(replicaIndex),
                ClusterCredentials.loadCredentials(config),
                config.security().orElse(null));
    }

    public Connector(ReplicaConfig replica, ClientCredentials credentials, @Nullable SecurityConfig security)
            throws IOException {
        this.replica = replica;
        this.credentials = credentials;
        httpTlsContext = security == null
                ? null
                : SslContextBuilder.forClient()
                        .trustManager(security.getAuthorityFile().toFile())
                        .build();
        commonHead = " HTTP/1.1\r\nhost: " + replica.host() + "\r\n"
                + (security == null ? "" : "authorization: Bearer " + ClusterCredentials.loadToken(security) + "\r\n");
    }

    public String getName() {
        return replica.name();
    }

    public static EventLoopGroup createEventLoops(int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("direct-client", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Returns the builder of a channel whose I/O and callbacks run on {@code loop}. */
    NettyChannelBuilder createGrpcBuilder(EventLoop loop) {
        return credentials
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .eventLoopGroup(loop)
                .channelType(CHANNEL_TYPE)
                .executor(loop)
                // The default would start a thread for each channel that resolves its host name.
                .offloadExecutor(loop)
                .disableRetry();
    }

    public ChannelFuture connectHttp(EventLoop loop, ChannelHandler... handlers) {
        return new Bootstrap()
                .group(loop)
                .channel(CHANNEL_TYPE)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (httpTlsContext != null) {
                            channel.pipeline()
                                    .addLast(httpTlsContext.newHandler(
                                            channel.alloc(), replica.host(), replica.httpPort()));
                        }
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect(replica.host(), replica.httpPort());
    }

    /** Netty's messages and their encoder would cost the generator more than the system call. */
    ByteBuf createHttpRequest(DirectCommand command) {
        byte[] body = command.formatJson();
        return encodeRequest(
                "POST " + command.getHttpPath() + commonHead + "content-length: " + body.length + "\r\n\r\n", body);
    }

    public ByteBuf createGetRequest(String path) {
        return encodeRequest("GET " + path + commonHead + "\r\n", new byte[0]);
    }

    private static ByteBuf encodeRequest(String head, byte[] body) {
        return ByteBufAllocator.DEFAULT
                .ioBuffer(head.length() + body.length)
                .writeBytes(head.getBytes(ISO_8859_1))
                .writeBytes(body);
    }
}
