package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Decrypts and decodes one stream on the thread of its TCP connection, whichever thread has read the datagrams. */
public final class InboundStream {
    /** A full window with its repair symbols. Further datagrams are dropped, as by a full socket buffer. */
    private static final int MAX_QUEUED_DATAGRAMS = Datagram.WINDOW_SYMBOLS * 3 / 2;

    record Arrival(ByteBuf packet, long receiveNanos, InetSocketAddress sender) {}

    private final long streamId;
    private final Channel connection;
    private final StreamReceiver receiver;
    private final PacketCipher datagramCipher;
    private final PacketCipher acknowledgmentCipher;
    private final Promise<InetSocketAddress> senderAddress;
    private final AtomicInteger queuedCount = new AtomicInteger();
    private final WindowLimit queueLimit;

    /** The stream ends with {@code connection}, and reports its errors to that channel's pipeline. */
    public InboundStream(
            StreamKey key,
            StreamPolicy policy,
            Channel connection,
            int maxMessageBytes,
            BufferBudget budget,
            Consumer<byte[]> output) {
        this.connection = connection;
        streamId = key.streamId();
        var limit = new WindowLimit(budget);
        connection.closeFuture().addListener(_ -> limit.releaseBytes());
        queueLimit = new WindowLimit(budget);
        receiver = new StreamReceiver(new MessageAssembler(maxMessageBytes, output), policy, limit, System.nanoTime());
        datagramCipher = new PacketCipher(key, PacketCipher.Kind.DATAGRAM);
        acknowledgmentCipher = new PacketCipher(key, PacketCipher.Kind.ACKNOWLEDGMENT);
        senderAddress = connection.eventLoop().newPromise();
    }

    long getStreamId() {
        return streamId;
    }

    Channel getConnection() {
        return connection;
    }

    /** Completes with the source of the first authentic datagram. */
    Future<InetSocketAddress> getSenderAddress() {
        return senderAddress;
    }

    /** Whether the calling thread may use {@link #decodeDatagrams}, which keeps no packet. */
    boolean isOnOwnThread() {
        return connection.eventLoop().inEventLoop();
    }

    /** Thread-safe. Keeps the packets. Acknowledgments leave through {@code socket}. */
    void addDatagrams(List<Arrival> batch, Channel socket) {
        if (queuedCount.get() < MAX_QUEUED_DATAGRAMS
                && queueLimit.hasRoom()
                && !connection.eventLoop().isShuttingDown()) {
            long byteCount = (long) Datagram.MAX_BYTES * batch.size();
            queuedCount.addAndGet(batch.size());
            queueLimit.addBytes(byteCount);
            connection.eventLoop().execute(() -> {
                queuedCount.addAndGet(-batch.size());
                queueLimit.addBytes(-byteCount);
                decodeDatagrams(batch, socket);
            });
        }
    }

    void decodeDatagrams(List<Arrival> batch, Channel socket) {
        if (!connection.isActive()) {
            return;
        }
        try {
            for (Arrival arrival : batch) {
                decodeDatagram(arrival, socket);
            }
        } catch (ProtocolException | RuntimeException | OutOfMemoryError e) {
            connection.pipeline().fireExceptionCaught(e);
        }
    }

    private void decodeDatagram(Arrival arrival, Channel socket) throws ProtocolException {
        ByteBuf plaintext = datagramCipher.decryptPacket(arrival.packet);
        if (plaintext == null) {
            return;
        }
        if (!senderAddress.isDone()) {
            senderAddress.trySuccess(arrival.sender);
        }
        Acknowledgment reply =
                receiver.receiveDatagram(Datagram.decode(plaintext, receiver::allocateSymbol), arrival.receiveNanos);
        if (reply != null && socket.isWritable()) {
            ByteBuf packet = acknowledgmentCipher.encryptPacket(reply::encode, socket.alloc());
            var _ = socket.writeAndFlush(new DatagramPacket(packet, arrival.sender));
        }
    }
}
