package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs JVMs with the options that a replica gets. */
@Timeout(120)
@Tag("slow")
class JvmOptionsTest {
    private static final int OUT_OF_MEMORY_EXIT_CODE = 3;
    private static final int PIPE_CAPACITY_BYTES = 64 << 10;

    private Process process;

    /** Prints an option, and exits with 0 unless the exhaustion of the heap on another thread ends the process. */
    static final class HeapExhaustionProgram {
        private HeapExhaustionProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            System.out.println("PerfDisableSharedMem="
                    + diagnostics.getVMOption("PerfDisableSharedMem").getValue());
            Thread.ofPlatform()
                    .start(() -> System.out.println(new long[1 << 28].length))
                    .join();
        }
    }

    /** Runs collections whose log output is many times the capacity of a pipe, and then prints a line. */
    static final class CollectionProgram {
        private static final int COLLECTION_COUNT = 100;
        private static final String FINAL_LINE = "collections finished";

        private CollectionProgram() {}

        public static void main(String[] arguments) {
            for (int index = 0; index < COLLECTION_COUNT; index++) {
                System.gc();
            }
            System.out.println(FINAL_LINE);
        }
    }

    @AfterEach
    void killProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    @Test
    void outOfMemoryErrorEndsTheProcessAndNoStatisticsFileIsMapped() throws Exception {
        process = createProcessBuilder(HeapExhaustionProgram.class)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(output).contains("PerfDisableSharedMem=true", "OutOfMemoryError");
        assertThat(process.waitFor()).isEqualTo(OUT_OF_MEMORY_EXIT_CODE);
    }

    /** A full pipe blocks every write until it is read, which is the worst case of a saturated disk. */
    @Test
    void blockedLogOutputStopsNoSafepoint() throws Exception {
        process = createProcessBuilder(CollectionProgram.class, "-Xlog:gc*,safepoint*:stderr")
                .start();

        assertThat(CompletableFuture.supplyAsync(
                        () -> process.inputReader(UTF_8).lines().findFirst()))
                .succeedsWithin(Duration.ofSeconds(60))
                .isEqualTo(Optional.of(CollectionProgram.FINAL_LINE));
        // Proves that the pipe was full, and that safepoints were logged.
        String log = new String(process.getErrorStream().readAllBytes(), UTF_8);
        assertThat(log.length()).isGreaterThan(4 * PIPE_CAPACITY_BYTES);
        assertThat(log).contains("Safepoint");
    }

    private static ProcessBuilder createProcessBuilder(Class<?> program, String... jvmOptions) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ReplicaLauncher.readStandardJvmOptions());
        command.addAll(List.of(jvmOptions));
        command.addAll(List.of("-Xmx512m", "-cp", System.getProperty("java.class.path"), program.getName()));
        return new ProcessBuilder(command);
    }
}
