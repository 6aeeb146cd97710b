package io.seatlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

class ManifestTest {
    @Property(tries = 2000, seed = "4", shrinking = ShrinkingMode.OFF)
    void contentOpenedAfterAProcessKillSurvivesALaterPowerLoss(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 4) int killOrdinal,
            @ForAll @IntRange(min = 1, max = 4) int crashOrdinal) {
        var disk = new SimulatedDisk(seed);
        var manifest = new Manifest(disk, StorageFiles.WAL_PREFIX, Manifest.ANY_OWNER);
        openManifest(manifest);
        manifest.write(createContent(1));

        disk.scheduleFailure(killOrdinal);
        assertThatThrownBy(() -> manifest.write(createContent(2))).isInstanceOf(StorageException.class);
        byte openedValue = openManifest(manifest).get();

        disk.scheduleCrash(crashOrdinal);
        assertThatThrownBy(() -> manifest.write(createContent(3))).isInstanceOf(StorageException.class);
        disk.crash();
        assertThat(openManifest(manifest).get()).isIn(openedValue, (byte) 3);
    }

    private static ByteBuffer openManifest(Manifest manifest) {
        ByteBuffer content = manifest.readContent();
        manifest.repairCopies();
        return content;
    }

    // The content fills most of a sector, so that most torn writes invalidate the copy.
    private static byte[] createContent(int value) {
        byte[] content = new byte[466];
        Arrays.fill(content, (byte) value);
        return content;
    }
}
