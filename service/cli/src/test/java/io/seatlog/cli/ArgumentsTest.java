package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every command here fails before it opens a connection or starts a process. */
class ArgumentsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    hodl                                         | 2 | 'hodl'
                    hold 1 --config DIR                          | 2 | --owner
                    hold 1 --owner 1 --version 2 --config DIR    | 2 | '--version'
                    hold one --owner 1 --config DIR              | 2 | 'one'
                    hold 1 --owner 1 --ttl 600 --config DIR      | 2 | '--ttl': '600' is not a number with a unit
                    hold 1 --owner 1 --ttl 2d --config DIR       | 2 | '--ttl': '2d' is out of range, expected 1ms to 24h
                    watch --duration 99999999d --config DIR      | 2 | expected at most 36500d
                    verify-backup DIR                            | 1 | no such file
                    hold 1 --owner 1 --request-id x --config DIR | 2 | '--request-id'
                    get 1 --config DIR                           | 1 | no such file
                    server --config DIR --name a --data-dir DIR  | 1 | no such file
                    cluster --data-dir DIR --replicas 12         | 2 | replicas is 12, expected 1 to 9
                    cluster --data-dir DIR --base-port 65400     | 2 | base port is 65400
                    cluster --data-dir DIR --loss 5              | 2 | loss_ratio = 5.0
                    cluster --data-dir DIR --loss-burst-length 0 | 2 | loss_burst_length = 0.0
                    cluster --data-dir DIR --wan five            | 2 | wan is "five"
                    cluster --data-dir DIR --seats 0             | 2 | seat_count = 0
                    bench --config c --region tokyo              | 2 | --region requires --start-at
                    bench --region tokyo --start-at 1            | 2 | --region requires --config
                    bench --fault-kinds kill                     | 2 | --fault-kinds requires --random-faults
                    bench --random-faults 0 --fault-kinds cut    | 2 | --random-faults is 0; expected 1 to 1000
                    bench --random-faults 1 --fault-kinds crash  | 2 | 'crash'
                    """)
    void namesTheCauseWithoutAStackTrace(
            String commandLine, int expectedExitCode, String expectedMessage, @TempDir Path directory) {
        CliResult result = CliResult.runCommand(Arrays.stream(commandLine.split(" "))
                .map(argument -> argument.equals("DIR") ? directory.resolve("new") : argument)
                .toArray());
        assertThat(result.errors())
                .startsWith("seatlog: ")
                .contains(expectedMessage)
                .doesNotContain("Exception", "\tat ");
        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.output()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--help", "help", "generate-completion"})
    void listsEverySubcommand(String argument) {
        assertThat(CliResult.runCommand(argument).output()).contains("demo", "refund", "verify-backup", "bench");
    }

    @ParameterizedTest
    @CsvSource({"250ms, 250", "1.5s, 1500", "10M, 600000", "2 h, 7200000", "1h30m, 5400000", "1d 2min 5ms, 86520005"})
    void parsesDurations(String text, long expectedMillis) {
        assertThat(new DurationConverter().convert(text)).isEqualTo(Duration.ofMillis(expectedMillis));
    }
}
