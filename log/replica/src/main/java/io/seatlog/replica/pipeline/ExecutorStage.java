package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.StageDelay;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Owns the dependency graph, the deduplication table and the state machine. */
final class ExecutorStage implements Stage<List<ExecutorInput>> {
    /** Leaves the core to other threads between the slices of a capture. */
    private static final long CAPTURE_PAUSE_MICROS = 1_000;

    private final Executor executor;
    private final AtomicLong backlogBytes;
    private final MonitoredStage<List<ExecutorInput>> queue;

    ExecutorStage(Environment environment, Executor executor, AtomicLong backlogBytes) {
        this.executor = executor;
        this.backlogBytes = backlogBytes;
        queue = new MonitoredStage<>(environment, this);
    }

    void addInputs(List<ExecutorInput> inputs) {
        if (!inputs.isEmpty()) {
            backlogBytes.addAndGet(countBytes(inputs));
            queue.add(inputs);
        }
    }

    /** Causes a step without any input. */
    void requestStep() {
        queue.add(List.of());
    }

    StageDelay getDelay(long monotonicMicros) {
        return queue.getDelay(monotonicMicros);
    }

    @Override
    public Kind getKind() {
        return Kind.EXECUTOR;
    }

    @Override
    public long countBytes(List<ExecutorInput> inputs) {
        return countProposalBytes(inputs);
    }

    @Override
    public long step(List<List<ExecutorInput>> inputLists) {
        for (List<ExecutorInput> inputs : inputLists) {
            inputs.forEach(executor::addInput);
            backlogBytes.addAndGet(-countBytes(inputs));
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
}
