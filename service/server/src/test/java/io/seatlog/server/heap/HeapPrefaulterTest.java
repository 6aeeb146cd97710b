package io.seatlog.server.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Tag("slow")
class HeapPrefaulterTest {
    private static final long MIB = 1 << 20;

    @Test
    void targetFollowsSoftLimitUpToTwiceTheCommittedHeap() {
        assertThat(HeapPrefaulter.computeTargetBytes(128 * MIB, 2_048 * MIB, Long.MAX_VALUE))
                .isEqualTo(272 * MIB);
        assertThat(HeapPrefaulter.computeTargetBytes(1_500 * MIB, 2_048 * MIB, Long.MAX_VALUE))
                .isEqualTo(2_176 * MIB);
        assertThat(HeapPrefaulter.computeTargetBytes(3_200 * MIB, 2_048 * MIB, Long.MAX_VALUE))
                .isEqualTo(3_400 * MIB);
    }

    @Test
    void leadsOfFiveReplicasFitTheFreeMemoryOfOneMachine() {
        long committedBytes = 1_024 * MIB;
        long freeBytes = 600 * MIB;

        long leadBytes = HeapPrefaulter.computeTargetBytes(committedBytes, 2_048 * MIB, freeBytes) - committedBytes;

        assertThat(5 * leadBytes).isPositive().isLessThan(freeBytes);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void populatesHeapFileUpToMaximumHeapAndPreservesObjects() throws Exception {
        Runtime.Version kernel =
                Runtime.Version.parse(System.getProperty("os.version").replaceFirst("(\\d+\\.\\d+).*", "$1.1"));
        assumeTrue(kernel.compareTo(Runtime.Version.parse("5.14")) >= 0, "MADV_POPULATE_READ needs Linux 5.14");
        assertThat(measureAllocatedMib()).isBetween(144L, 160L);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void systemPropertyDisablesPrefaulting() throws Exception {
        assertThat(measureAllocatedMib("-Dseatlog.heap.prefault=false")).isLessThan(128);
    }

    @Test
    void otherCollectorNeedsNoHeapFile() throws Exception {
        assertThat(measureAllocatedMib("-XX:-UseZGC", "-XX:+UseSerialGC")).isZero();
    }

    private static long measureAllocatedMib(String... jvmOptions) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-XX:-UseNUMA",
                "-Xms16m",
                "-Xmx160m",
                "--enable-native-access=ALL-UNNAMED"));
        command.addAll(List.of(jvmOptions));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), PrefaultProgram.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return Long.parseLong(output.lines().toList().getLast()) * 512 / MIB;
    }

    /** Allocates while it prefaults beyond the maximum heap, and prints the heap file's count of 512-byte blocks. */
    static final class PrefaultProgram {
        private static final int ARRAY_COUNT = 256;

        private PrefaultProgram() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            Thread prefaulter = Thread.ofPlatform().start(() -> HeapPrefaulter.prefaultHeap(1_024 * MIB, () -> false));
            byte[][] arrays = new byte[ARRAY_COUNT][];
            for (int seed = 0; seed < ARRAY_COUNT; seed++) {
                arrays[seed] = generateArray(seed);
            }
            prefaulter.join();
            HeapPrefaulter.collapseCommittedHeap(() -> false);
            for (int seed = 0; seed < ARRAY_COUNT; seed++) {
                assertThat(arrays[seed]).isEqualTo(generateArray(seed));
            }
            var link = HeapFile.findLink();
            if (link.isEmpty()) {
                System.out.println(0);
                return;
            }
            String path = link.get()
                    .toString()
                    .replace("self", Long.toString(ProcessHandle.current().pid()));
            System.exit(new ProcessBuilder("stat", "-L", "-c", "%b", path)
                    .inheritIO()
                    .start()
                    .waitFor());
        }

        private static byte[] generateArray(int seed) {
            byte[] array = new byte[64 << 10];
            new Random(seed).nextBytes(array);
            return array;
        }
    }
}
