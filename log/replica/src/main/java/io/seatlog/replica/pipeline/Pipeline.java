package io.seatlog.replica.pipeline;

import com.google.common.base.Ticker;
import io.seatlog.command.Batch;
import io.seatlog.command.ChangeResult;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Connects the stages of one replica: protocol, log, executor and snapshots. Thread-safe. */
public final class Pipeline implements CommandLog {
    private final Environment environment;
    private final BackupCapture backupCapture;
    private final PhaseTracker phases;
    private final ExecutorRateMeter executorRate = new ExecutorRateMeter();
    private final ProtocolStage protocol;
    private final LogStage log;
    private final ExecutorStage executor;
    private final StageQueue<CheckpointTask> snapshots;
    private volatile boolean isStopping;

    /** @param core has replayed the log of {@code store}, and has not started */
    public Pipeline(
            Environment environment,
            CoreConfig config,
            ReplicaCore core,
            DurableStore store,
            StateMachine stateMachine,
            ExecutionListener listener) {
        this.environment = environment;
        var backlogBytes = new AtomicLong();
        var executorBacklogBytes = new AtomicLong();
        var snapshotPacer = new SnapshotPacer(new Ticker() {
            @Override
            public long read() {
                return environment.readMonotonicMicros() * 1000;
            }
        });
        phases = new PhaseTracker(environment::readMonotonicMicros);
        protocol = new ProtocolStage(
                environment,
                core,
                this::measureStageDelay,
                backlogBytes,
                executorBacklogBytes,
                config.heap().maxQueuedBytes(),
                this::onOutput);
        log = new LogStage(environment, store, snapshotPacer, backlogBytes, this::onOutputDurable);
        backupCapture = new BackupCapture(this::getStatus, () -> protocol.addAction(this::captureIfBackupDue));
        var durabilityGate = new DurabilityGate(listener);
        var coreExecutor = new Executor(
                core.getExecutorConfig(),
                stateMachine,
                ExecutionListener.combineListeners(listener, durabilityGate),
                this::onExecutorOutput,
                environment.createExecutorHelpers());
        coreExecutor.setStoredThrough(protocol.getStatus().metrics().getOrDefault(Metric.DECIDED_WATERMARK_MICROS, 0L));
        executor = new ExecutorStage(environment, coreExecutor, executorBacklogBytes);
        // Only a peer's or a final snapshot is urgent. A congested disk also ends SERVING, and large steps would
        // prolong that.
        snapshots = environment.scheduleStage(new SnapshotStage(
                store,
                snapshotPacer,
                backupCapture,
                () -> isStopping ? SnapshotPriority.URGENT : protocol.getSnapshotPriority(),
                durabilityGate::requestSave,
                environment::readMonotonicMicros,
                this::onCheckpointEvent));
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        protocol.submitCommands(commands, false, phases.trackSubmission(listener));
    }

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        protocol.submitCommands(commands, true, phases.trackSubmission(listener));
    }

    /** Completes on the executor's thread, with the first results of those commands that have executed here. */
    public CompletableFuture<Results> findResults(Batch commands) {
        var results = new CompletableFuture<Results>();
        executor.addInputs(
                List.of(new ExecutorInput.FindResults(commands, protocol.readClusterMicros(), results::complete)));
        return results;
    }

    @Override
    public long getCredits() {
        return protocol.getCredits();
    }

    @Override
    public void recordRefusals(long commandCount) {
        protocol.recordRefusals(commandCount);
    }

    @Override
    public long getSubmissionSlackMicros() {
        return protocol.getSubmissionSlackMicros();
    }

    @Override
    public boolean isHedgingAdvised() {
        return isStopping || measureStageDelay().totalMicros() >= protocol.getHedgingDelayMicros();
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return !isStopping && protocol.refuseIfOverloaded(commandCount, requestMillis);
    }

    @Override
    public LogStatus getStatus() {
        LogStatus status = protocol.getStatus();
        if (isStopping) {
            return new LogStatus(
                    LogStatus.State.STOPPING, status.suspectedReplicas(), status.metrics(), status.notices());
        }
        // The protocol thread reports a hang of the other stages, but not its own.
        if (status.state().isServing()
                && protocol.getDelay(environment.readMonotonicMicros()).totalMicros() > Timeouts.REQUEST_DEADLINE) {
            return new LogStatus(
                    LogStatus.State.NO_QUORUM,
                    status.suspectedReplicas(),
                    status.metrics(),
                    List.of("The protocol thread does not respond. Take a thread dump, and restart this replica."));
        }
        return status;
    }

    public PhaseTimes getPhaseTimes() {
        return phases.times;
    }

    public long readClusterMicros() {
        return protocol.readClusterMicros();
    }

    /** Like {@link #readClusterMicros}, but not behind after a pause that the monotonic clock has omitted. */
    public long readPresentMicros() {
        return protocol.readPresentMicros();
    }

    /** @param byteCount the encoded size of {@code envelope} */
    public void receiveEnvelope(int peer, Envelope envelope, int byteCount) {
        protocol.receiveEnvelope(peer, envelope, byteCount);
    }

    public Epoch getEpoch() {
        return protocol.getEpoch();
    }

    /** See {@link ReplicaCore#getLatestEpoch}. */
    public Epoch getLatestEpoch() {
        return protocol.getLatestEpoch();
    }

    /** See {@link ReplicaCore#requestChange}. */
    public void requestChange(Epoch successor, Consumer<ChangeResult> listener) {
        protocol.addAction(core -> core.requestChange(successor, listener));
    }

    /** See {@link ReplicaCore#startRecovery}. */
    public void startRecovery(int coordinator, long through) {
        protocol.addAction(core -> core.startRecovery(coordinator, through));
    }

    /** Captures a state with every command that was acknowledged before this replica's latest executed one existed. */
    public void requestBackup(CompletableFuture<Checkpoint> future) {
        backupCapture.requestBackup(future);
    }

    /** Captures the state as it is, once there is any. */
    public void requestLocalBackup(CompletableFuture<Checkpoint> future) {
        backupCapture.requestLocalBackup(future);
        executor.requestStep();
    }

    /** Unpins the checkpoint with which a request for a backup has completed {@code future}. */
    public void releaseBackup(CompletableFuture<Checkpoint> future) {
        backupCapture.releaseBackup(future);
    }

    public void failBackups(Throwable cause) {
        backupCapture.failBackups(cause);
    }

    /** See {@link ReplicaCore#repairCheckpoint}. */
    public void repairCheckpoint() {
        protocol.addAction(ReplicaCore::repairCheckpoint);
    }

    /** See {@link ReplicaCore#announceWarm}. */
    public void announceWarm() {
        protocol.addAction(ReplicaCore::announceWarm);
    }

    /** Refuses all further commands. */
    public void stopAdmission() {
        isStopping = true;
        protocol.stopAdmission();
    }

    /** Whether {@link #stopAdmission} has taken effect, and every admitted command has been answered. */
    public boolean isDrained() {
        LogStatus status = protocol.getStatus();
        return status.state() == LogStatus.State.STOPPING
                && status.metrics().getOrDefault(Metric.IN_FLIGHT_COMMANDS, 0L) == 0;
    }

    private StageDelay measureStageDelay() {
        long now = environment.readMonotonicMicros();
        return log.getDelay(now).addStage(protocol.getDelay(now)).addStage(executor.getDelay(now));
    }

    private void onOutput(Output output) {
        environment.observeOutput(output);
        phases.observeOutput(output, protocol.getSelfIndex());
        log.addOutput(output);
    }

    private void onOutputDurable(Output output) {
        environment.observeDurableOutput(output);
        phases.observeDurableOutput(output);
        if (!output.records().isEmpty()) {
            protocol.setSyncedPosition(output.records().getLast().envelope().position());
        }
        executor.addInputs(output.executorInputs());
        output.checkpointTasks().forEach(snapshots::add);
    }

    private void onExecutorOutput(ExecutorOutput output) {
        backupCapture.observeOutput(output);
        long[] phaseEnds = phases.observeExecutorOutput(output, executor.getStepStartMicros());
        if (output instanceof ExecutorOutput.Progress progress) {
            protocol.setExecutorRate(executorRate.recordProgress(
                    progress.executedCommandCount(), executor.getStepStartMicros(), environment.readMonotonicMicros()));
        }
        protocol.addExecutorOutput(
                output,
                !executor.isBusy(),
                core -> phases.reportResults(phaseEnds, () -> core.onExecutorOutput(output)));
    }

    private void onCheckpointEvent(CheckpointEvent event) {
        protocol.addAction(core -> {
            core.onCheckpointEvent(event);
            captureIfBackupDue(core);
        });
    }

    private void captureIfBackupDue(ReplicaCore core) {
        if (backupCapture.hasDueBackup()) {
            core.requestCheckpoint();
        }
    }
}
