package io.seatlog.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ByteEncodingTest {
    /** The padding selects between the word-wide and the bytewise decoders. */
    @Property(tries = 3000, seed = "1")
    void roundTripsEveryEncoding(
            @ForAll long bits, @ForAll @IntRange(max = 63) int shift, @ForAll @IntRange(max = 9) int paddingBytes) {
        long value = bits >> shift;
        int byteCount = ByteWriter.countUnsignedBytes(value);
        var writer = new ByteWriter(0);
        writer.writeUnsigned(value, byteCount);
        writer.writeLong(value);
        writer.writeUnsigned(value, byteCount);
        writer.writeSignedVarint(value);
        writer.writeVarint(value);
        writer.writeBytes(new byte[paddingBytes], 0, paddingBytes);

        ByteReader reader = ByteReader.wrap(writer.toByteArray());

        assertThat(reader.readUnsigned(byteCount)).isEqualTo(value);
        assertThat(reader.readLong()).isEqualTo(value);
        assertThat(reader.readUnsigned(byteCount)).isEqualTo(value);
        assertThat(reader.readSignedVarint()).isEqualTo(value);
        assertThat(reader.readVarint()).isEqualTo(value);
        assertThat(reader.getRemaining()).isEqualTo(paddingBytes);
    }

    @Test
    void writesGoldenBytes() {
        var writer = new ByteWriter(1);
        writer.writeVarint(300);
        writer.writeSignedVarint(-2);
        writer.writeUnsigned(0x010203, 3);
        writer.writeUnsigned(0xFF, 0);
        writer.writeLong(5);

        assertThat(writer.toByteArray()).asHexString().isEqualTo("AC02" + "03" + "010203" + "0000000000000005");
    }

    @Test
    void rejectsReadsPastTheLimit() {
        byte[] data = HexFormat.of().parseHex("80808001000000000000000000");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ByteReader().reset(data, 0, 3).readVarint())
                .withMessageContaining("input ends at 3");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ByteReader().reset(data, 2, 9).readLong())
                .withMessageContaining("expected 8 bytes at offset 2");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ByteReader.wrap(data).readCount())
                .withMessageContaining("count 2097152 exceeds");
    }

    @Test
    void rejectsOverlongVarint() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ByteReader.wrap(HexFormat.of().parseHex("80".repeat(11)))
                        .readVarint())
                .withMessageContaining("longer than 10 bytes");
    }

    @Property(seed = "1")
    void skipsAndCopiesVarintsWithinTheLimit(@ForAll long seed) {
        var random = new Random(seed);
        var output = new ByteWriter(1);
        int count = random.nextInt(12);
        for (int index = 0; index < count; index++) {
            output.writeVarint(random.nextLong() >>> random.nextInt(Long.SIZE));
        }
        byte[] varints = output.toByteArray();
        byte[] data = Arrays.copyOf(varints, varints.length + random.nextInt(20));
        var input = ByteReader.wrap(data);
        input.skipVarints(count);
        assertThat(input.getPosition()).isEqualTo(varints.length);

        var copy = new ByteWriter(1);
        input.reset(data, 0, varints.length).copyRemainingTo(copy);
        assertThat(copy.toByteArray()).isEqualTo(varints);

        input.reset(data, 0, Math.max(0, varints.length - 1)).skipVarints(count - 1);
        assertThatThrownBy(input::readVarint).isInstanceOf(IllegalArgumentException.class);
    }
}
