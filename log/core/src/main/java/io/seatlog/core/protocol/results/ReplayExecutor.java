package io.seatlog.core.protocol.results;

import io.seatlog.command.ExecutionListener;
import io.seatlog.command.StateMachine;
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

/** Executes a log while it is read, and keeps only the unexecuted instances. The result is a later snapshot. */
public final class ReplayExecutor {
    private final Outbox outbox;
    private final InstanceStore store;
    private final ExecutorFeed feed;
    private final Executor executor;

    private long fedThrough;
    private boolean hasExecuted;
    private @Nullable Snapshot capturedSnapshot;

    /** @param snapshot the one that the log continues */
    public ReplayExecutor(
            CoreConfig config, StateMachine stateMachine, ExecutionListener listener, @Nullable Snapshot snapshot) {
        outbox = new Outbox(config.self(), config.getReplicaCount());
        store = new InstanceStore(config.getReplicaCount(), outbox);
        feed = new ExecutorFeed(store, new ClusterClock(config), outbox);
        executor = new Executor(config, stateMachine, listener, this::onExecutorOutput);
        executor.setStoredThrough(Long.MAX_VALUE);
        if (snapshot != null) {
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

    /** Returns null if the log decides nothing beyond its snapshot. The state machine is then unchanged. */
    public @Nullable Snapshot captureSnapshot() {
        if (hasExecuted) {
            executor.addInput(new ExecutorInput.CaptureSnapshot());
        }
        return capturedSnapshot;
    }

    private void onExecutorOutput(ExecutorOutput output) {
        if (output instanceof ExecutorOutput.Progress progress) {
            feed.onProgress(progress);
        } else if (output instanceof ExecutorOutput.SnapshotCaptured(Snapshot snapshot)) {
            capturedSnapshot = snapshot;
        }
    }
}
