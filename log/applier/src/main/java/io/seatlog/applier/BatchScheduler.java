package io.seatlog.applier;

import io.seatlog.command.Probe;
import io.seatlog.applier.BatchTask.Step;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Overlaps the steps of consecutive batches. The calling thread executes and reports, and takes any other step for which it
 * would have to wait, so a helper that starts late delays nothing. See journal/executor-pipeline.md.
 */
final class BatchScheduler {
    private final List<BatchTask> tasks;
    private final Executor helpers;

    // This object's monitor guards all other fields, and the scheduling fields of the tasks.

    /** By the ordinal of an ordered step, the number of batches that have completed it. */
    private final int[] completedCounts = new int[Step.values().length];

    private int startedCount;
    private boolean isTableInUse;
    private int helperCount;
    private int helperLimit;
    private @Nullable CompletableFuture<Boolean> callerWakeup;
    private @Nullable Throwable failure;

    BatchScheduler(List<BatchTask> tasks, Executor helpers) {
        this.tasks = tasks;
        this.helpers = helpers;
    }

    void applyBatches(List<OrderedBatch> batches, DeduplicationTable table, BatchObserver observer) {
        synchronized (this) {
            Arrays.fill(completedCounts, 0);
            startedCount = 0;
            helperLimit = 1;
        }
        for (BatchTask task = null; ; ) {
            CompletableFuture<Boolean> wakeup = null;
            boolean needsHelper;
            synchronized (this) {
                completeStep(task);
                throwFailure();
                int reportedCount = getCompletedCount(Step.REPORT);
                if (reportedCount == batches.size()) {
                    return;
                }
                for (; startedCount < Math.min(batches.size(), reportedCount + tasks.size()); startedCount++) {
                    getTask(startedCount).startBatch(startedCount, batches.get(startedCount), table, observer);
                    skipStep(getTask(startedCount));
                }
                task = claimCallerStep();
                needsHelper = reserveHelper();
                if (task == null) {
                    wakeup = new CompletableFuture<>();
                    callerWakeup = wakeup;
                }
            }
            if (needsHelper) {
                long t = System.nanoTime();
                helpers.execute(this::runHelperSteps);
                Probe.add(Probe.WAKE, t);
            }
            if (task != null) {
                task.runStep();
            } else if (wakeup != null) {
                long t = System.nanoTime();
                while (Probe.has('c') && !wakeup.isDone() && System.nanoTime() - t < 2_000_000) {
                    Thread.onSpinWait();
                }
                wakeup.join();
                Probe.add(Probe.JOIN, t);
            }
        }
    }

    private void runHelperSteps() {
        for (BatchTask task = null; ; ) {
            CompletableFuture<Boolean> wakeup;
            synchronized (this) {
                completeStep(task);
                task = failure == null ? claimStep(findReadyTask(false)) : null;
                helperCount -= task == null ? 1 : 0;
                wakeup = findReadyTask(true) != null || findReadyTask(false) != null ? takeCallerWakeup() : null;
            }
            if (wakeup != null) {
                wakeup.complete(true);
            }
            if (task == null || !runGuardedStep(task)) {
                return;
            }
        }
    }

    private boolean runGuardedStep(BatchTask task) {
        try {
            task.runStep();
            return true;
        } catch (RuntimeException | Error cause) {
            synchronized (this) {
                failure = cause;
                CompletableFuture<Boolean> wakeup = takeCallerWakeup();
                if (wakeup != null) {
                    wakeup.complete(true);
                }
            }
            return false;
        }
    }

    private void throwFailure() {
        if (failure instanceof RuntimeException exception) {
            throw exception;
        }
        if (failure instanceof Error error) {
            throw error;
        }
    }

    private @Nullable CompletableFuture<Boolean> takeCallerWakeup() {
        CompletableFuture<Boolean> wakeup = callerWakeup;
        callerWakeup = null;
        return wakeup;
    }

    private @Nullable BatchTask claimCallerStep() {
        BatchTask task = findReadyTask(true);
        if (task != null) {
            return claimStep(task);
        }
        int executedCount = getCompletedCount(Step.EXECUTE);
        if (executedCount > 1 && executedCount < startedCount) {
            helperLimit = Helpers.MAX_COUNT;
        }
        return claimStep(findReadyTask(false));
    }

    private boolean reserveHelper() {
        boolean needsHelper = helperCount < helperLimit && findReadyTask(false) != null;
        helperCount += needsHelper ? 1 : 0;
        return needsHelper;
    }

    /** Returns the oldest batch whose next step can start, of those that only the caller may run, or of the others. */
    private @Nullable BatchTask findReadyTask(boolean isCallerOnly) {
        for (int index = getCompletedCount(Step.REPORT); index < startedCount; index++) {
            BatchTask task = getTask(index);
            Step step = task.nextStep;
            if (!task.isClaimed
                    && step.isCallerOnly() == isCallerOnly
                    && !(step.usesTable() && isTableInUse)
                    && !(step.isOrdered() && getCompletedCount(step) != index)) {
                return task;
            }
        }
        return null;
    }

    private @Nullable BatchTask claimStep(@Nullable BatchTask task) {
        if (task != null) {
            task.isClaimed = true;
            isTableInUse |= task.nextStep.usesTable();
        }
        return task;
    }

    private void completeStep(@Nullable BatchTask task) {
        if (task != null) {
            task.isClaimed = false;
            isTableInUse &= !task.nextStep.usesTable();
            completedCounts[task.nextStep.ordinal()]++;
            task.nextStep = task.nextStep.getNext();
            skipStep(task);
        }
    }

    /** No step that can be skipped is ordered, so it need not be counted. */
    private static void skipStep(BatchTask task) {
        if (task.canSkipStep()) {
            task.nextStep = task.nextStep.getNext();
        }
    }

    private int getCompletedCount(Step step) {
        return completedCounts[step.ordinal()];
    }

    private BatchTask getTask(int batchIndex) {
        // The threads work on consecutive batches. The stride keeps their objects out of each other's cache lines.
        return tasks.get(3 * batchIndex % tasks.size());
    }
}
