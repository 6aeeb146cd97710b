package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class AesGcmTest {
    private static final int MAX_PAYLOAD_BYTES =
            PacketCipher.MAX_PACKET_BYTES - AesGcm.HEADER_BYTES - AesGcm.TAG_BYTES;

    @Test
    void openSslAndTheJdkWriteAndAcceptTheSamePackets() {
        assumeTrue(OpenSslAesGcm.isAvailable(), "the system has no libcrypto.so.3");
        PacketCipher[] senders = {createCipher(JdkAesGcm::new), createCipher(OpenSslAesGcm::new)};
        PacketCipher[] receivers = {createCipher(JdkAesGcm::new), createCipher(OpenSslAesGcm::new)};
        var random = new SplittableRandom(1);
        for (int length = 0; length <= MAX_PAYLOAD_BYTES; length++) {
            byte[] payload = new byte[length];
            random.nextBytes(payload);
            // The key changes every 256 packets.
            ByteBuf content = Unpooled.buffer()
                    .writeLong(random.nextLong())
                    .writeLong((long) length << 24)
                    .writeBytes(payload);
            byte[] packet = encryptContent(senders[0], content);
            byte[] changed = packet.clone();
            changed[random.nextInt(packet.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));

            assertThat(encryptContent(senders[1], content)).isEqualTo(packet);
            for (PacketCipher receiver : receivers) {
                assertThat(receiver.decryptPacket(changed)).isNull();
                assertThat(receiver.decryptPacket(packet)).isEqualTo(content);
            }
        }
    }

    private static byte[] encryptContent(PacketCipher cipher, ByteBuf content) {
        return ByteBufUtil.getBytes(
                cipher.encryptPacket(output -> output.writeBytes(content.duplicate()), (int size) -> Unpooled.buffer(size)));
    }

    private static PacketCipher createCipher(AesGcm.Factory factory) {
        var key = new StreamKey(7, new SecretKeySpec(new byte[StreamKey.SECRET_BYTES], "Generic"));
        return new PacketCipher(key, PacketCipher.Kind.DATAGRAM, factory);
    }
}
