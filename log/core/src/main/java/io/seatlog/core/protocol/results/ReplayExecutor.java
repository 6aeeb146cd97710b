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
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import org.jspecify.annotations.Nullable;

/** Executes a log while it is read, and keeps only the unexecuted instances. The result is a later checkpoint. */
public final class ReplayExecutor {
    private final Executor executor;
    private final CheckpointStore checkpoints;
    private final @Nullable Checkpoint base;

    private CoreConfig config;
    private Outbox outbox;
    private InstanceStore store;
    private ExecutorFeed feed;
    private long fedThrough;
    private boolean hasExecuted;
    private @Nullable Checkpoint sealedCheckpoint;

    /**
     * @param firstConfig that of the first epoch
     * @param saved the checkpoint in {@code checkpoints} that the log continues
     */
    public ReplayExecutor(
            CoreConfig firstConfig,
            StateMachine stateMachine,
            ExecutionListener listener,
            CheckpointStore checkpoints,
            CheckpointEvent.@Nullable Saved saved) {
        this.checkpoints = checkpoints;
        base = saved == null ? null : saved.checkpoint();
        enterEpoch(
                base == null
                        ? firstConfig
                        : firstConfig.enterEpoch(base.header().epochState()));
        executor = new Executor(config, stateMachine, listener, this::onExecutorOutput);
        executor.setStoredThrough(Long.MAX_VALUE);
        if (saved != null) {
            Snapshot snapshot = saved.snapshot();
            fedThrough = snapshot.watermark();
            store.adoptCheckpoint(snapshot.watermark(), saved.checkpoint().discardedThrough());
            feed.restoreSnapshot(snapshot);
        }
    }

    /** {@code record} must be durable, and a majority must have reached {@code executableMicros}. */
    public void replayRecord(Envelope record, long executableMicros) {
        long epochNumber = record.epoch().number();
        if (epochNumber > config.getEpoch().number()
                && record.messages().getFirst() instanceof Message.EpochStarted started) {
            startEpoch(started.seal());
        }
        if (epochNumber != config.getEpoch().number()) {
            return;
        }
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
            executeThrough(pastMicros);
            store.truncate(feed.getProgress().watermark() - Proposal.STALENESS_BOUND_MICROS);
        }
    }

    public long getWatermark() {
        return feed.getProgress().watermark();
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

    /** The start of an epoch shows that its time has passed. Stays in the earlier epoch if the files do not determine its end. */
    private void startEpoch(Seal seal) {
        if (seal.successor().number() != config.getEpoch().number() + 1) {
            return;
        }
        executeThrough(Long.MAX_VALUE);
        if (feed.getProgress().watermark() == seal.getEndMicros()) {
            ExecutorFeed previousFeed = feed;
            enterEpoch(config.enterEpoch(seal));
            feed.startEpoch(previousFeed, seal, true);
            fedThrough = seal.getEndMicros();
            executeThrough(fedThrough);
        }
    }

    private void enterEpoch(CoreConfig newConfig) {
        config = newConfig;
        outbox = new Outbox(config.self(), config.getEpoch());
        store = new InstanceStore(config.getReplicaCount(), config.getEpoch().startMicros(), outbox);
        feed = new ExecutorFeed(store, new ClusterClock(config), outbox);
    }

    private void executeThrough(long timestamp) {
        hasExecuted = true;
        feed.feedProposals(timestamp);
        outbox.takeOutput(0, false, _ -> false, 0).executorInputs().forEach(executor::addInput);
        executor.executeReadyInstances();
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
