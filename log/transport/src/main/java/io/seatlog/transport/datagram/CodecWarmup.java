package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Has the JIT compile error correction and AES-GCM on dummy data, while a starting replica reads its disk. Uncompiled,
 * they are slower than the traffic that a replica meets when it restarts under load. See journal/catch-up.md.
 */
public final class CodecWarmup {
    private static final AtomicBoolean IS_STARTED = new AtomicBoolean();
    private static final int DATAGRAM_COUNT = 20_000;
    private static final int LOSS_PERIOD = 40;
    private static final int RECORD_COUNT = 20_000;
    private static final int MAX_RECORD_BYTES = 16 << 10;
    private static final int TAG_BYTES = 16;

    private CodecWarmup() {}

    /** Starts it in the background, once per process. */
    public static void startWarmup() {
        if (!IS_STARTED.getAndSet(true)) {
            Thread.ofPlatform().name("codec-warmup").daemon().start(() -> {
                try {
                    encryptRecords();
                    transferStream();
                } catch (GeneralSecurityException | ProtocolException e) {
                    throw new IllegalStateException("the codec warm-up failed", e);
                }
            });
        }
    }

    /** Returns the bytes that a stream with periodic loss has delivered. */
    static long transferStream() throws ProtocolException {
        var input = new StreamSender.Input() {
            @Override
            public int getReadableBytes() {
                return Datagram.MAX_STREAM_BYTES;
            }

            @Override
            public void readBytes(byte[] target, int offset, int length) {}
        };
        Queue<Datagram> datagrams = new ArrayDeque<>();
        var sender = new StreamSender(input, datagrams::add, RatePolicy.BACKGROUND, Datagram.WINDOW_SYMBOLS, 0);
        var receiver = new StreamReceiver(0);
        ByteBuf output = Unpooled.buffer();
        long deliveredBytes = 0;
        for (long nowNanos = 0, count = 0; count < DATAGRAM_COUNT; ) {
            nowNanos += sender.sendDatagrams(nowNanos);
            for (Datagram datagram = datagrams.poll(); datagram != null; datagram = datagrams.poll()) {
                if (++count % LOSS_PERIOD != 0) {
                    Acknowledgment reply = receiver.receiveDatagram(datagram, nowNanos, output.clear());
                    deliveredBytes += output.readableBytes();
                    if (reply != null) {
                        sender.receiveAcknowledgment(reply, nowNanos);
                    }
                }
            }
        }
        return deliveredBytes;
    }

    /** The processor's AES instructions are used only by optimized code, which many short records reach soonest. */
    static void encryptRecords() throws GeneralSecurityException {
        SecretKey key = KeyGenerator.getInstance("AES").generateKey();
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        ByteBuffer plaintext = ByteBuffer.allocate(MAX_RECORD_BYTES);
        ByteBuffer ciphertext = ByteBuffer.allocate(MAX_RECORD_BYTES + TAG_BYTES);
        ByteBuffer nonce = ByteBuffer.allocate(12);
        for (int index = 0; index < RECORD_COUNT; index++) {
            var parameters = new GCMParameterSpec(
                    Byte.SIZE * TAG_BYTES, nonce.putInt(0, index).array());
            cipher.init(Cipher.ENCRYPT_MODE, key, parameters);
            cipher.doFinal(
                    plaintext.clear().limit(index % 64 == 0 ? MAX_RECORD_BYTES : index % 256), ciphertext.clear());
            cipher.init(Cipher.DECRYPT_MODE, key, parameters);
            cipher.doFinal(ciphertext.flip(), plaintext.clear());
        }
    }
}
