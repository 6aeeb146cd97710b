package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.chunk.ChunkStore.Roots;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.TableRestorer;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.MemoryChunkStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A real core and executor on an in-memory disk. Each step is synced before its effects are released. */
final class ScriptedReplica {
    record DiskImage(List<Output.LogRecord> log, MemoryChunkStore chunks) {}

    private final ScriptedCluster cluster;
    private final SafetyChecker checker;
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final EnvelopeDecoder decoder;

    CoreConfig config;
    final List<Output.LogRecord> log = new ArrayList<>();

    MemoryChunkStore chunks = new MemoryChunkStore();

    @Nullable
    LogPosition marker = new LogPosition(0, 1);

    long clockOffsetMicros;
    long monotonicOffsetMicros;
    long connectMicros;
    int captureCount;
    Supplier<HistoryStateMachine> createStateMachine = HistoryStateMachine::new;
    HistoryStateMachine stateMachine = new HistoryStateMachine();

    /** While set, outputs wait for their sync. A restart loses them. */
    boolean isDiskStalled;

    /** While set, the executor's inputs wait. */
    boolean isExecutorStalled;

    boolean isExecutorBusy;
    /** While set, snapshots wait to be saved. */
    boolean isSnapshotSaveStalled;

    final List<CheckpointTask> unsavedSnapshots = new ArrayList<>();
    private final List<ExecutorInput> executorInputs = new ArrayList<>();
    private final List<Output> unsyncedOutputs = new ArrayList<>();
    private ReplicaCore core;
    private CheckpointStore checkpoints;
    private Executor executor;
    private boolean isRunning;
    private int startCount;

