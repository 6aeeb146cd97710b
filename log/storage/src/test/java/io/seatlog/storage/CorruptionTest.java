package io.seatlog.storage;

import static io.seatlog.storage.TestData.appendGroups;
import static io.seatlog.storage.TestData.createBytes;
import static io.seatlog.storage.TestData.openLog;
import static io.seatlog.storage.TestData.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages a disk that lost power directly after a sync. Its three segments hold 4, 4 and 2 groups of 1,024 bytes. */
@Tag("slow")
class CorruptionTest {
    private static final String LAST_SEGMENT = "wal-segment-2";

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final List<byte[]> parts = List.of(createBytes(1, 700), createBytes(2, 512));
    private List<byte[]> records;

    @BeforeEach
    void fillDisk() {
        new SnapshotStore(disk).save(parts);
        records = appendGroups(openLog(disk), 10, 900);
        disk.crash();
    }

    @Test
    void noBitFlipLosesDataSilently() {
        int detectedCount = 0;
        for (String name : disk.listFiles()) {
            for (long offset = 0; offset < disk.getSize(name); offset++) {
                SimulatedDisk damaged = disk.copy();
                damaged.flipBit(name, 8 * offset + offset % 7);
                try {
                    assertIntact(damaged);
                } catch (CorruptedStorageException e) {
                    assertThat(e).hasMessageContaining(name);
                    detectedCount++;
                }
            }
        }
        // Every byte of the 20 sectors except their two tags, and every byte of the parts.
        assertThat(detectedCount).isEqualTo(20 * (512 - 8) + 700 + 512);
    }

    @Test
    void detectsABitFlipInTheLastSyncedGroup() {
        assertDetected(damaged -> damaged.flipBit(LAST_SEGMENT, 8 * 1700));
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal-segment-0", "wal-segment-1", LAST_SEGMENT, "snapshot-data"})
    void detectsMissingTruncatedAndZeroedFiles(String name) {
        assertDetected(damaged -> damaged.delete(name));
        assertDetected(damaged -> damaged.write(name, 512, new byte[512], 512));
        for (int size : new int[] {0, 1, 1024, 1535}) {
            assertDetected(damaged -> damaged.truncateFile(name, size));
        }
    }

    @Test
    void detectsAMisdirectedWrite() {
        byte[] sector = new byte[512];
        disk.read("wal-segment-0", 0, sector, 0, sector.length);
        assertDetected(damaged -> damaged.write("wal-segment-0", 1024, sector, sector.length));
        assertDetected(damaged -> damaged.write("wal-segment-1", 0, sector, sector.length));
    }

    @Test
    void detectsAZeroedLastGroupAfterClose() {
        try (WriteAheadLog log = openLog(disk)) {
            log.append(new byte[1], 0);
        }
        assertDetected(damaged -> damaged.write(LAST_SEGMENT, 2048, new byte[512], 512));
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal-manifest-", "snapshot-manifest-"})
    void repairsOneManifestCopyAndDetectsTheLossOfBoth(String prefix) {
        assertDetected(damaged -> {
            damaged.delete(prefix + 0);
            damaged.truncateFile(prefix + 1, 17);
        });
        disk.delete(prefix + 0);
        assertIntact(disk);
        disk.truncateFile(prefix + 1, 17);
        assertIntact(disk);
    }

    @ParameterizedTest
    @ValueSource(strings = {StorageFiles.WAL_PREFIX, StorageFiles.SNAPSHOT_PREFIX})
    void reportsANewerFormatVersionAsSuch(String prefix) {
        new ManifestCopy(4, 0, 0, 0, ByteBuffer.allocate(3)).writeFile(disk, prefix + "manifest-0");
        assertThatThrownBy(() -> assertIntact(disk))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContainingAll(prefix + "manifest-0", "format version 4");
    }

    @Test
    void randomBitFlipsReachTheData() {
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 20; index++) {
                        disk.flipRandomBit();
                    }
                    assertIntact(disk);
                })
                .isInstanceOf(CorruptedStorageException.class);
    }

    @Test
    void interruptedQuarantineNeverExposesAPartialState() {
        int operationCount = disk.listFiles().size() + 5;
        for (int ordinal = 1; ordinal <= operationCount; ordinal++) {
            for (int attempt = 0; attempt < 30; attempt++) {
                SimulatedDisk crashed = disk.copy();
                crashed.scheduleCrash(ordinal);
                assertThatThrownBy(() -> Quarantine.moveFilesAside(crashed)).hasMessageContaining("simulated");
                crashed.crash();
                assertIntactEmptyOrRefused(crashed.copy());

                Quarantine.moveFilesAside(crashed);
                crashed.crash();
                assertThat(crashed.listFiles().stream().map(name -> name.replaceFirst("^damaged-[12]-", "*")))
                        .containsExactlyInAnyOrderElementsOf(disk.listFiles().stream()
                                .map(name -> "*" + name)
                                .toList());
                assertEmpty(crashed);
            }
        }
    }

    @Test
    void secondQuarantineKeepsTheFirst() {
        assertThat(Quarantine.moveFilesAside(disk)).isEqualTo("damaged-1-");
        assertEmpty(disk);
        assertThat(Quarantine.moveFilesAside(disk)).isEqualTo("damaged-2-");
        assertThat(disk.listFiles()).contains("damaged-1-wal-segment-0", "damaged-2-wal-segment-0");
    }

    private void assertIntactEmptyOrRefused(Disk candidate) {
        if (candidate.listFiles().contains("quarantine-in-progress")) {
            assertThatThrownBy(() -> openLog(candidate)).isInstanceOf(CorruptedStorageException.class);
            assertThatThrownBy(new SnapshotStore(candidate)::load).isInstanceOf(CorruptedStorageException.class);
        } else if (candidate.listFiles().equals(disk.listFiles())) {
            assertIntact(candidate);
        } else {
            assertEmpty(candidate);
        }
    }

    private void assertDetected(Consumer<SimulatedDisk> damage) {
        SimulatedDisk damaged = disk.copy();
        damage.accept(damaged);
        // A failed opening must not repair the damage away.
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> assertIntact(damaged)).isInstanceOf(CorruptedStorageException.class);
        }
    }

    private void assertIntact(Disk candidate) {
        assertThat(replayLog(candidate)).containsExactlyElementsOf(records);
        assertThat(new SnapshotStore(candidate).load()).containsExactlyElementsOf(parts);
    }

    private static void assertEmpty(Disk candidate) {
        assertThat(replayLog(candidate)).isEmpty();
        assertThat(new SnapshotStore(candidate).load()).isNull();
    }
}
