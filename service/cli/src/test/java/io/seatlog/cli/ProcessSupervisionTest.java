package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import io.seatlog.server.SupervisedScheduler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(120)
@Tag("slow")
class ProcessSupervisionTest {
    @TempDir
    Path directory;

    /** Exits with 0 if it survives its task. */
    static final class FailingProgram {
        private FailingProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            ProcessSupervision.haltOnUncaughtException();
            var _ = new SupervisedScheduler("sampler")
                    .scheduleWithFixedDelay(() -> Integer.parseInt("planted"), 0, 1, TimeUnit.SECONDS);
            Thread.sleep(60_000);
        }
    }

    @Test
    void exceptionInAPeriodicTaskEndsTheProcess() throws Exception {
        String output = Programs.runScript(
                directory,
                Map.of("CLASSPATH", System.getProperty("java.class.path")),
                "%s/bin/java '%s' 2>&1 || echo exit code $?"
                        .formatted(System.getProperty("java.home"), FailingProgram.class.getName()));

        assertThat(output).contains("The thread sampler has failed", "planted", "exit code 1");
    }

    @Test
    void failureOfARunningReplicaIsNoInvalidInput() {
        var failure = new ExecutionException(new IllegalArgumentException("planted"));
        CommandLine commandLine = SeatlogCommand.createCommandLine("server");

        assertThat(new ErrorReporter()
                        .handleExecutionException(
                                ProcessSupervision.convertRuntimeFailure(failure),
                                commandLine,
                                commandLine.parseArgs("--help")))
                .isEqualTo(ExitCode.ERROR);
    }

    @ParameterizedTest(name = "without native libraries: {0}")
    @ValueSource(booleans = {false, true})
    void replicaWritesItsFeedAndLeavesNoTemporaryFile(boolean lacksNativeLibraries) throws Exception {
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        Path dataDirectory = directory.resolve("data");
        var options = LocalClusterOptions.DEFAULTS
                .withReplicaCount(1)
                .withSetting(Setting.WARMUP_MS, 0)
                .withJvmOptions(List.of(
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-Dio.netty.transport.noNative=" + lacksNativeLibraries,
                        lacksNativeLibraries ? "-Dio.airlift.compress.v3.disable-native=true" : "-ea"));

        try (var _ = LocalCluster.open(dataDirectory, options)) {
            TestDeployment.requireSuccess(
                    CliResult.runCommand("hold", "1", "--owner", "42", "--timeout", "60s", "--config", dataDirectory));
            while (!CliResult.runCommand("member", "list", "--config", dataDirectory)
                    .output()
                    .contains("complete")) {
                Thread.sleep(100);
            }
        }

        assertThat(temporaryDirectory).isEmptyDirectory();
    }
}
