package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.ChunkPacks;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.ResultSums;
import io.seatlog.storage.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SalvageTest {
    private static final int PART_BYTES = 100_000;
    private static final int SEGMENT_BYTES = 8192;

    private final CoreConfig config = new ReplicaOptions(new UUID(1, 2), 3, 0, Path.of("unused")).createCoreConfig();
    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final MemoryMarker marker = new MemoryMarker();

    @Test
    void replicaWithOneDamagedChunkFetchesOnlyThatOneAlsoAfterAnotherRestart() {
        var random = new Random(1);
        List<byte[]> parts =
                Stream.generate(() -> new byte[PART_BYTES]).limit(10).toList();
        parts.forEach(random::nextBytes);
        ReplicaStorage.restoreDisk(disk, marker, config, SEGMENT_BYTES, new Backup(5_000_000, parts));
        Checkpoint peerCheckpoint = openStorage().checkpoints().readSavedManifest();

        disk.flipBit("snapshot-data", 8L * 550_000);
        assertThat(openStorage().checkpoints().readSavedManifest()).isNull();
        disk.crash();

        var task = new CheckpointTask.PlanDownload(
                0, 1, ChunkPacks.splitManifest(peerCheckpoint), null, ResultSums.createEmpty(0));
        var planned = (CheckpointEvent.DownloadPlanned) openStorage().runCheckpointTask(task, WritePace.URGENT);
        assertThat(planned.missingBytes()).isEqualTo(PART_BYTES);
        assertThat(planned.missingPacks().stream()).containsExactly(5);
    }

    private ReplicaStorage openStorage() {
        return ReplicaStorage.open(disk, marker, config, SEGMENT_BYTES, 1);
    }
}
