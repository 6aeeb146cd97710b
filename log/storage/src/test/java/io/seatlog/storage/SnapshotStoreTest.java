package io.seatlog.storage;

import static io.seatlog.storage.TestData.createBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
@net.jqwik.api.Tag("slow")
class SnapshotStoreTest {
    private static final int PART_BYTES = 64 << 10;
    private static final int MANIFEST_ALLOWANCE_BYTES = 8192;

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final SnapshotStore store = new SnapshotStore(disk);

    @Test
    void distinguishesNoSnapshotFromAnEmptyOne() {
        assertThat(store.load()).isNull();
        store.save(List.of());
        disk.crash();
        assertThat(new SnapshotStore(disk).load()).isEmpty();
    }

    @Test
    void urgentSaveRewritesPartThatChangedInMemory() {
        List<byte[]> parts = createParts(0, 3);
        store.save(parts);
        parts.get(1)[7] ^= 1;

        store.save(parts, WritePace.URGENT);

        assertThat(new SnapshotStore(disk).load()).containsExactlyElementsOf(parts);
    }

    @Test
    void doesNotRewriteLoadedParts() {
        store.save(createParts(0, 10));
        var reopened = new SnapshotStore(disk);
        List<byte[]> parts = new ArrayList<>(reopened.load().reversed());
        parts.add(parts.getFirst());
        parts.add(parts.getFirst().clone());
        assertThat(countWrittenBytes(reopened, parts)).isLessThan(PART_BYTES + MANIFEST_ALLOWANCE_BYTES);
        assertThat(new SnapshotStore(disk).load()).containsExactlyElementsOf(parts);
    }

    @Test
    void loadsManySmallPartsWithFewReads() {
        List<byte[]> parts = IntStream.range(0, 1_000)
                .mapToObj(index -> createBytes(index, 8_000))
                .toList();
        store.save(parts);
        store.save(parts.reversed());
        long readCountBefore = disk.getReadCount();
        assertThat(new SnapshotStore(disk).load()).containsExactlyElementsOf(parts.reversed());
        assertThat(disk.getReadCount() - readCountBefore).isLessThan(20);
    }

    @Test
    void urgentSaveIsDurableWithFewerOperations() {
        List<byte[]> parts = createParts(0, 200);
        store.save(parts);
        var otherDisk = new SimulatedDisk(2);
        new SnapshotStore(otherDisk).save(parts, WritePace.URGENT);
        assertThat(otherDisk.getOperationCount()).isLessThan(disk.getOperationCount() / 5);
        otherDisk.crash();
        assertThat(new SnapshotStore(otherDisk).load()).containsExactlyElementsOf(parts);
    }

    @Test
    void throttleRunsBetweenTheWritesOfASave() {
        List<Long> operationCounts = new ArrayList<>();
        store.save(createParts(0, 10), new WritePace(false, () -> operationCounts.add(disk.getOperationCount())));
        assertThat(operationCounts).hasSize(5).doesNotHaveDuplicates();
    }

    @Test
    void slidingWindowWritesEachPartOnceInConstantSpace() {
        List<byte[]> window = new ArrayList<>(createParts(0, 60));
        store.save(window);
        for (int round = 1; round <= 30; round++) {
            window.subList(0, 10).clear();
            window.addAll(createParts(100 * round, 10));
            List<byte[]> parts = new ArrayList<>(createParts(-100 * round, 5));
            parts.addAll(window);
            assertThat(countWrittenBytes(store, parts)).isLessThan(15 * PART_BYTES + MANIFEST_ALLOWANCE_BYTES);
            assertThat(disk.getUsedBytes()).isLessThan((65 + 15) * PART_BYTES + MANIFEST_ALLOWANCE_BYTES);
        }
    }

    @Test
    void movesAPartThatPinsAMostlyFreeFile() {
        List<byte[]> parts = createParts(0, 100);
        store.save(parts);
        store.save(List.of(parts.getLast()));
        store.save(List.of(parts.getLast()));
        assertThat(disk.getUsedBytes()).isLessThan(3 * PART_BYTES + MANIFEST_ALLOWANCE_BYTES);
        assertThat(new SnapshotStore(disk).load()).containsExactly(parts.getLast());
    }

    @Test
    void staysFailedAfterAFailedSave() {
        store.save(createParts(0, 1));
        disk.scheduleFailure(2);
        assertThatThrownBy(() -> store.save(createParts(1, 1))).hasMessageContaining("simulated I/O error");
        assertThatThrownBy(() -> store.save(createParts(2, 1))).hasMessageContaining("earlier failure");
    }

    @Property(tries = 1000, seed = "3", shrinking = ShrinkingMode.OFF)
    void loadsTheOldOrTheNewSnapshotAfterAnyCrash(@ForAll long seed) {
        var random = new Random(seed);
        var faultyDisk = new SimulatedDisk(seed);
        List<byte[]> saved = null;
        List<byte[]> attempted = null;
        for (int restart = 0; restart < 20; restart++) {
            faultyDisk.scheduleFailure(1 + random.nextInt(random.nextBoolean() ? 12 : 50));
            try {
                var faultyStore = new SnapshotStore(faultyDisk);
                List<byte[]> loaded = faultyStore.load();
                assertThat(wrapParts(loaded)).isIn(wrapParts(saved), wrapParts(attempted));
                for (saved = loaded; ; saved = attempted) {
                    attempted = changeParts(saved == null ? List.of() : saved, random);
                    faultyStore.save(attempted);
                }
            } catch (StorageException e) {
                assertThat(e).isExactlyInstanceOf(StorageException.class).hasMessageContaining("simulated");
            }
            if (random.nextBoolean()) {
                faultyDisk.crash();
            }
        }
    }

    private static List<byte[]> changeParts(List<byte[]> parts, Random random) {
        double keptFraction = random.nextDouble();
        List<byte[]> changed = new ArrayList<>(parts);
        changed.removeIf(_ -> random.nextDouble() > keptFraction);
        for (int count = random.nextInt(6); count > 0; count--) {
            changed.add(random.nextInt(changed.size() + 1), createBytes(random.nextLong(), random.nextInt(2000)));
        }
        return changed;
    }

    private static Object wrapParts(List<byte[]> parts) {
        return parts == null
                ? "no snapshot"
                : parts.stream().map(ByteBuffer::wrap).toList();
    }

    private long countWrittenBytes(SnapshotStore target, List<byte[]> parts) {
        long before = disk.getWrittenByteCount();
        target.save(parts);
        return disk.getWrittenByteCount() - before;
    }

    private static List<byte[]> createParts(int firstSeed, int count) {
        List<byte[]> parts = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            parts.add(createBytes((long) firstSeed + index, PART_BYTES));
        }
        return parts;
    }
}
