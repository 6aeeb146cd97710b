package io.seatlog.core.protocol.results;

import io.seatlog.command.ExecutionListener;
import io.seatlog.command.StateMachine;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import org.jspecify.annotations.Nullable;

/** Executes a log while it is read, and keeps only the unexecuted instances. The result is a later checkpoint. */
public final class ReplayExecutor {
    private final Outbox outbox;
    private final InstanceStore store;
    private final ExecutorFeed feed;
    private final Executor executor;
    private final CheckpointStore checkpoints;
    private final @Nullable Checkpoint base;

    private long fedThrough;
    private boolean hasExecuted;
    private @Nullable Checkpoint sealedCheckpoint;

    /** @param checkpoints its saved checkpoint is the one that the log continues */
    public ReplayExecutor(
            CoreConfig config, StateMachine stateMachine, ExecutionListener listener, CheckpointStore checkpoints) {
        this.checkpoints = checkpoints;
        CheckpointEvent.Saved saved = checkpoints.readSavedCheckpoint();
        base = saved == null ? null : saved.checkpoint();
        outbox = new Outbox(config.self(), config.getReplicaCount());
        store = new InstanceStore(config.getReplicaCount(), outbox);
        feed = new ExecutorFeed(store, new ClusterClock(config), outbox);
        executor = new Executor(config, stateMachine, listener, this::onExecutorOutput);
        executor.setStoredThrough(Long.MAX_VALUE);
        if (saved != null) {
            Snapshot snapshot = saved.snapshot();
            fedThrough = snapshot.watermark();
            store.adoptSnapshot(snapshot.watermark());
            feed.restoreSnapshot(snapshot);
        }
    }

    /** {@code record} must be durable, and a majority must have reached {@code executableMicros}. */
    public void replayRecord(Envelope record, long executableMicros) {
        for (Message message : record.messages()) {
            if (!message.isLogOnly()) {
                store.applyRecord(message);
            }
        }
        for (Instance instance = store.pollDecided(); instance != null; instance = store.pollDecided()) {
            feed.onDecided(instance);
        }
        // No instance may execute before its time. In a log without a stored time, only the decisions show it.
        long pastMicros = Math.min(executableMicros, store.getDecidedWatermark() - Timeouts.MAX_ABSTENTION_LEAD);
        if (pastMicros > fedThrough) {
            fedThrough = pastMicros;
            hasExecuted = true;
            feed.feedProposals(pastMicros);
            outbox.takeOutput(0, false, _ -> false, 0).executorInputs().forEach(executor::addInput);
            executor.executeReadyInstances();
            store.truncate(feed.getProgress().watermark() - Proposal.STALENESS_BOUND_MICROS);
        }
    }

    /** Returns a checkpoint to save, or null if the log decides nothing new. The state machine is then unchanged. */
    public @Nullable Checkpoint sealCheckpoint() {
        if (hasExecuted) {
            RecordLog records = base == null ? RecordLog.EMPTY : base.records();
            executor.addInput(new ExecutorInput.StartCapture(
                    records.planCapture(0, feed.getProgress().executedCommandCount())));
            while (sealedCheckpoint == null) {
                executor.continueCapture();
            }
        }
        return sealedCheckpoint;
    }

    private void onExecutorOutput(ExecutorOutput output) {
        if (output instanceof ExecutorOutput.Progress progress) {
            feed.onProgress(progress);
        } else if (output instanceof ExecutorOutput.PartCaptured(CapturedPart part)) {
            CheckpointEvent event = checkpoints.runTask(new CheckpointTask.Append(part, base), WritePace.URGENT);
            if (event instanceof CheckpointEvent.Sealed sealed) {
                sealedCheckpoint = sealed.checkpoint();
            }
            executor.addInput(new ExecutorInput.ContinueCapture(part.captureId(), part.countBytes()));
        }
    }
}
