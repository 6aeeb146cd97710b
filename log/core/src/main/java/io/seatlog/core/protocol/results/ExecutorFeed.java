package io.seatlog.core.protocol.results;

import com.google.common.primitives.Longs;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput.Flushed;
import io.seatlog.core.execution.ExecutorOutput.Progress;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the gap-free prefix of each coordinator's proposals, and their decisions, from the instance store to the executor. */
public final class ExecutorFeed {
    private final InstanceStore store;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final long[] fedThrough;
    private final List<Instance> deferredDecisions = new ArrayList<>();
    private final Queue<Consumer<Flushed>> flushListeners = new ArrayDeque<>();
    private long highestProposalTimestamp;
    private long highestPredecessorTimestamp;
    private ExecutorInput.@Nullable ReadLog droppedInstances;
    private long droppedThrough;
    private boolean isPaused;
    private boolean hasRestoredSnapshot;
    private long restoredWatermark;
    private Progress progress = new Progress(0, 0, 0, 0, 0, 0, ResultSums.createEmpty(0));

    public ExecutorFeed(InstanceStore store, ClusterClock clock, Outbox outbox) {
        this.clock = clock;
        this.store = store;
        this.outbox = outbox;
        fedThrough = new long[store.getReplicaCount()];
    }

    /** Returns the executor's last report. */
    public Progress getProgress() {
        return progress;
    }

    /** Whether the executor has reported every proposal that it was given as executed. */
    public boolean isDrained() {
        return progress.watermark() >= highestProposalTimestamp;
    }

    /** Whether the executor's state comes from a snapshot, this replica's own or a peer's. */
    public boolean hasRestoredSnapshot() {
        return hasRestoredSnapshot;
    }

    /** Whether the executor has yet to report the state of the last snapshot or long log. A large one takes many seconds. */
    public boolean isRestoring() {
        return progress.watermark() < Math.max(restoredWatermark, droppedThrough);
    }

    /** Returns the executed watermark, or that of the snapshot which is being restored. */
    public long getStateWatermark() {
        return Math.max(progress.watermark(), restoredWatermark);
    }

    public void onProgress(Progress newProgress) {
        progress = newProgress;
    }

    public void onDecided(Instance instance) {
        if (instance.timestamp > fedThrough[instance.id.coordinator()]) {
            return;
        }
        if (isPaused) {
            deferredDecisions.add(instance);
        } else {
            feedDecision(instance);
        }
    }

    /** From the call of {@code onFlushed}, the executor's results do not change until {@link #resumeExecution}. */
    public void pauseExecution(Consumer<Flushed> onFlushed) {
        isPaused = true;
        flushExecutor(onFlushed);
    }

    public boolean isPaused() {
        return isPaused;
    }

    /**
     * Calls {@code onFlushed} once the executor has executed all that the instance store determines. The epoch must have ended, so
     * that no instance waits for the clock, and the execution must not be paused.
     */
    public void finishExecution(Runnable onFlushed) {
        feedProposals(Long.MAX_VALUE);
        flushExecutor(_ -> onFlushed.run());
    }

    private void flushExecutor(Consumer<Flushed> onFlushed) {
        flushListeners.add(onFlushed);
        outbox.sendToExecutor(new ExecutorInput.Flush());
    }

    public void onFlushed(Flushed flushed) {
        flushListeners.remove().accept(flushed);
    }

    public void resumeExecution() {
        isPaused = false;
        deferredDecisions.forEach(this::feedDecision);
        deferredDecisions.clear();
    }

    /** After {@link InstanceStore#discardInstances}, the executor gets no instance until it restores a snapshot. */
    public void abandonInstances() {
        outbox.sendToExecutor(new ExecutorInput.DropInstances());
        Arrays.fill(fedThrough, store.getDecidedWatermark());
        deferredDecisions.clear();
    }

