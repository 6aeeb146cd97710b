package io.seatlog.replica;

import static io.seatlog.replica.StoredReplica.SEGMENT_BYTES;
import static io.seatlog.replica.StoredReplica.readFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.message.Message;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.storage.SnapshotStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens directories whose files come from several times, replicas or clusters. {@link StoredReplica} checks each start. */
@Tag("slow")
class MixedFilesTest {
    private static final int SEED_COUNT = 600;

    private final StoredReplica replica = new StoredReplica(1, 0, 1).initializeDisk();

    @Test
    void everyMixHasAllMarkedRecordsOrDoesNotVote() {
        Map<String, Integer> outcomeCounts = new HashMap<>();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                runMixes(new SplittableRandom(seed), outcomeCounts);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
        assertThat(outcomeCounts).containsOnlyKeys("CURRENT", "LOST", "UNVERIFIED", "REJECTED");
    }

    @Test
    void copyRestoredOverTheDirectoryStaysLostAtEveryRestart() {
        replica.startProcess();
        Map<String, byte[]> copy = readFiles(replica.disk);
        for (int restart = 0; restart < 4; restart++) {
            replica.startProcess();
            replica.syncPromises(5);
            replica.syncRecord(replica.createCurrentState(StoredTime.UNKNOWN));
            replica.writeMarker();
        }
        replica.writeFiles(copy);
        for (int restart = 0; restart < 6; restart++) {
            assertThat(replica.startProcess()).isEqualTo(DiskState.LOST);
        }
        replica.finishRejoin();
        assertThat(replica.startProcess()).isEqualTo(DiskState.CURRENT);
    }

