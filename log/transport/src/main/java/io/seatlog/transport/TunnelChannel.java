package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.function.Consumer;

/** Presents a {@link Tunnel} to the handlers that otherwise run on a TCP connection, TLS among them. */
final class TunnelChannel extends AbstractChannel {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final InetSocketAddress localAddress;
    private final InetSocketAddress remoteAddress;
    private final Consumer<byte[]> output;
    private volatile boolean isConnected;
    private volatile boolean isOpen = true;

    TunnelChannel(InetSocketAddress localAddress, InetSocketAddress remoteAddress, Consumer<byte[]> output) {
        super(null);
        this.localAddress = localAddress;
        this.remoteAddress = remoteAddress;
        this.output = output;
    }

    /** Thread-safe, like {@link #receiveBytes}. The channel must be registered. */
    void finishConnect() {
        eventLoop().execute(() -> {
            isConnected = true;
            if (isOpen) {
                pipeline().fireChannelActive();
            }
        });
    }

    void receiveBytes(byte[] bytes) {
        eventLoop().execute(() -> {
            if (isOpen) {
                pipeline().fireChannelRead(Unpooled.wrappedBuffer(bytes)).fireChannelReadComplete();
            }
        });
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer buffers) {
        ByteBuf bytes = Unpooled.buffer();
        while (buffers.current() instanceof ByteBuf buffer) {
            bytes.writeBytes(buffer, buffer.readerIndex(), buffer.readableBytes());
            buffers.remove();
        }
        output.accept(ByteBufUtil.getBytes(bytes));
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                promise.setFailure(new UnsupportedOperationException("a tunnel connects when it is created"));
            }
        };
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return true;
    }

    @Override
    protected SocketAddress localAddress0() {
        return localAddress;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return remoteAddress;
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException("a tunnel uses the listener's address");
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doClose() {
        isOpen = false;
    }

    @Override
    protected void doBeginRead() {}

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean isActive() {
        return isOpen && isConnected;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }
}
