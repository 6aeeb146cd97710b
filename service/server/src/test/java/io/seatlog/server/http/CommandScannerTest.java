package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Command;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommandScannerTest {
    private static final List<String> COMMANDS = List.of(
            "{\"requestId\":\"a-1\",\"operation\":\"hold\",\"seats\":[0,2147483647],\"owner\":7,\"ttlMs\":60000}",
            " {\"owner\": 9223372036854775807, \"seats\": [ 10 ], \"operation\": \"REFUND\", \"requestId\": \"\"}\r\n");

    private static final List<String> FRAGMENTS = List.of(
            "0", "9", "-", ".", "e", ",", ":", "\"", "\\", "]", "}", " ", "\f", "\0", "é", "null", ",\"owner\":1");

    @Test
    void readsTheUsualForms() throws InvalidInputException {
        for (String text : COMMANDS) {
            byte[] json = text.getBytes(ISO_8859_1);
            assertThat(CommandScanner.scanCommand(json)).isEqualTo(JsonCodec.parseAnyCommand(json));
        }
    }

    @Test
    void acceptsOnlyWhatJacksonReadsAsTheSameCommand() throws InvalidInputException {
        var random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int attempt = 0; attempt < 100_000; attempt++) {
            var text = new StringBuilder(COMMANDS.get(attempt % COMMANDS.size()));
            for (int editCount = random.nextInt(1, 3); editCount > 0; editCount--) {
                int start = random.nextInt(text.length() + 1);
                String fragment = random.nextInt(5) == 0 ? "" : FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
                text.replace(start, start + random.nextInt(random.nextBoolean() ? 2 : 20), fragment);
            }
            byte[] json = text.toString().getBytes(ISO_8859_1);
            Command command = CommandScanner.scanCommand(json);
            if (command != null) {
                acceptedCount++;
                assertThat(command).as("%s", text).isEqualTo(JsonCodec.parseAnyCommand(json));
            }
        }
        assertThat(acceptedCount).isGreaterThan(1_000);
    }
}
