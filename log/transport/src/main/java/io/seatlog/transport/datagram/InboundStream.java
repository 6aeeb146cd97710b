package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Collects one stream's datagrams on the socket's thread, and decodes them on the thread of the stream's TCP channel,
 * which gets the bytes as reads. A stream on another thread than the socket thus cannot overflow the socket's buffer.
 */
final class InboundStream {
    /** A full window with its repair symbols. Further datagrams are dropped, as by a full socket buffer. */
    private static final int MAX_QUEUED_DATAGRAMS = Datagram.WINDOW_SYMBOLS * 3 / 2;

    private record Arrival(Datagram datagram, long receiveNanos, InetSocketAddress sender) {}

    private final long streamId;
    private final Channel connection;
    private final StreamReceiver receiver = new StreamReceiver(System.nanoTime());
    private final AtomicInteger queuedCount = new AtomicInteger();
    private List<Arrival> arrivals = new ArrayList<>();

    InboundStream(long streamId, Channel connection) {
        this.streamId = streamId;
        this.connection = connection;
    }

    void addDatagram(ByteBuf input, InetSocketAddress sender) {
        try {
            if (queuedCount.get() < MAX_QUEUED_DATAGRAMS) {
                arrivals.add(new Arrival(Datagram.decode(input), System.nanoTime(), sender));
            }
        } catch (ProtocolException e) {
            connection.pipeline().fireExceptionCaught(e);
        }
    }

    /** Decodes the datagrams added since the last call. Acknowledgments leave through {@code socket}. */
    void dispatchDatagrams(Channel socket) {
        List<Arrival> batch = arrivals;
        arrivals = new ArrayList<>();
        queuedCount.addAndGet(batch.size());
        if (connection.eventLoop().inEventLoop()) {
            decodeDatagrams(batch, socket);
        } else if (!connection.eventLoop().isShuttingDown()) {
            connection.eventLoop().execute(() -> decodeDatagrams(batch, socket));
        }
    }

    private void decodeDatagrams(List<Arrival> batch, Channel socket) {
        queuedCount.addAndGet(-batch.size());
        if (!connection.isActive()) {
            return;
        }
        ByteBuf streamBytes = connection.alloc().heapBuffer(batch.size() * Datagram.MAX_STREAM_BYTES);
        try {
            for (Arrival arrival : batch) {
                Acknowledgment reply = receiver.receiveDatagram(arrival.datagram, arrival.receiveNanos, streamBytes);
                if (reply != null && socket.isWritable()) {
                    ByteBuf output = reply.encode(socket.alloc().directBuffer().writeLong(streamId));
                    var _ = socket.writeAndFlush(new DatagramPacket(output, arrival.sender));
                }
            }
            if (streamBytes.isReadable()) {
                connection.pipeline().fireChannelRead(streamBytes.retain()).fireChannelReadComplete();
            }
        } catch (ProtocolException | RuntimeException | OutOfMemoryError e) {
            connection.pipeline().fireExceptionCaught(e);
        } finally {
            streamBytes.release();
        }
    }
}
