package io.seatlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;

/** Runs other programs. A test that lacks one is skipped, unless the property seatlog.requireTools is set. */
final class Programs {

    private Programs() {}

    /** Returns the standard output of a bash script, which must succeed. */
    static String runScript(Path directory, Map<String, String> environment, String script)
            throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile(directory, "output", ".log");
        Path errorFile = Files.createTempFile(directory, "errors", ".log");
        var builder = new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
                .directory(directory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().putAll(Map.of("no_proxy", "127.0.0.1", "PYTHONDONTWRITEBYTECODE", "1"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            assertThat(process.waitFor())
                    .as(() -> script + "\n" + readFile(outputFile) + readFile(errorFile))
                    .isZero();
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        return readFile(outputFile);
    }

    private static String readFile(Path file) {
        return contentOf(file.toFile(), UTF_8);
    }

    static void requirePrograms(String... programs) {
        for (String program : programs) {
            requireInstalled(
                    Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                            .anyMatch(entry -> Files.isExecutable(Path.of(entry, program))),
                    "install " + program);
        }
    }

    static void requireInstalled(boolean isInstalled, String remedy) {
        assumeTrue(isInstalled || Boolean.getBoolean("seatlog.requireTools"), remedy);
        assertThat(isInstalled).as(remedy).isTrue();
    }
}
