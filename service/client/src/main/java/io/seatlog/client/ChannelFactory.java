package io.seatlog.client;

import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates every gRPC channel of the library, and the thread that runs them. */
final class ChannelFactory {
    private static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

    /** A replica's old address may drop packets, and Netty would wait 30 s before the next lookup. */
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

    private ChannelFactory() {}

    static EventLoopGroup createEventLoopGroup() {
        return new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("seatlog-client", true), NioIoHandler.newFactory());
    }

    /** Creates a channel whose I/O and callbacks all run on {@code loop}. */
    static ManagedChannel createChannel(
            Endpoint endpoint, ClientCredentials credentials, EventLoop loop, ClientInterceptor... interceptors) {
        return credentials
                .createChannelBuilder(endpoint.host(), endpoint.port())
                .intercept(interceptors)
                .eventLoopGroup(loop)
                .channelType(NioSocketChannel.class)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .executor(loop)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(FLOW_CONTROL_WINDOW_BYTES)
                // A transparent retry by gRPC would be an attempt that the client does not count.
                .disableRetry()
                .build();
    }
}
