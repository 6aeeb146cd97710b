package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.spec.SecretKeySpec;

/**
 * Has the JIT compile error correction and AES-GCM on dummy data, while a starting replica reads its disk. Uncompiled,
 * they are slower than the traffic that a replica meets when it restarts under load. See journal/catch-up.md.
 */
public final class CodecWarmup {
    private static final AtomicBoolean IS_STARTED = new AtomicBoolean();
    private static final int DATAGRAM_COUNT = 20_000;
    private static final int LOSS_PERIOD = 40;
    private static final int MAX_MESSAGE_BYTES = 4 << 10;

    private CodecWarmup() {}

    /** Starts it in the background, once per process. */
    public static void startWarmup() {
        if (!IS_STARTED.getAndSet(true)) {
            Thread.ofPlatform().name("codec-warmup").daemon().start(() -> {
                try {
                    transferStream();
                } catch (ProtocolException e) {
                    throw new IllegalStateException("the codec warm-up failed", e);
                }
            });
        }
    }

    /** Returns the bytes that a stream with periodic loss has delivered. */
    static long transferStream() throws ProtocolException {
        var random = new SplittableRandom(1);
        var key = new StreamKey(1, new SecretKeySpec(new byte[StreamKey.SECRET_BYTES], "Generic"));
        var cipher = new PacketCipher(key, PacketCipher.Kind.DATAGRAM);
        var deliveredBytes = new AtomicLong();
        Queue<Datagram> datagrams = new ArrayDeque<>();
        var sender = new StreamSender(
                () -> new byte[random.nextInt(MAX_MESSAGE_BYTES)], datagrams::add, StreamPolicy.BACKGROUND, 0);
        var assembler = new MessageAssembler(MAX_MESSAGE_BYTES, message -> deliveredBytes.addAndGet(message.length));
        var receiver = new StreamReceiver(assembler, StreamPolicy.BACKGROUND, 0);
        for (long nowNanos = 0, count = 0; count < DATAGRAM_COUNT; ) {
            nowNanos += sender.sendDatagrams(nowNanos);
            for (Datagram datagram = datagrams.poll(); datagram != null; datagram = datagrams.poll()) {
                if (++count % LOSS_PERIOD != 0) {
                    Acknowledgment reply = receiver.receiveDatagram(encryptAndDecrypt(datagram, cipher), nowNanos);
                    if (reply != null) {
                        sender.receiveAcknowledgment(reply, nowNanos);
                    }
                }
            }
        }
        return deliveredBytes.get();
    }

    private static Datagram encryptAndDecrypt(Datagram datagram, PacketCipher cipher) throws ProtocolException {
        ByteBuf packet = cipher.encryptPacket(datagram::encode, ByteBufAllocator.DEFAULT);
        try {
            return Datagram.decode(Objects.requireNonNull(cipher.decryptPacket(ByteBufUtil.getBytes(packet))));
        } finally {
            packet.release();
        }
    }
}
