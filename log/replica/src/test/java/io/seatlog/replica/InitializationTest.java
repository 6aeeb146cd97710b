package io.seatlog.replica;

import static io.seatlog.replica.StoredReplica.SEGMENT_BYTES;
import static io.seatlog.replica.StoredReplica.readFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seatlog.core.model.DiskState;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.StorageException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitializationTest {
    private final StoredReplica replica = new StoredReplica(1, 0, 1);

    @ParameterizedTest(name = "power loss: {0}")
    @ValueSource(booleans = {false, true})
    void interruptedRestoreNeverStartsAndCanBeRepeatedForAnotherCluster(boolean isPowerLoss) {
        restoreDisk(replica);
        int rejectedCount = 0;
        for (int ordinal = 1; ordinal <= replica.disk.getOperationCount(); ordinal++) {
            for (int seed = 0; seed < 10; seed++) {
                var first = new StoredReplica(1, 0, 100L * ordinal + seed);
                first.disk.scheduleFailure(ordinal);
                assertThatThrownBy(() -> restoreDisk(first)).isInstanceOf(StorageException.class);
                if (isPowerLoss) {
                    first.disk.crash();
                }
                var second = new StoredReplica(2, 0, seed);
                second.disk = first.disk.copy();

                boolean isEmpty = first.disk.listFiles().isEmpty();
                Throwable rejection = isEmpty ? null : catchThrowable(first::startProcess);
                if (rejection != null) {
                    assertThat(rejection).hasMessageContaining("run it again");
                    rejectedCount++;
                }
                if (isEmpty || rejection != null) {
                    restoreDisk(second);
                    assertThat(second.startProcess()).isEqualTo(DiskState.CURRENT);
                } else {
                    assertThat(first.startProcess()).isEqualTo(DiskState.CURRENT);
                    assertThat(new SnapshotStore(first.disk).load()).isNotNull();
                }
            }
        }
        assertThat(rejectedCount).isGreaterThan(100);
    }

    @Test
    void refusesEmptiedDirectoryOfAMemberThatHasRun() {
        replica.initializeDisk().startProcess();
        replica.wipeDisk();

        assertThatThrownBy(replica::initializeDisk).hasMessageContaining("has already run");
        assertThatThrownBy(() -> restoreDisk(replica)).hasMessageContaining("has already run");
        assertThat(replica.disk.listFiles()).isEmpty();
        assertThat(replica.startProcess()).isEqualTo(DiskState.LOST);
    }

    @Test
    void acceptsEmptiedDirectoryOfAMemberThatHasNeverRun() {
        replica.initializeDisk().wipeDisk();

        assertThat(replica.initializeDisk().startProcess()).isEqualTo(DiskState.CURRENT);
    }

    @Test
    void refusesAnyRemainingFileAfterAReboot() {
        replica.initializeDisk().startProcess();
        replica.saveSnapshotAndTruncate();
        replica.marker.value = null;
        readFiles(replica.disk).forEach((name, content) -> {
            for (String prefix : new String[] {"", "damaged-1-"}) {
                replica.wipeDisk();
                replica.writeFiles(Map.of(prefix + name, content));
                assertThatThrownBy(replica::initializeDisk).hasMessageContaining("already holds");
            }
        });
    }

    @Test
    void keepsAUsedLogBesideTheFlagOfAnInterruptedInitialization() {
        replica.initializeDisk().startProcess();
        replica.marker.value = null;
        SimulatedDisk disk = replica.disk;
        disk.create("init-in-progress");

        assertThatThrownBy(replica::initializeDisk).hasMessageContaining("already holds");
        disk.delete("init-in-progress");
        assertThat(StoredReplica.readRecords(disk)).hasSize(2);
    }

    private static void restoreDisk(StoredReplica target) {
        ReplicaStorage.restoreDisk(target.disk, target.marker, target.config, SEGMENT_BYTES, target.createBackup());
    }
}
