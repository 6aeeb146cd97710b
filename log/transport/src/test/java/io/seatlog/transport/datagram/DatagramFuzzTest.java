package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DatagramFuzzTest {
    /** Only a faulty peer could encrypt such packets. They may cause only a ProtocolException, which ends the stream. */
    @Property(seed = "1", tries = 300)
    void corruptPacketsCauseOnlyProtocolException(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Queue<Datagram> datagrams = new ArrayDeque<>();
        StreamSender sender = new StreamSender(() -> new byte[300], datagrams::add, StreamPolicy.BACKGROUND, 0);
        StreamReceiver receiver = new StreamReceiver(new MessageAssembler(1_000, _ -> {}), StreamPolicy.URGENT, 0);
        try {
            for (long nowNanos = 0; nowNanos < 400_000_000; nowNanos += 25_000_000) {
                assertThat(sender.sendDatagrams(nowNanos)).isPositive();
                for (Datagram datagram = datagrams.poll(); datagram != null; datagram = datagrams.poll()) {
                    ByteBuf packet = corruptPacket(datagram.encode(Unpooled.buffer()), 300, random);
                    Acknowledgment reply = random.nextInt(20) == 0
                            ? null
                            : receiver.receiveDatagram(Datagram.decode(packet), nowNanos);
                    if (reply != null) {
                        ByteBuf replyPacket = reply.encode(Unpooled.buffer());
                        assertThat(PacketCipher.OVERHEAD_BYTES + replyPacket.readableBytes())
                                .isLessThanOrEqualTo(Datagram.MAX_BYTES);
                        sender.receiveAcknowledgment(
                                Acknowledgment.decode(corruptPacket(replyPacket, 3, random)), nowNanos);
                    }
                }
            }
        } catch (ProtocolException e) {
            assertThat(e).hasMessageMatching("(datagram|symbol|acknowledgment|the acknowledgment) .*\\d.*");
        }
    }

    private static ByteBuf corruptPacket(ByteBuf packet, int oneIn, SplittableRandom random) {
        if (random.nextInt(oneIn) > 0) {
            return packet;
        }
        return switch (random.nextInt(8)) {
            case 0 -> packet.writerIndex(random.nextInt(packet.writerIndex()));
            case 1 -> packet.writeZero(random.nextInt(2_000));
            default -> packet.setByte(random.nextInt(Math.min(42, packet.writerIndex())), random.nextInt());
        };
    }
}
