package io.seatlog.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchTest {
    private record PlainCommand(long idHigh, long idLow, List<Long> keys, String payload) {}

    private static final PlainCommand EXAMPLE = new PlainCommand(1, 2, List.of(300L, 299L), "ab");

    private static Batch encodeCommands(List<PlainCommand> commands) {
        var builder = new BatchBuilder();
        commands.forEach(command -> addCommand(builder, command));
        return builder.build();
    }

    private static void addCommand(BatchBuilder builder, PlainCommand command) {
        var payload = new ByteWriter(8);
        command.payload.chars().forEach(payload::writeByte);
        long[] keys = command.keys.stream().mapToLong(Long::longValue).toArray();
        builder.addCommand(command.idHigh, command.idLow, keys, keys.length, payload);
    }

    private static List<PlainCommand> decodeCommands(BatchReader reader, Batch batch) {
        reader.load(batch);
        List<PlainCommand> commands = new ArrayList<>();
        for (int index = 0; index < batch.commandCount(); index++) {
            Command command = reader.moveTo(index);
            var payload = new StringBuilder();
            for (ByteReader input = command.readPayload(); input.getRemaining() > 0; ) {
                payload.append((char) input.readByte());
            }
            List<Long> keys = IntStream.range(0, command.getKeyCount())
                    .mapToObj(command::getKey)
                    .toList();
            commands.add(
                    new PlainCommand(command.getRequestIdHigh(), command.getRequestIdLow(), keys, payload.toString()));
        }
        return commands;
    }

    @Property(tries = 200, seed = "1")
    void splitsAndConcatenatesWithoutLoss(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<PlainCommand> commands = Stream.generate(() -> new PlainCommand(
                        random.nextLong(),
                        random.nextLong(),
                        random.longs(random.nextInt(6))
                                .mapToObj(key -> key >> random.nextInt(64))
                                .toList(),
                        "p".repeat(random.nextInt(200))))
                .limit(random.nextInt(40))
                .toList();
        Batch batch = encodeCommands(commands);
        int splitIndex = random.nextInt(commands.size() + 1);
        var reader = new BatchReader().load(batch);
        Batch head = reader.copyCommands(0, splitIndex);
        Batch tail = reader.copyCommands(splitIndex, commands.size());

        assertThat(Arrays.stream(reader.getAllKeys(), 0, reader.getTotalKeyCount()))
                .isEqualTo(commands.stream()
                        .flatMap(command -> command.keys.stream())
                        .toList());
        assertThat(decodeCommands(reader, batch)).isEqualTo(commands);
        assertThat(decodeCommands(reader, tail)).isEqualTo(commands.subList(splitIndex, commands.size()));
        assertThat(Batch.concatenate(List.of(head, tail))).isEqualTo(batch);
    }

    @Property(tries = 3_000, seed = "2")
    void judgesDamagedBatchLikeBytewiseDecoding(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        byte[] data = encodeCommands(Collections.nCopies(4, new PlainCommand(1, 2, List.of(9L, 8L), "p".repeat(12))))
                .data();
        int start = random.nextInt(data.length);
        for (int offset = start; offset < Math.min(data.length, start + random.nextInt(1, 40)); offset++) {
            data[offset] = (byte) (random.nextInt(4) == 0 ? random.nextInt(4) : random.nextInt(128, 256));
        }
        var batch = new Batch(data, 4);
        List<PlainCommand> expected;
        try {
            expected = decodeBytewise(batch);
        } catch (IllegalArgumentException _) {
            assertThatIllegalArgumentException().isThrownBy(() -> new BatchReader().load(batch));
            return;
        }
        assertThat(decodeCommands(new BatchReader(), batch)).isEqualTo(expected);
    }

    private static List<PlainCommand> decodeBytewise(Batch batch) {
        var input = ByteReader.wrap(batch.data());
        List<PlainCommand> commands = new ArrayList<>();
        while (commands.size() < batch.commandCount()) {
            long idHigh = input.readLong();
            long idLow = input.readLong();
            List<Long> keys = new ArrayList<>();
            for (int keyCount = input.readCount(); keys.size() < keyCount; ) {
                keys.add(input.readSignedVarint() + (keys.isEmpty() ? 0 : keys.getLast()));
            }
            commands.add(new PlainCommand(
                    idHigh, idLow, keys, new String(input.readBytes(input.readCount()), StandardCharsets.ISO_8859_1)));
        }
        if (input.getRemaining() > 0) {
            throw new IllegalArgumentException(input.getRemaining() + " bytes remain");
        }
        return commands;
    }

    @Test
    void rejectsKeyOfElevenBytesAtLoad() {
        byte[] data = HexFormat.of().parseHex("00".repeat(16) + "01" + "80".repeat(10) + "01" + "20" + "00".repeat(32));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new BatchReader().load(new Batch(data, 1)))
                .withMessageContaining("longer than 10 bytes");
    }

    @Test
    void writesGoldenBytes() {
        assertThat(encodeCommands(List.of(EXAMPLE)).data())
                .asHexString()
                .isEqualTo("0000000000000001" + "0000000000000002" + "02D80401" + "026162");
    }

    @Test
    void rejectsWrongLengthOrCommandCount() {
        byte[] data = encodeCommands(List.of(EXAMPLE, EXAMPLE)).data();
        List<Batch> malformedBatches = new ArrayList<>();
        IntStream.of(-1, 1, 3, Integer.MAX_VALUE).forEach(count -> malformedBatches.add(new Batch(data, count)));
        IntStream.rangeClosed(0, data.length + 1)
                .filter(length -> length != data.length)
                .forEach(length -> malformedBatches.add(new Batch(Arrays.copyOf(data, length), 2)));

        for (Batch batch : malformedBatches) {
            assertThatIllegalArgumentException().as("%s", batch).isThrownBy(() -> new BatchReader().load(batch));
        }
    }

    @Test
    void rejectsOversizedCommandAndKeepsEarlierOnes() {
        var builder = new BatchBuilder();
        addCommand(builder, EXAMPLE);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> addCommand(builder, new PlainCommand(1, 2, List.of(), "p".repeat(65_536))))
                .withMessage("command has 65556 bytes; the limit is 65536");
        assertThat(builder.build()).isEqualTo(encodeCommands(List.of(EXAMPLE)));
        assertThat(builder.build().commandCount()).isZero();
    }
}
