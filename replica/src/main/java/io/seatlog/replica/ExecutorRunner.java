package io.seatlog.replica;

import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.MessageSizes;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs the executor on its own thread. */
final class ExecutorRunner {
    private final Executor executor;
    private final BackupCapture backupCapture;
    private final AtomicLong backlogBytes = new AtomicLong();
    private final Worker<List<ExecutorInput>> worker;

    ExecutorRunner(Executor executor, BackupCapture backupCapture, Consumer<Throwable> onFailure) {
        this.executor = executor;
        this.backupCapture = backupCapture;
        worker = new Worker<>("executor", this::executeInputs, onFailure);
    }

    Worker<?> getWorker() {
        return worker;
    }

    long getBacklogBytes() {
        return backlogBytes.get();
    }

    void addInputs(List<ExecutorInput> inputs) {
        if (!inputs.isEmpty()) {
            backlogBytes.addAndGet(countBytes(inputs));
            worker.add(inputs);
        }
    }

    /** Causes a turn without any input. */
    void requestTurn() {
        worker.add(List.of());
    }

    private long executeInputs(List<List<ExecutorInput>> inputLists) {
        for (List<ExecutorInput> inputs : inputLists) {
            inputs.forEach(executor::addInput);
            backlogBytes.addAndGet(-countBytes(inputs));
        }
        executor.executeReadyInstances();
        backupCapture.captureDueBackups(executor);
        return Worker.NO_TIMEOUT;
    }

    /**
     * The inputs that come with a restored snapshot count as 0. They can exceed the backlog limit at once, and dropping
     * messages until they have executed would only open another gap.
     */
    static long countBytes(List<ExecutorInput> inputs) {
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
