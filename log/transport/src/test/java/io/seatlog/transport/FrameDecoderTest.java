package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

@Tag("slow")
class FrameDecoderTest {
    @Property(seed = "1", tries = 300)
    void decodesTheSameFramesHoweverTheStreamIsSplit(
            @ForAll @Size(max = 20) List<@IntRange(max = 3_000) Integer> lengths, @ForAll long seed)
            throws ProtocolException {
        List<byte[]> decoded = new ArrayList<>();
        decodeInChunks(encodeFrames(lengths), new Random(seed), decoded);
        assertThat(decoded).hasSameSizeAs(lengths);
        for (int index = 0; index < lengths.size(); index++) {
            assertThat(decoded.get(index)).isEqualTo(TestCluster.createMessage(lengths.get(index)));
        }
    }

    @Property(seed = "2", tries = 1_000)
    void decodesPrefixOfCorruptStreamAndRejectsOnlyInvalidLength(
            @ForAll @Size(min = 1, max = 10) List<@IntRange(max = 20) Integer> lengths, @ForAll long seed) {
        Random random = new Random(seed);
        byte[] stream = encodeFrames(lengths);
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            stream[random.nextInt(stream.length)] = (byte) random.nextInt();
        }
        List<byte[]> decoded = new ArrayList<>();
        boolean isRejected = false;
        try {
            decodeInChunks(stream, random, decoded);
        } catch (ProtocolException e) {
            isRejected = true;
        }
        ByteBuf rest = Unpooled.wrappedBuffer(stream);
        for (byte[] message : decoded) {
            ByteBuf encoded = FrameWriter.encodeFrame(message, Unpooled.buffer());
            assertThat(rest.readSlice(encoded.readableBytes())).isEqualTo(encoded);
        }
        boolean hasHeader = rest.readableBytes() >= FrameWriter.HEADER_BYTES;
        long nextLength = hasHeader ? rest.getUnsignedInt(rest.readerIndex()) : 0;
        assertThat(isRejected).isEqualTo(nextLength > Transport.MAX_MESSAGE_BYTES);
        assertThat((long) rest.readableBytes()).isLessThan(FrameWriter.HEADER_BYTES + nextLength);
    }

    private static byte[] encodeFrames(List<Integer> lengths) {
        ByteBuf output = Unpooled.buffer();
        for (int index = 0; index < lengths.size(); index++) {
            FrameWriter.encodeFrame(TestCluster.createMessage(lengths.get(index)), output);
        }
        return ByteBufUtil.getBytes(output);
    }

    private static void decodeInChunks(byte[] stream, Random random, List<byte[]> decoded) throws ProtocolException {
        FrameDecoder decoder = new FrameDecoder();
        ByteBuf input = Unpooled.wrappedBuffer(stream);
        while (input.isReadable()) {
            int length = random.nextInt(random.nextBoolean() ? 14 : 5_000);
            ByteBuf chunk = input.readSlice(Math.min(input.readableBytes(), length));
            for (byte[] message = decoder.decode(chunk); message != null; message = decoder.decode(chunk)) {
                decoded.add(message);
            }
        }
    }
}
