package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Checks the command lines, the sample files and the source excerpts of the documentation. */
@Timeout(180)
class DocumentedCommandsTest {
    private static final Pattern COMMAND_LINE =
            Pattern.compile("(?m)(?:^|\\$ |-u seatlog )(?:bin/)?seatlog +([^#|;&>\n]+)");

    private static final Pattern INLINE_INSTRUCTION = Pattern.compile("`seatlog ([^`]+ --wait [^`]+)`");

    @TempDir
    Path directory;

    private static List<String> splitWords(String text) {
        return Splitter.on(' ').omitEmptyStrings().splitToList(text);
    }

    @Test
    void clientCommandsPrintTheDocumentedOutput() throws Exception {
        try (var cluster = new InProcessCluster(directory, 100, 1, "sydney")) {
            runConsoleBlocks("cli.md");
            cluster.waitForCurrentSeatMap(0);
            runConsoleBlocks("feed.md");
        }
    }

    private void runConsoleBlocks(String page) throws IOException {
        for (String block : Manual.readTestedBlocks(page, "console")) {
            var output = new StringBuilder();
            for (String command : Manual.listCommands(block)) {
                List<Object> arguments = new ArrayList<>(splitWords(command.replaceFirst("^bin/seatlog", "")));
                arguments.addAll(List.of("--config", directory, "--timeout", "60s"));
                CliResult result = CliResult.runCommand(arguments.toArray());
                output.append(result.output()).append(result.errors());
            }
            Manual.assertOutputMatches(output.toString(), block);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "../README.md",
                "bench.md",
                "cli.md",
                "deployment.md",
                "feed.md",
                "membership.md",
                "operations.md"
            })
    void commandLinesHaveValidOptions(String page) throws IOException {
        List<String> commandLines = COMMAND_LINE
                .matcher(String.join("", Manual.readBlocks(page, "sh|console")))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(commandLines).isNotEmpty();
        for (String commandLine : commandLines) {
            String[] arguments = splitWords(commandLine).toArray(String[]::new);
            assertThatCode(() -> SeatlogCommand.createCommandLine(arguments).parseArgs(arguments))
                    .as(commandLine)
                    .doesNotThrowAnyException();
        }
    }

    /** These pages never set SEATLOG_CONFIG. */
    @ParameterizedTest
    @ValueSource(strings = {"deployment.md", "membership.md", "operations.md"})
    void runbookCommandsNameTheirCluster(String page) throws IOException {
        String text = Files.readString(Manual.ROOT.resolve("docs").resolve(page));
        Stream.concat(
                        COMMAND_LINE
                                .matcher(String.join("", Manual.readBlocks(page, "sh|console")))
                                .results(),
                        INLINE_INSTRUCTION.matcher(text).results())
                .map(match -> splitWords(match.group(1)))
                .forEach(words -> {
                    CommandLine command = SeatlogCommand.createCommandLine(words.toArray(String[]::new));
                    for (String word : words) {
                        command = command.getSubcommands().getOrDefault(word, command);
                    }
                    if (command.getCommandSpec().findOption("--config") != null) {
                        assertThat(words).contains("--config");
                    }
                });
    }

    @Test
    void credentialCommandsRunAsWritten() throws Exception {
        TestDeployment.createWithTls(directory).close();
        String launcher = "seatlog() { '%s/bin/java' -cp \"$TEST_CLASS_PATH\" %s \"$@\"; }\n"
                .formatted(System.getProperty("java.home"), SeatlogCommand.class.getName());

        String output = Programs.runScript(
                directory,
                Map.of("TEST_CLASS_PATH", System.getProperty("java.class.path")),
                launcher + String.join("", Manual.readTestedBlocks("deployment.md", "sh")));

        assertThat(output).contains("checkout");
        assertThat(directory.resolve("renewed/ca.pem")).isRegularFile();
        String fileTable = Files.readString(Manual.ROOT.resolve("docs/deployment.md"));
        try (Stream<Path> files = Files.list(directory.resolve("security"))) {
            assertThat(files.map(file -> file.getFileName().toString().replaceFirst("sydney|tokyo|frankfurt", "NAME")))
                    .contains("tokens")
                    .filteredOn(name -> !name.endsWith(".lock"))
                    .allMatch(name -> fileTable.matches("(?s).*\n\\|[^|]*`security/" + name + "`.*"));
        }
    }

    @Test
    void sampleFilesLoad() throws IOException {
        Path configFile = directory.resolve("cluster.toml");
        for (String block : Manual.readTestedBlocks("configuration.md", "toml")) {
            assertThat(ConfigFile.loadConfig(Files.writeString(configFile, block))
                            .security())
                    .isPresent();
        }
        for (String block : Manual.readTestedBlocks("bench.md", "csv")) {
            assertThat(FaultSchedule.parse(block).getFaults())
                    .hasSize((int) block.lines().count() - 1);
        }
    }

    @Test
    void embeddingExcerptsAreLinesOfTheTestedLedger() throws IOException {
        var sources = new StringBuilder();
        try (var files = Files.walk(Manual.ROOT.resolve("examples/ledger/src"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                sources.append(CharMatcher.whitespace().removeFrom(Files.readString(file)));
            }
        }
        assertThat(String.join("", Manual.readBlocks("embedding.md", "java")).lines())
                .allMatch(line -> sources.indexOf(CharMatcher.whitespace().removeFrom(line)) >= 0);
    }
}