    /**
     * Starts the executor's next epoch, in which the state of {@code previous} continues if {@code hasState}. An executor that has
     * yet to reach that state counts as restoring it.
     */
    public void startEpoch(ExecutorFeed previous, Seal seal, boolean hasState) {
        outbox.sendToExecutor(new ExecutorInput.StartEpoch(seal, hasState));
        hasRestoredSnapshot = previous.hasRestoredSnapshot;
        Progress last = previous.progress;
        progress = new Progress(
                hasState ? last.watermark() : 0,
                last.executedCommandCount(),
                0,
                last.largestComponentSize(),
                last.deduplicationBytes(),
                last.excessBytes(),
                last.resultSums());
        if (hasState) {
            store.adoptSnapshot(seal.getEndMicros());
            Arrays.fill(fedThrough, seal.getEndMicros());
            restoredWatermark = seal.getEndMicros();
        }
        if (last.watermark() < restoredWatermark) {
            store.setInheritedBytes(previous.store.getRetainedBytes());
        }
    }

    /** The instance store must hold everything that it has learned above the snapshot's watermark. */
    public void restoreSnapshot(Snapshot snapshot) {
        hasRestoredSnapshot = true;
        restoredWatermark = snapshot.watermark();
        outbox.sendToExecutor(new ExecutorInput.RestoreSnapshot(snapshot));
        // The instance store may already be dropping what was fed before, so all of that is fed again now.
        long highestFed = Arrays.stream(fedThrough).max().orElseThrow();
        Arrays.fill(fedThrough, snapshot.watermark());
        feedProposals(Math.max(highestFed, clock.getExecutableMicros()));
    }

    /** An instance stamped ahead waits for the clock. Otherwise its commands would see holds expire early. */
    public void feedProposals() {
        if (!isPaused) {
            feedProposals(clock.getExecutableMicros());
        }
        if (!isDrained()) {
            // Without them, the log would not tell a command that has executed from one that lacks a predecessor.
            store.logAnnouncementsThrough(highestPredecessorTimestamp);
        }
    }

    /** {@code log} has instances that the store has dropped. They precede all others, and follow the snapshot. */
    public void setDroppedInstances(ExecutorInput.ReadLog log) {
        droppedInstances = log;
    }

    void feedProposals(long limit) {
        if (droppedInstances != null) {
            outbox.sendToExecutor(droppedInstances);
            droppedThrough = droppedInstances.timestamps().through();
            highestProposalTimestamp = droppedThrough;
            Arrays.fill(fedThrough, droppedThrough);
            droppedInstances = null;
        }
        long previousMinimum = findMinimumFed();
        boolean hasAdvanced = false;
        for (int coordinator = 0; coordinator < fedThrough.length; coordinator++) {
            long knownThrough = Math.min(store.getKnownThrough(coordinator), limit);
            if (knownThrough <= fedThrough[coordinator]) {
                continue;
            }
            for (Instance instance :
                    store.getLog(coordinator).instances.listEntries(fedThrough[coordinator], knownThrough)) {
                outbox.sendToExecutor(new ExecutorInput.Proposed(instance.proposal));
                highestProposalTimestamp = Math.max(highestProposalTimestamp, instance.timestamp);
                feedDecision(instance);
            }
            fedThrough[coordinator] = knownThrough;
            hasAdvanced = true;
        }
        // With nothing left to execute, only a higher minimum can change the executor's watermark.
        if (hasAdvanced && (!isDrained() || findMinimumFed() > previousMinimum)) {
            outbox.sendToExecutor(
                    new ExecutorInput.Known(TimestampVector.create(fedThrough.length, index -> fedThrough[index])));
        }
    }

    private long findMinimumFed() {
        long minimum = Long.MAX_VALUE;
        for (long timestamp : fedThrough) {
            minimum = Math.min(minimum, timestamp);
        }
        return minimum;
    }

    private void feedDecision(Instance instance) {
        if (instance.committedDeps != null) {
            highestPredecessorTimestamp =
                    Longs.max(highestPredecessorTimestamp, instance.timestamp, instance.committedDeps.getMaximum());
            outbox.sendToExecutor(new ExecutorInput.Committed(instance.id, instance.committedDeps));
        } else if (instance.isNop) {
            outbox.sendToExecutor(new ExecutorInput.Discarded(instance.id));
        }
    }
}
