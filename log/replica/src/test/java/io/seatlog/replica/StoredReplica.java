package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.storage.Disk;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.WriteAheadLog;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/** Drives the storage of one replica without peers, and tracks the records that it must have in order to vote. */
final class StoredReplica {
    static final int SEGMENT_BYTES = 4096;

    private static final int REPLICA_COUNT = 3;

    final CoreConfig config;
    final MemoryMarker marker = new MemoryMarker();
    SimulatedDisk disk;
    ReplicaStorage storage;

    private final SplittableRandom random;
    private final Map<ByteBuffer, Long> retainUntilByRecord = new HashMap<>();
    private final Map<ByteBuffer, Long> unmarkedRecords = new HashMap<>();
    private long highestIncarnation;
    private long incarnation;
    private long position;
    private long timestamp = 10_000_000;

    StoredReplica(int clusterNumber, int self, long seed) {
        config = new ReplicaOptions(new UUID(0, clusterNumber), REPLICA_COUNT, self, Path.of("unused"))
                .createCoreConfig();
        random = new SplittableRandom(seed);
        wipeDisk();
    }

    static Map<String, byte[]> readFiles(Disk source) {
        Map<String, byte[]> files = new TreeMap<>();
        for (String name : source.listFiles()) {
            byte[] content = new byte[(int) source.getSize(name)];
            source.read(name, 0, content, 0, content.length);
            files.put(name, content);
        }
        return files;
    }

    static List<ByteBuffer> readRecords(SimulatedDisk source) {
        List<ByteBuffer> records = new ArrayList<>();
        WriteAheadLog.read(source, record -> records.add(ByteBuffer.wrap(record)));
        return records;
    }

    /** Returns the first record of the core's output. */
    static Envelope startCore(ReplicaStorage opened) {
        opened.core().setTime(1, 1);
        opened.core().start();
        return opened.core().takeOutput().records().getFirst().envelope();
    }

    static MembershipState findState(Envelope record) {
        return (MembershipState) record.messages().stream()
                .filter(MembershipState.class::isInstance)
                .toList()
                .getLast();
    }

    /** Like {@code cp}: replaces these files, and keeps the others. */
    void writeFiles(Map<String, byte[]> files) {
        files.forEach((name, content) -> {
            disk.create(name);
            disk.setSize(name, 0);
            disk.write(name, 0, content, content.length);
            disk.sync(name);
        });
        disk.syncDirectory();
    }

    void wipeDisk() {
        disk = new SimulatedDisk(random.nextLong());
    }

    StoredReplica initializeDisk() {
        ReplicaStorage.initializeDisk(disk, marker, config, SEGMENT_BYTES);
        return this;
    }

    /** Abandons the previous process as a kill does. Fails if the new one may vote although it lacks a marked record. */
    DiskState startProcess() {
        unmarkedRecords.clear();
        storage = ReplicaStorage.open(disk, marker, config, SEGMENT_BYTES, 1);
        Envelope envelope = startCore(storage);
        MembershipState state = findState(envelope);
        if (state.diskState() == DiskState.CURRENT) {
            assertThat(readRecords(disk).containsAll(retainUntilByRecord.keySet()))
                    .as("the log has every marked record")
                    .isTrue();
            List<byte[]> parts = new SnapshotStore(disk).read();
            assertThat(parts == null || ByteBuffer.wrap(parts.getLast()).getLong() == config.identity())
                    .as("the snapshot belongs to this replica")
                    .isTrue();
        }
        incarnation = envelope.incarnation();
        position = envelope.position() - 1;
        syncRecord(state);
        if (state.diskState() == DiskState.CURRENT) {
            writeMarker();
        }
        return state.diskState();
    }

    /** Has the effect of a rejoin, after which the earlier records are not needed. */
    void finishRejoin() {
        retainUntilByRecord.clear();
        unmarkedRecords.clear();
        incarnation = ++highestIncarnation;
        syncRecord(createCurrentState(StoredTime.UNKNOWN));
        writeMarker();
    }

    /** Syncs one group per promise, without writing the marker. */
    void syncPromises(int promiseCount) {
        for (int index = 0; index < promiseCount; index++) {
            timestamp++;
            syncRecord(new Message.Promise(1, timestamp, timestamp));
        }
    }

    void writeMarker() {
        storage.writeMarker(new LogPosition(incarnation, position));
        retainUntilByRecord.putAll(unmarkedRecords);
    }

    void saveSnapshotAndTruncate() {
        long watermark = timestamp++;
        var checkpoint = new Checkpoint(
                new Snapshot(watermark, new TreeMap<>(), List.of()),
                RecordLog.EMPTY,
                storage.snapshotStore().writeChunks(createBackup().parts(), WritePace.URGENT));
        storage.runCheckpointTask(
                new CheckpointTask.Save(checkpoint, CheckpointTask.Save.Condition.NONE), WritePace.URGENT);
        syncRecord(new Message.SnapshotSaved(watermark), createCurrentState(StoredTime.UNKNOWN));
        writeMarker();
        storage.truncateLog(watermark);
        unmarkedRecords.clear();
        retainUntilByRecord.values().removeIf(retainUntil -> retainUntil <= watermark);
    }

    Backup createBackup() {
        return new Backup(
                timestamp,
                List.of(ByteBuffer.allocate(Long.BYTES)
                        .putLong(config.identity())
                        .array()));
    }

    void syncRecord(Message... messages) {
        var envelope = new Envelope(incarnation, ++position, List.of(messages));
        byte[] bytes = new EnvelopeEncoder().encode(envelope);
        storage.appendRecord(new Output.LogRecord(envelope, timestamp), bytes, bytes.length);
        storage.syncLog();
        unmarkedRecords.put(ByteBuffer.wrap(bytes), timestamp);
    }

    void skipPosition() {
        position++;
    }

    MembershipState createCurrentState(StoredTime time) {
        var zero = TimestampVector.createZero(REPLICA_COUNT);
        var incarnations = TimestampVector.create(REPLICA_COUNT, index -> index == config.self() ? incarnation : 0);
        return new MembershipState(config.identity(), DiskState.CURRENT, 0, incarnations, zero, zero, zero, 0, time);
    }
}
