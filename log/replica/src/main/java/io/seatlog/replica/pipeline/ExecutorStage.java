package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.StageDelay;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Owns the dependency graph, the deduplication table and the state machine. */
final class ExecutorStage implements Stage<QueuedInputs> {
    /** Leaves the core to other threads between the slices of a capture. */
    private static final long CAPTURE_PAUSE_MICROS = 1_000;

    private final Executor executor;
    private final AtomicLong backlogBytes;
    private final long maxRestoreBacklogBytes;
    private final AtomicInteger pendingRestoreCount = new AtomicInteger();
    private final AtomicLong restoreBacklogBytes = new AtomicLong();
    private final MonitoredStage<QueuedInputs> queue;

    /** @param maxRestoreBacklogBytes what may wait for a restore without counting towards {@code backlogBytes} */
    ExecutorStage(Environment environment, Executor executor, AtomicLong backlogBytes, long maxRestoreBacklogBytes) {
        this.maxRestoreBacklogBytes = maxRestoreBacklogBytes;
        this.executor = executor;
        this.backlogBytes = backlogBytes;
        queue = new MonitoredStage<>(environment, this);
    }

    /**
     * A large state takes seconds to restore. The instance store holds the proposals meanwhile anyway, and dropping messages
     * would open a gap that needs the next snapshot.
     */
    void addInputs(List<ExecutorInput> inputs) {
        if (inputs.isEmpty()) {
            return;
        }
        long byteCount = countProposalBytes(inputs);
        if (hasRestore(inputs)) {
            pendingRestoreCount.incrementAndGet();
            restoreBacklogBytes.set(0);
        } else if (pendingRestoreCount.get() > 0
                && restoreBacklogBytes.addAndGet(byteCount) <= maxRestoreBacklogBytes) {
            byteCount = 0;
        }
        backlogBytes.addAndGet(byteCount);
        queue.add(new QueuedInputs(inputs, byteCount));
    }

    /** Causes a step without any input. */
    void requestStep() {
        queue.add(new QueuedInputs(List.of(), 0));
    }

    StageDelay getDelay(long monotonicMicros) {
        return queue.getDelay(monotonicMicros);
    }

    @Override
    public Kind getKind() {
        return Kind.EXECUTOR;
    }

    @Override
    public long countBytes(QueuedInputs item) {
        return countProposalBytes(item.inputs());
    }

    @Override
    public long step(List<QueuedInputs> items) {
        for (QueuedInputs item : items) {
            item.inputs().forEach(executor::addInput);
            backlogBytes.addAndGet(-item.backlogBytes());
            if (pendingRestoreCount.get() > 0 && hasRestore(item.inputs())) {
                pendingRestoreCount.decrementAndGet();
            }
        }
        executor.executeReadyInstances();
        return executor.continueCapture() ? CAPTURE_PAUSE_MICROS : NO_TIMEOUT;
    }

    /**
     * The inputs that come with a restored snapshot count as 0. They can exceed the backlog limit at once, and dropping
     * messages until they have executed would only open another gap.
     */
    static long countProposalBytes(List<ExecutorInput> inputs) {
        long byteCount = 0;
        for (ExecutorInput input : inputs) {
            if (input instanceof ExecutorInput.RestoreSnapshot) {
                return 0;
            }
            if (input instanceof ExecutorInput.Proposed proposed) {
                byteCount += MessageSizes.estimateBytes(proposed.proposal());
            }
        }
        return byteCount;
    }

    private static boolean hasRestore(List<ExecutorInput> inputs) {
        for (ExecutorInput input : inputs) {
            if (input instanceof ExecutorInput.RestoreSnapshot) {
                return true;
            }
        }
        return false;
    }
}
