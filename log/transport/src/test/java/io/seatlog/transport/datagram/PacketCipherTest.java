package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seatlog.transport.datagram.PacketCipher.Kind;
import java.util.Arrays;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class PacketCipherTest {
    private static final long CLOCK = 11;
    private static final long PAYLOAD = 0x1122334455667788L;

    private final PacketCipher sender = createCipher(1, Kind.DATAGRAM);
    private final PacketCipher receiver = createCipher(1, Kind.DATAGRAM);

    @Test
    void decryptsPacketsInAnyOrderAcrossKeyChange() {
        long boundary = 1L << 32;
        byte[] before = encryptPacket(boundary - 1);
        byte[] after = encryptPacket(boundary);
        assertThat(receiver.decryptPacket(after)).isEqualTo(Unpooled.copyLong(CLOCK, boundary, PAYLOAD));
        assertThat(receiver.decryptPacket(before)).isEqualTo(Unpooled.copyLong(CLOCK, boundary - 1, PAYLOAD));
        assertThat(ByteBufUtil.hexDump(before)).doesNotContain(Long.toHexString(PAYLOAD));
    }

    @Test
    void rejectsEveryChangedOrTruncatedPacket() {
        byte[] packet = encryptPacket(100);
        for (int index = 0; index < packet.length; index++) {
            byte[] changed = packet.clone();
            changed[index] ^= 1;
            assertThat(receiver.decryptPacket(changed)).isNull();
            assertThat(receiver.decryptPacket(Arrays.copyOf(packet, index))).isNull();
        }
        assertThat(receiver.decryptPacket(Arrays.copyOf(packet, 2_000))).isNull();
        assertThat(receiver.decryptPacket(packet)).isNotNull();
    }

    @Test
    void rejectsPacketOfOtherSessionOrDirection() {
        byte[] packet = encryptPacket(100);
        assertThat(createCipher(2, Kind.DATAGRAM).decryptPacket(packet)).isNull();
        assertThat(createCipher(1, Kind.ACKNOWLEDGMENT).decryptPacket(packet)).isNull();
    }

    @Test
    void refusesToReuseNonce() {
        encryptPacket(100);
        assertThatThrownBy(() -> encryptPacket(100)).hasMessage("the nonce is 100, expected more than 100");
    }

    private byte[] encryptPacket(long counter) {
        ByteBuf packet = sender.encryptPacket(
                output -> output.writeLong(CLOCK).writeLong(counter).writeLong(PAYLOAD), ByteBufAllocator.DEFAULT);
        byte[] bytes = ByteBufUtil.getBytes(packet);
        packet.release();
        return bytes;
    }

    private static PacketCipher createCipher(int secretByte, Kind kind) {
        byte[] secret = new byte[StreamKey.SECRET_BYTES];
        secret[0] = (byte) secretByte;
        return new PacketCipher(new StreamKey(7, new SecretKeySpec(secret, "Generic")), kind);
    }
}
