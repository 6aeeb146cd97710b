package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs a JVM with the options that a replica gets. */
@Timeout(120)
class JvmOptionsTest {
    private static final int OUT_OF_MEMORY_EXIT_CODE = 3;

    /** Prints an option, and exits with 0 unless the exhaustion of the heap on another thread ends the process. */
    static final class Program {
        private Program() {}

        public static void main(String[] arguments) throws InterruptedException {
            var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            System.out.println("PerfDisableSharedMem="
                    + diagnostics.getVMOption("PerfDisableSharedMem").getValue());
            Thread.ofPlatform()
                    .start(() -> System.out.println(new long[1 << 28].length))
                    .join();
        }
    }

    @Test
    void outOfMemoryErrorEndsTheProcessAndNoStatisticsFileIsMapped() throws Exception {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ReplicaLauncher.readStandardJvmOptions());
        command.addAll(List.of("-Xmx512m", "-cp", System.getProperty("java.class.path"), Program.class.getName()));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(output).contains("PerfDisableSharedMem=true", "OutOfMemoryError");
        assertThat(process.waitFor()).isEqualTo(OUT_OF_MEMORY_EXIT_CODE);
    }
}
