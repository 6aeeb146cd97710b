package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.command.ResultsBuilder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ResultEntriesTest {
    private final ResultEntries encoder = new ResultEntries();

    @Property(tries = 200, seed = "1")
    void decodesExactlyTheExecutedResults(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var results = new ResultsBuilder();
        List<String> expected = new ArrayList<>();
        for (int commandIndex = random.nextInt(3); commandIndex < 300; commandIndex += random.nextInt(1, 3)) {
            byte[] result = new byte[random.nextInt(10) == 0 ? random.nextInt(300) : random.nextInt(12)];
            for (int index = 0; index < result.length; index++) {
                result[index] = (byte) (random.nextInt(8) == 0 ? random.nextInt() : 0);
            }
            Outcome outcome = random.nextInt(5) == 0 ? Outcome.DUPLICATE : Outcome.EXECUTED;
            results.addEntry(commandIndex, outcome).writeBytes(result, 0, result.length);
            if (outcome == Outcome.EXECUTED) {
                expected.add(commandIndex + ":" + HexFormat.of().formatHex(result));
            }
        }
        var output = new ByteWriter(8);
        encoder.writeEntries(results.buildResults(), output);

        List<String> decoded = new ArrayList<>();
        new ResultEntries()
                .readEntries(
                        ByteReader.wrap(output.toByteArray()),
                        (commandIndex, data, start, byteCount) -> decoded.add(
                                commandIndex + ":" + HexFormat.of().formatHex(data, start, start + byteCount)));
        assertThat(decoded).isEqualTo(expected);
    }

    @Test
    void writesRepeatedShortResultInOneByte() {
        var results = new ResultsBuilder();
        for (int commandIndex = 0; commandIndex < 100; commandIndex++) {
            results.addEntry(commandIndex, Outcome.EXECUTED).writeLong(1_800_000_000_000L);
        }
        var output = new ByteWriter(8);

        encoder.writeEntries(results.buildResults(), output);

        assertThat(output.getLength()).isEqualTo(100 + Long.BYTES);
    }
}