    ScriptedReplica(CoreConfig config, ScriptedCluster cluster, SafetyChecker checker) {
        this.config = config;
        this.cluster = cluster;
        this.checker = checker;
        decoder = new EnvelopeDecoder(config.getReplicaCount());
        log.add(ReplicaCore.createInitialRecord(config));
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Discards all volatile state, and starts from the log and the saved snapshot. */
    void startProcess() {
        replayDisk();
        runStep(ReplicaCore::start);
    }

    /** Returns whether the replica accepts the confirmation. */
    boolean startWithTrustedDisk() {
        replayDisk();
        boolean isTrusted = core.trustDisk();
        runStep(ReplicaCore::start);
        return isTrusted;
    }

    private void replayDisk() {
        unsyncedOutputs.clear();
        executorInputs.clear();
        unsavedSnapshots.clear();
        isDiskStalled = false;
        checker.recordHistories(stateMachine);
        stateMachine = createStateMachine.get();
        chunks = chunks.copyCommitted();
        checkpoints = new CheckpointStore(chunks, chunks.getRoots());
        core = new ReplicaCore(config, readSavedCheckpoint(checkpoints), 100L * ++startCount + config.self());
        var listener = new ExecutionListener() {};
        executor = new Executor(config, stateMachine, listener, core::onExecutorOutput);
        log.forEach(record -> core.replayRecord(record.envelope()));
        assertThat(core.isLogComplete()).as("the log continues the checkpoint").isTrue();
        core.checkMarker(marker);
        core.setConnectMicros(connectMicros);
        isRunning = true;
    }

    void killProcess() {
        isRunning = false;
    }

    /** Like a kill, but {@link #resumeProcess} continues with the volatile state. */
    void pauseProcess() {
        isRunning = false;
    }

    void resumeProcess() {
        isRunning = true;
    }

    void cutPower() {
        killProcess();
        marker = null;
    }

    DiskImage captureDisk() {
        return new DiskImage(List.copyOf(log), chunks.copyCommitted());
    }

    void restoreDisk(DiskImage image) {
        log.clear();
        log.addAll(image.log);
        chunks = image.chunks.copyCommitted();
    }

    void eraseDisk() {
        log.clear();
        chunks = new MemoryChunkStore();
    }

    /** Applies one input and all its effects. Does nothing while the process is down. */
    void runStep(Consumer<ReplicaCore> input) {
        if (!isRunning) {
            return;
        }
        core.setTime(cluster.getTime() + monotonicOffsetMicros, cluster.getTime() + clockOffsetMicros);
        input.accept(core);
        for (Output output = core.takeOutput(); !output.isEmpty(); output = core.takeOutput()) {
            output.earlyTransmissions().forEach(this::sendMessages);
            unsyncedOutputs.add(output);
            while (!isDiskStalled && !unsyncedOutputs.isEmpty()) {
                releaseOutput(unsyncedOutputs.removeFirst());
            }
        }
    }

    private void releaseOutput(Output output) {
        appendRecords(output);
        marker = output.marker() == null ? marker : output.marker();
        output.transmissions().forEach(this::sendMessages);
        executorInputs.addAll(output.executorInputs());
        if (!isExecutorStalled) {
            executeInputs(executorInputs);
            executorInputs.clear();
        }
        for (CheckpointTask task : output.checkpointTasks()) {
            if (task instanceof CheckpointTask.Save) {
                unsavedSnapshots.add(task);
            } else {
                runCheckpointTask(task);
            }
        }
        saveSnapshots();
    }

    void resumeSnapshotSaves() {
        isSnapshotSaveStalled = false;
        runStep(_ -> saveSnapshots());
    }

    private void saveSnapshots() {
        while (!isSnapshotSaveStalled && !unsavedSnapshots.isEmpty()) {
            runCheckpointTask(unsavedSnapshots.removeFirst());
        }
    }

    private void runCheckpointTask(CheckpointTask task) {
        CheckpointEvent event = checkpoints.runTask(task, WritePace.UNTHROTTLED);
        if (event != null) {
            core.onCheckpointEvent(event);
        }
    }

    CheckpointEvent.@Nullable Saved readSavedCheckpoint() {
        MemoryChunkStore committed = chunks.copyCommitted();
        return readSavedCheckpoint(new CheckpointStore(committed, committed.getRoots()));
    }

    private CheckpointEvent.@Nullable Saved readSavedCheckpoint(CheckpointStore store) {
        TableRestorer table = store.openSavedCheckpoint();
        if (table == null) {
            return null;
        }
        log.forEach(record -> table.addProposals(record.envelope()));
        assertThat(table.finishTable())
                .as("the log has the checkpoint's proposals")
                .isTrue();
        return table.getSaved();
    }

    @Nullable
    Snapshot getSavedSnapshot() {
        CheckpointEvent.Saved saved = readSavedCheckpoint();
        return saved == null ? null : saved.snapshot();
    }

    void saveWithoutCore(Checkpoint checkpoint) {
        checkpoints.runTask(new CheckpointTask.Save(checkpoint, CheckpointTask.Save.Condition.NONE), WritePace.URGENT);
    }

    /** Makes the results of a stopped process's saved checkpoint unknown. */
    void removeSavedSums() {
        Checkpoint saved = readSavedCheckpoint().checkpoint();
        var header = new Snapshot(saved.getWatermark(), saved.header().executedCommands(), List.of());
        saveWithoutCore(saved.withHeader(header));
    }

    /** Replaces the saved snapshot of a stopped process. */
    void setSavedSnapshot(@Nullable Snapshot snapshot) {
        chunks = new MemoryChunkStore();
        if (snapshot != null) {
            chunks.commitRoots(
                    new Roots(chunks.writeChunks(snapshot.encodeParts(), WritePace.URGENT), List.of()),
                    List.of(),
                    WritePace.URGENT);
        }
    }

    LogStatus.State getState() {
        return core.getStatus().state();
    }

    List<String> getNotices() {
        return core.getStatus().notices();
    }

    long getMetric(Metric metric) {
        return core.getStatus().metrics().get(metric);
    }

    boolean isSuspecting(int peer) {
        return core.getStatus().suspectedReplicas().contains(peer);
    }

    Set<RecoveryBranch> getRecoveryBranches() {
        return core.getRecoveryBranchCounts().keySet();
    }

    <T extends Message> List<T> listRecords(Class<T> type) {
        return log.stream()
                .flatMap(record -> record.envelope().messages().stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private void appendRecords(Output output) {
        for (Output.LogRecord record : output.records()) {
            Envelope envelope = decoder.decode(encoder.encode(record.envelope()));
            envelope.messages().forEach(message -> checker.recordMessage(config.self(), message));
            log.add(new Output.LogRecord(envelope, record.retainUntil()));
            core.setSyncedPosition(envelope.position());
        }
        while (!log.isEmpty() && log.getFirst().retainUntil() <= output.truncateLogThrough()) {
            log.removeFirst();
        }
    }

    private void sendMessages(Output.Transmission transmission) {
        Envelope envelope = decoder.decode(encoder.encode(transmission.envelope()));
        for (Message message : envelope.messages()) {
            checker.recordMessage(config.self(), message);
            cluster.sendPacket(new Packet(
                    config.self(), transmission.peer(), envelope.incarnation(), envelope.position(), message));
        }
    }

    private void executeInputs(List<ExecutorInput> inputs) {
        for (ExecutorInput input : inputs) {
            checker.recordExecutorInput(input);
            if (input instanceof ExecutorInput.RestoreSnapshot) {
                checker.recordHistories(stateMachine);
            }
            captureCount += input instanceof ExecutorInput.StartCapture ? 1 : 0;
            executor.addInput(input);
        }
        if (!inputs.isEmpty()) {
            executor.executeReadyInstances();
            while (executor.canContinueCapture()) {
                if (isExecutorBusy) {
                    executor.postponeImages();
                }
                executor.continueCapture();
            }
        }
    }
}