    @Test
    void longerLogOfAnAbandonedHistoryDoesNotVote() {
        replica.startProcess();
        Map<String, byte[]> markedCopy = readFiles(replica.disk);
        replica.syncPromises(5);
        Map<String, byte[]> longerCopy = readFiles(replica.disk);

        replica.writeFiles(markedCopy);
        assertThat(replica.startProcess()).isEqualTo(DiskState.CURRENT);
        replica.syncPromises(1);
        replica.writeMarker();

        replica.writeFiles(longerCopy);
        assertThat(replica.startProcess()).isNotEqualTo(DiskState.CURRENT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal-manifest-0", "wal-manifest-1", "snapshot-manifest-0", "snapshot-manifest-1"})
    void oneStaleManifestLosesNothingEvenWithoutAMarker(String name) {
        replica.startProcess();
        replica.saveSnapshotAndTruncate();
        byte[] staleManifest = readFiles(replica.disk).get(name);
        replica.saveSnapshotAndTruncate();
        replica.syncPromises(10);
        replica.writeMarker();

        replica.writeFiles(Map.of(name, staleManifest));
        replica.marker.value = null;
        assertThat(ReplicaStorage.trustDisk(replica.disk, replica.marker, replica.config, SEGMENT_BYTES))
                .isTrue();
        assertThat(replica.startProcess()).isEqualTo(DiskState.CURRENT);
    }

    @Test
    void gapInThePositionsIsDamage() {
        replica.startProcess();
        replica.skipPosition();
        replica.syncPromises(1);
        replica.writeMarker();

        assertThat(replica.startProcess()).isEqualTo(DiskState.LOST);
        assertThat(replica.disk.listFiles()).contains("damaged-1-wal-manifest-0");
    }

    @Test
    void snapshotOfAnotherClusterIsRejectedWithOrWithoutALog() {
        var other = new StoredReplica(2, 0, 2).initializeDisk();
        other.startProcess();
        other.saveSnapshotAndTruncate();
        Map<String, byte[]> snapshotFiles = selectFiles(readFiles(other.disk), "snapshot-");

        for (int attempt = 0; attempt < 2; attempt++) {
            replica.writeFiles(snapshotFiles);
            Map<String, byte[]> files = readFiles(replica.disk);
            assertThatThrownBy(replica::startProcess).hasMessageContaining("belongs to another replica");
            assertThat(readFiles(replica.disk)).usingRecursiveComparison().isEqualTo(files);
            replica.wipeDisk();
        }
    }

    @Test
    void snapshotWithoutItsLogIsMovedAside() {
        replica.startProcess();
        replica.saveSnapshotAndTruncate();
        Map<String, byte[]> snapshotFiles = selectFiles(readFiles(replica.disk), "snapshot-");
        replica.wipeDisk();
        replica.writeFiles(snapshotFiles);

        assertThat(replica.startProcess()).isEqualTo(DiskState.LOST);
        assertThat(replica.disk.listFiles()).contains("damaged-1-snapshot-data");
        assertThat(new SnapshotStore(replica.disk).read()).isNull();

        replica.finishRejoin();
        replica.writeFiles(snapshotFiles);
        assertThat(replica.startProcess()).isEqualTo(DiskState.LOST);
        assertThat(replica.disk.listFiles()).contains("damaged-2-snapshot-data");
    }

    @Test
    void missingSnapshotIsDamageEvenIfARecordCannotBeReplayedWithoutIt() {
        replica.startProcess();
        // The proposal of this vote was in a released segment.
        replica.syncRecord(new Message.Vote(new InstanceId(1, 5), TimestampVector.createZero(3)));
        replica.saveSnapshotAndTruncate();
        assertThat(replica.startProcess()).isEqualTo(DiskState.CURRENT);
        selectFiles(readFiles(replica.disk), "snapshot-").keySet().forEach(replica.disk::delete);

        assertThat(replica.startProcess()).isEqualTo(DiskState.LOST);
        assertThat(replica.disk.listFiles()).contains("damaged-1-wal-manifest-0");
    }

    private static void runMixes(SplittableRandom random, Map<String, Integer> outcomeCounts) {
        List<Map<String, byte[]>> copies = new ArrayList<>();
        var other = random.nextBoolean()
                ? new StoredReplica(1, 1, random.nextLong())
                : new StoredReplica(2, 0, random.nextLong());
        runProcess(other.initializeDisk(), random, copies);
        copies.subList(0, copies.size() - 1).clear();

        var target = new StoredReplica(1, 0, random.nextLong()).initializeDisk();
        for (int mix = 0; mix < 4; mix++) {
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                runProcess(target, random, copies);
            }
            int candidateCount = random.nextBoolean() ? copies.size() : Math.min(copies.size(), 4);
            mixFiles(target, copies.reversed().get(random.nextInt(candidateCount)), random);
            String outcome = restartAfterMix(target, 1 + random.nextInt(4));
            outcomeCounts.merge(outcome, 1, Integer::sum);
            if (!outcome.equals("CURRENT")) {
                target.finishRejoin();
            }
        }
    }

    private static String restartAfterMix(StoredReplica target, int startCount) {
        DiskState state;
        try {
            state = target.startProcess();
        } catch (IllegalStateException exception) {
            assertThat(exception).hasMessageContaining("belongs to another replica");
            target.wipeDisk();
            target.startProcess();
            return "REJECTED";
        }
        for (int start = 1; start < startCount; start++) {
            assertThat(target.startProcess()).as("state at a further start").isEqualTo(state);
        }
        return state.name();
    }

    private static void runProcess(StoredReplica target, SplittableRandom random, List<Map<String, byte[]>> copies) {
        assertThat(target.startProcess()).as("state of an untouched disk").isEqualTo(DiskState.CURRENT);
        for (int step = random.nextInt(3); step >= 0; step--) {
            target.syncPromises(random.nextInt(8));
            target.writeMarker();
            if (random.nextInt(4) == 0) {
                target.saveSnapshotAndTruncate();
            }
            copies.add(readFiles(target.disk));
        }
        if (random.nextBoolean()) {
            target.storage.log().close();
        } else {
            target.syncPromises(random.nextInt(20));
        }
        copies.add(readFiles(target.disk));
        if (random.nextInt(3) == 0) {
            // A rollback of unmarked records is harmless, but makes the last copy one of another history.
            target.writeFiles(copies.get(copies.size() - 2));
        }
    }

    private static void mixFiles(StoredReplica target, Map<String, byte[]> copy, SplittableRandom random) {
        double copiedRatio = new double[] {1, 1, 0.5, 0.15}[random.nextInt(4)];
        Map<String, byte[]> files =
                selectFiles(copy, List.of("", "", "wal-", "snapshot-").get(random.nextInt(4)));
        files.keySet().removeIf(_ -> random.nextDouble() >= copiedRatio);
        target.writeFiles(files);
        String deletedPrefix = List.of("", "wal-", "snapshot-").get(random.nextInt(3));
        double deletedRatio = new double[] {0, 0, 0, 0.2, 1}[random.nextInt(5)];
        for (String name : target.disk.listFiles()) {
            if (name.startsWith(deletedPrefix) && random.nextDouble() < deletedRatio) {
                target.disk.delete(name);
            }
        }
    }

    private static Map<String, byte[]> selectFiles(Map<String, byte[]> files, String prefix) {
        Map<String, byte[]> selected = new TreeMap<>(files);
        selected.keySet().removeIf(name -> !name.startsWith(prefix));
        return selected;
    }
}
