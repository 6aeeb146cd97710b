package io.seatlog.bench.client;

import io.grpc.netty.NettyChannelBuilder;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpVersion;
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
    private final ReplicaConfig replica;
    private final ClientCredentials credentials;
    private final @Nullable SslContext httpTlsContext;
    private final @Nullable String authorization;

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
        authorization =
                security == null ? null : "Bearer " + security.readTokens().getFirst();
    }

    public String getName() {
        return replica.name();
    }

    public static EventLoopGroup createEventLoops(int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("direct-client", true), NioIoHandler.newFactory());
    }

    /** Returns the builder of a channel whose I/O and callbacks run on {@code loop}. */
    NettyChannelBuilder createGrpcBuilder(EventLoop loop) {
        return credentials
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .eventLoopGroup(loop)
                .channelType(NioSocketChannel.class)
                .executor(loop)
                // The default would start a thread for each channel that resolves its host name.
                .offloadExecutor(loop)
                .disableRetry();
    }

    public ChannelFuture connectHttp(EventLoop loop, ChannelHandler... handlers) {
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (httpTlsContext != null) {
                            channel.pipeline()
                                    .addLast(httpTlsContext.newHandler(
                                            channel.alloc(), replica.host(), replica.httpPort()));
                        }
                        channel.pipeline().addLast(new HttpRequestEncoder()).addLast(handlers);
                    }
                })
                .connect(replica.host(), replica.httpPort());
    }

    FullHttpRequest createHttpRequest(DirectCommand command) {
        byte[] body = command.formatJson();
        var request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, command.getHttpPath(), Unpooled.wrappedBuffer(body));
        request.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return addHeaders(request);
    }

    public FullHttpRequest createGetRequest(String path) {
        return addHeaders(
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path, Unpooled.EMPTY_BUFFER));
    }

    private FullHttpRequest addHeaders(FullHttpRequest request) {
        request.headers().add(HttpHeaderNames.HOST, replica.host());
        if (authorization != null) {
            request.headers().add(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        return request;
    }
}
