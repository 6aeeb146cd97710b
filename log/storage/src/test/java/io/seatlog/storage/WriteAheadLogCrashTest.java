package io.seatlog.storage;

import static io.seatlog.storage.TestData.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;

@Tag("slow")
class WriteAheadLogCrashTest {
    private record Entry(ByteBuffer content, long retainUntil) {}

    /** Drives a log at random and tracks what it has promised. */
    private static final class Model {
        private final SimulatedDisk disk;
        private final Random random;
        private final List<Entry> entries = new ArrayList<>();
        private int syncedCount;
        private long truncatedThrough = -1;
        private long nextId;

        Model(long diskSeed, long workloadSeed) {
            disk = new SimulatedDisk(diskSeed);
            random = new Random(workloadSeed);
        }

        /** Opens, checks and uses the log. Returns false if the scheduled fault interrupted that. */
        boolean runUntilFault(int groupCount) {
            try {
                WriteAheadLog log = openAndVerify();
                for (int index = 0; index < groupCount; index++) {
                    syncGroup(log);
                    if (random.nextInt(3) == 0) {
                        long position = nextId - random.nextInt(8);
                        truncatedThrough = Math.max(truncatedThrough, position);
                        log.truncateThrough(position);
                    }
                }
                if (random.nextBoolean()) {
                    log.close();
                }
                return true;
            } catch (StorageException e) {
                assertThat(e).isExactlyInstanceOf(StorageException.class).hasMessageContaining("simulated");
                return false;
            }
        }

        private void syncGroup(WriteAheadLog log) {
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                int length = Long.BYTES + random.nextInt(random.nextInt(20) == 0 ? 2 * SEGMENT_BYTES : 700);
                byte[] record = TestData.createBytes(nextId, length);
                long retainUntil = nextId + random.nextInt(6);
                entries.add(new Entry(ByteBuffer.wrap(record).putLong(0, nextId++), retainUntil));
                log.append(record, retainUntil);
            }
            log.sync();
            syncedCount = entries.size();
        }

        WriteAheadLog openAndVerify() {
            List<ByteBuffer> replayed = new ArrayList<>();
            var log = WriteAheadLog.open(disk, SEGMENT_BYTES, record -> replayed.add(ByteBuffer.wrap(record)));
            List<ByteBuffer> appended = entries.stream().map(Entry::content).toList();
            int start = replayed.isEmpty() ? syncedCount : appended.indexOf(replayed.getFirst());
            int end = start + replayed.size();
            assertThat(end).as("end of the replayed records").isIn(syncedCount, entries.size());
            assertThat(replayed).isEqualTo(appended.subList(start, end));
            assertThat(entries.subList(0, start)).allMatch(entry -> entry.retainUntil() <= truncatedThrough);
            entries.subList(end, entries.size()).clear();
            entries.subList(0, start).clear();
            syncedCount = entries.size();
            return log;
        }
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void survivesPowerLossAtEveryOperation(@ForAll long seed) {
        int ordinal = 0;
        for (boolean completed = false; !completed; ) {
            var model = new Model(seed + ++ordinal, seed);
            model.disk.scheduleCrash(ordinal);
            completed = model.runUntilFault(15);
            model.disk.crash();
            assertThat(model.runUntilFault(2)).isTrue();
            model.openAndVerify();
        }
        assertThat(ordinal).isGreaterThan(50);
    }

    @Property(tries = 1000, seed = "2", shrinking = ShrinkingMode.OFF)
    void survivesRepeatedProcessKillsAndPowerLosses(@ForAll long seed) {
        var model = new Model(seed, seed);
        for (int restart = 0; restart < 25; restart++) {
            model.disk.scheduleFailure(1 + model.random.nextInt(model.random.nextBoolean() ? 15 : 80));
            model.runUntilFault(20);
            // Without the crash, the next run sees unsynced writes, as after a process kill.
            if (model.random.nextBoolean()) {
                model.disk.crash();
            }
        }
        model.disk.crash();
        model.openAndVerify();
    }
}
