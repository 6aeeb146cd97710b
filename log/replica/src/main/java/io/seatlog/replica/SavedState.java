package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.Epoch;
import io.seatlog.command.StateMachine;
import io.seatlog.command.UndeterminedCommand;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.execution.OfflineEpochExecutor;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.execution.StoredEpochs;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.Disk;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.WriteAheadLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reads the state of a replica that is not running, even one that has diverged or counts as lost. Changes no file. */
public final class SavedState {
    /** A directory stores only a hash with its member ID. */
    private static final int MAX_SEARCHED_MEMBER_ID = 10_000;

    private SavedState() {}

    /** @param undeterminedCommands by timestamp; empty for logs of release 0.4.0 or later */
    public record ReplayedState(Backup backup, List<UndeterminedCommand> undeterminedCommands) {}

    /**
     * Returns the last snapshot in {@code dataDirectory}, without the later commands in the log. Its deduplication table can
     * be incomplete, so it must not start a cluster.
     *
     * @throws IllegalArgumentException if there is none
     */
    public static Backup loadSnapshot(Path dataDirectory) {
        try (var disk = openDisk(dataDirectory)) {
            Snapshot snapshot = openCheckpoints(new SnapshotStore(disk)).readSnapshotWithoutLog();
            checkArgument(snapshot != null, "%s holds no snapshot", dataDirectory);
            return new Backup(
                    snapshot.watermark(),
                    List.copyOf(snapshot.applierParts()),
                    snapshot.epochState().getCapacity(),
                    snapshot.epochState().getClusterVersion());
        }
    }

    /**
     * Executes the committed commands in the directories on an empty {@code stateMachine}, and returns its state. That has
     * every command that these replicas acknowledged, except the undetermined ones, and each command with its predecessors.
     *
     * @param options those of any replica of the cluster; its directory is read only if it is in {@code dataDirectories}
     * @param assumesIdlePeers whether to execute the undetermined commands too, which can give them other results than the cluster did
     * @throws IllegalArgumentException if a directory belongs to another cluster, or may have another history
     * @throws CorruptedStorageException if a directory is empty, damaged or incomplete
     */
    public static ReplayedState replayLogs(
            ReplicaOptions options, List<Path> dataDirectories, StateMachine stateMachine, boolean assumesIdlePeers) {
        List<StoredEpochs> directories = new ArrayList<>();
        Set<Epoch> firstEpochs = new HashSet<>();
        for (Path dataDirectory : dataDirectories) {
            try (var disk = openDisk(dataDirectory)) {
                CoreConfig config = findOwner(disk, options);
                firstEpochs.add(config.getEpoch());
                directories.add(readFiles(disk, config));
            }
        }
        checkArgument(firstEpochs.size() == 1, "%s were created with different cluster versions", dataDirectories);
        var applier =
                new CommandApplier(stateMachine, options.createCoreConfig().retryWindowMicros());
        var executor = new OfflineEpochExecutor(
                Iterables.getOnlyElement(firstEpochs), stateMachine, applier, assumesIdlePeers);
        executor.executeEpochs(directories);
        Epoch epoch = executor.getEpoch();
        long watermark = executor.getWatermark();
        checkArgument(watermark > Proposal.STALENESS_BOUND_MICROS, "no replica has served from %s", dataDirectories);
        return new ReplayedState(
                new Backup(watermark, applier.captureSnapshot(), epoch.capacity(), epoch.clusterVersion()),
                executor.listUndeterminedCommands());
    }

    private static CheckpointStore openCheckpoints(SnapshotStore store) {
        return new CheckpointStore(store, store.readRoots());
    }

    private static FileDisk openDisk(Path dataDirectory) {
        checkArgument(Files.isDirectory(dataDirectory), "%s is not a directory", dataDirectory);
        return FileDisk.openForReading(dataDirectory);
    }

    /** Applies the checks of a start, except those of the position marker. {@code config} is that of the first epoch. */
    public static StoredEpochs readFiles(Disk disk, CoreConfig config) {
        var decoder = new EnvelopeDecoder(config.getReplicaCount());
        var replay = new LogReplay(
                config,
                openCheckpoints(new SnapshotStore(disk, config.identity())),
                config.heap().maxStoreBytes(),
                0);
        CheckpointEvent.Saved saved = replay.getSaved();
        long watermark = saved == null ? 0 : saved.checkpoint().getWatermark();
        long discardedThrough = saved == null ? 0 : saved.checkpoint().discardedThrough();
        var recordsByEpoch = new TreeMap<Long, List<Message>>();
        WriteAheadLog.read(disk, config.identity(), bytes -> {
            replay.replayRecord(bytes);
            Envelope record = decoder.decode(bytes);
            List<Message> messages =
                    recordsByEpoch.computeIfAbsent(record.epoch().number(), _ -> new ArrayList<>());
            // The log can have lost the proposal of a discarded instance, but not yet its decision.
            record.messages().stream()
                    .filter(message -> !(message instanceof Message.Commit commit
                            && commit.id().timestamp() <= discardedThrough))
                    .forEach(message -> messages.add(dropExecutedCommands(message, watermark)));
        });
        replay.checkComplete();
        // The directory is closed before the execution.
        Snapshot snapshot = saved == null
                ? null
                : saved.snapshot().withParts(List.copyOf(saved.snapshot().applierParts()));
        return new StoredEpochs(disk.toString(), snapshot, recordsByEpoch);
    }

    /** The log can hold a whole retry window of commands that its snapshot reflects. */
    private static Message dropExecutedCommands(Message message, long watermark) {
        if (message instanceof Message.Payload(Proposal proposal)
                && proposal.id().timestamp() <= watermark) {
            var empty = new Batch(new byte[0], 0, proposal.batch().isFromEarlierRelease(), 0);
            return new Message.Payload(new Proposal(
                    proposal.id(), proposal.previousTimestamp(), proposal.initialDeps(), empty, proposal.seal()));
        }
        return message;
    }

    private static CoreConfig findOwner(Disk disk, ReplicaOptions options) {
        DiskInitializer.checkNotInterrupted(disk);
        var decoder = new EnvelopeDecoder(options.thresholds().replicaCount());
        List<Message> states = new ArrayList<>();
        WriteAheadLog.read(
                disk,
                bytes -> decoder.decode(bytes).messages().stream()
                        .filter(Message.MembershipState.class::isInstance)
                        .forEach(states::add));
        long identity = states.stream()
                .mapToLong(record -> ((Message.MembershipState) record).identity())
                .findFirst()
                .orElseThrow(() -> new CorruptedStorageException(disk + ": the log is missing or empty"));
        return IntStream.range(0, MAX_SEARCHED_MEMBER_ID)
                .mapToObj(index -> new ReplicaOptions(
                        options.clusterId(),
                        options.thresholds(),
                        index,
                        options.dataDirectory(),
                        options.retryWindow(),
                        options.maxBatchCommands(),
                        options.lookahead(),
                        options.epochSupport()))
                .flatMap(member -> FirstClusterVersion.listSupportedVersions(options)
                        .mapToObj(version ->
                                member.withFirstClusterVersion(version).createCoreConfig()))
                .filter(config -> config.identity() == identity)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(disk + " belongs to another cluster or configuration"));
    }
}
