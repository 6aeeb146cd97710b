package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the code blocks of the documentation. */
final class Manual {
    static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    private Manual() {}

    /** Returns the blocks that follow a {@code <!-- tested -->} line. There must be one. */
    static List<String> readTestedBlocks(String page, String language) throws IOException {
        return findBlocks(page, "<!-- tested -->\\s*```" + language);
    }

    /** @param language a regular expression */
    static List<String> readBlocks(String page, String language) throws IOException {
        return findBlocks(page, "```(?:" + language + ")");
    }

    private static List<String> findBlocks(String page, String opening) throws IOException {
        List<String> blocks = Pattern.compile(opening + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(ROOT.resolve("docs").resolve(page)))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(blocks).as(page).isNotEmpty();
        return blocks;
    }

    /** Returns the lines of a console block that start with "$ ", without that prefix. */
    static List<String> listCommands(String block) {
        return block.lines()
                .filter(line -> line.startsWith("$ "))
                .map(line -> line.substring(2))
                .toList();
    }

    /** Compares with the other lines of the block, except for the IDs, times and cursors, which differ on each run. */
    static void assertOutputMatches(String output, String block) {
        assertThat(normalizeOutput(output)).as(block).isEqualTo(normalizeOutput(block.replaceAll("(?m)^\\$ .*", "")));
    }

    private static List<String> normalizeOutput(String output) {
        return output.replaceAll("[0-9a-f]{8}-[0-9a-f-]{27}", "ID")
                .replaceAll("\\d{13}|\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z|[\\d,]+ ms ago|(?<=stalenessMs\":)\\d+", "TIME")
                .replaceAll("cursor \\S+", "CURSOR")
                .lines()
                .filter(line -> !line.isBlank())
                .toList();
    }
}
