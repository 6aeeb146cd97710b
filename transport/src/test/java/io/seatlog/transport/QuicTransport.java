package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Candidate for two replicas: QUIC with BBR, and messages spread over streams to avoid head-of-line blocking. */
final class QuicTransport implements Transport {
    private final TransportOptions options;
    private final EventLoops loops = new EventLoops("quic");
    private final QuicStreamChannel[] streams;
    private final AtomicLong queuedBytes = new AtomicLong();
    private int cursor;

    QuicTransport(TransportOptions options, int streamCount) {
        this.options = options;
        streams = new QuicStreamChannel[streamCount];
    }

    private static <B extends QuicCodecBuilder<B>> B configure(B builder) {
        return builder.congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
                .maxIdleTimeout(60, TimeUnit.SECONDS)
                .maxSendUdpPayloadSize(1350)
                .maxRecvUdpPayloadSize(1350)
                .initialMaxData(64 << 20)
                .initialMaxStreamDataUnidirectional(16 << 20)
                .initialMaxStreamsUnidirectional(4096);
    }

    @Override
    public void start(Receiver receiver) {
        int peer = 1 - options.self();
        PeerCredentials files = options.credentials();
        var serverTls = QuicSslContextBuilder.forServer(
                        files.privateKey().toFile(), null, files.certificate().toFile())
                .applicationProtocols("seatlog")
                .build();
        var clientTls = QuicSslContextBuilder.forClient()
                .trustManager(files.certificateAuthority().toFile())
                .endpointIdentificationAlgorithm(null)
                .applicationProtocols("seatlog")
                .build();
        var serverCodec = configure(new QuicServerCodecBuilder())
                .sslContext(serverTls)
                .streamHandler(new ChannelInitializer<QuicStreamChannel>() {
                    @Override
                    protected void initChannel(QuicStreamChannel stream) {
                        FrameDecoder decoder = new FrameDecoder();
                        stream.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
                                for (Frame frame = decoder.decode(input); frame != null; frame = decoder.decode(input)) {
                                    receiver.onMessage(peer, frame.message());
                                }
                            }
                        });
                    }
                })
                .build();
        loops.createUdpSocket(loops.getDatagramLoop())
                .option(ChannelOption.SO_RCVBUF, 8 << 20)
                .handler(serverCodec)
                .bind(options.addresses().get(options.self()))
                .syncUninterruptibly();
        Channel socket = loops.createUdpSocket(loops.getLaneLoop(Lane.CONSENSUS))
                .handler(configure(new QuicClientCodecBuilder()).sslContext(clientTls).build())
                .bind(0)
                .syncUninterruptibly()
                .channel();
        QuicChannel connection = QuicChannel.newBootstrap(socket)
                .streamHandler(new ChannelInboundHandlerAdapter())
                .remoteAddress(options.addresses().get(peer))
                .connect()
                .syncUninterruptibly()
                .getNow();
        for (int index = 0; index < streams.length; index++) {
            streams[index] = connection
                    .createStream(QuicStreamType.UNIDIRECTIONAL, new ChannelInboundHandlerAdapter())
                    .syncUninterruptibly()
                    .getNow();
        }
    }

    @Override
    public void send(int peer, Lane lane, byte[] message) {
        if (queuedBytes.get() < 32 << 20) {
            queuedBytes.addAndGet(message.length);
            QuicStreamChannel stream = streams[cursor++ % streams.length];
            stream.writeAndFlush(new Frame(0, message).encode(stream.alloc().directBuffer()))
                    .addListener(_ -> queuedBytes.addAndGet(-message.length));
        }
    }

    @Override
    public void close() {
        loops.close();
    }
}
