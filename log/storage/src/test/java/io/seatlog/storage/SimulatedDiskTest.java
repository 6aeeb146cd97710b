package io.seatlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    @Test
    void crashProducesEveryKindOfTornWriteReproducibly() {
        List<String> outcomes = listOverwriteOutcomes();
        assertThat(outcomes).contains("11/11", "22/22", "21/11", "22/20", "11/22");
        assertThat(listOverwriteOutcomes()).isEqualTo(outcomes);
    }

    @Test
    void crashKeepsAnySubsetOfDirectoryChanges() {
        var outcomes = LongStream.range(0, 200).mapToObj(seed -> {
            var disk = new SimulatedDisk(seed);
            disk.create("a");
            disk.create("b");
            disk.syncDirectory();
            disk.rename("a", "c");
            disk.delete("b");
            disk.create("d");
            disk.crash();
            return String.join("", disk.listFiles());
        });
        assertThat(outcomes).containsOnly("a", "ab", "ad", "abd", "c", "bc", "cd", "bcd");
    }

    @Test
    void scheduledCrashFailsEveryLaterOperationUntilReboot() {
        var disk = new SimulatedDisk(1);
        disk.scheduleCrash(2);
        disk.create("a");
        assertThatThrownBy(() -> disk.create("b")).hasMessageContaining("simulated I/O error");
        assertThatThrownBy(disk::syncDirectory).hasMessageContaining("simulated power loss");
        disk.crash();
        disk.create("c");
        assertThat(disk.listFiles()).contains("c").doesNotContain("b");
    }

    @Test
    void copyRestoresAnOlderState() {
        var disk = new SimulatedDisk(1);
        WriteAheadLog log = TestData.openLog(disk);
        List<byte[]> oldRecords = TestData.appendGroups(log, 2, 10);
        SimulatedDisk backup = disk.copy();
        TestData.appendGroups(log, 20, 10);
        backup.crash();
        assertThat(TestData.replayLog(backup)).containsExactlyElementsOf(oldRecords);
        assertThat(TestData.replayLog(disk)).hasSize(22);
    }

    /** Overwrites two synced sectors of ones with twos, crashes, and shows the first and last byte of each sector. */
    private static List<String> listOverwriteOutcomes() {
        return LongStream.range(0, 200)
                .mapToObj(seed -> {
                    var disk = new SimulatedDisk(seed);
                    byte[] bytes = new byte[1024];
                    disk.create("file");
                    disk.syncDirectory();
                    Arrays.fill(bytes, (byte) 1);
                    disk.write("file", 0, bytes, bytes.length);
                    disk.sync("file");
                    Arrays.fill(bytes, (byte) 2);
                    disk.write("file", 0, bytes, bytes.length);
                    disk.crash();
                    disk.read("file", 0, bytes, 0, bytes.length);
                    return "%d%d/%d%d".formatted(bytes[0], bytes[511], bytes[512], bytes[1023]);
                })
                .toList();
    }
}
