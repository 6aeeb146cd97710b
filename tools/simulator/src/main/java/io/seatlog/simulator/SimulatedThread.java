package io.seatlog.simulator;

import io.seatlog.replica.pipeline.Stage;
import io.seatlog.replica.pipeline.StageQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a stage in virtual time. It takes all queued items, is busy for a while, and then finishes the step. */
final class SimulatedThread<T> implements StageQueue<T> {
    private final Context context;
    private final Machine machine;
    private final Stage<T> stage;
    private final BottleneckCosts bottleneckCosts;
    private List<T> queue = new ArrayList<>();
    private boolean isBusy;
    private boolean isWakeupPending;
    private boolean isStalled;
    private boolean isStopped;
    private long timerDeadline;

    /** The part of a step that a stall has postponed. */
    private @Nullable Runnable postponedWork;

    SimulatedThread(Context context, Machine machine, Stage<T> stage, BottleneckCosts bottleneckCosts) {
        this.context = context;
        this.machine = machine;
        this.stage = stage;
        this.bottleneckCosts = bottleneckCosts;
    }

    @Override
    public void addWithoutWakeup(T item) {
        queue.add(item);
    }

    @Override
    public void wakeUp() {
        isWakeupPending = true;
        if (!isBusy) {
            isBusy = true;
            scheduleWork(0, this::beginStep);
        }
    }

    Stage.Kind getKind() {
        return stage.getKind();
    }

    void setStalled(boolean newIsStalled) {
        isStalled = newIsStalled;
        if (!isStalled && postponedWork != null) {
            scheduleWork(0, postponedWork);
            postponedWork = null;
        }
    }

    void stop() {
        isStopped = true;
    }

    private void scheduleWork(long delayMicros, Runnable work) {
        context.scheduler().schedule(delayMicros, () -> {
            if (isStalled) {
                postponedWork = work;
            } else if (!isStopped) {
                machine.runDiskOperation(work);
            }
        });
    }

    private void beginStep() {
        List<T> items = queue;
        queue = new ArrayList<>();
        isWakeupPending = false;
        stage.beginStep(items);
        long byteCount = 0;
        for (T item : items) {
            byteCount += stage.countBytes(item);
        }
        scheduleWork(
                StageCosts.drawStepMicros(context, stage.getKind(), byteCount, machine.extraSyncMicros)
                        + bottleneckCosts.computeStepMicros(stage.getKind(), items),
                () -> finishStep(items));
    }

    private void finishStep(List<T> items) {
        long timeoutMicros = stage.step(items);
        isBusy = false;
        if (timeoutMicros != Stage.NO_TIMEOUT) {
            setTimer(context.getTime() + Math.max(0, timeoutMicros));
        }
        if (isWakeupPending) {
            wakeUp();
        }
    }

    private void setTimer(long deadline) {
        if (deadline != timerDeadline || deadline == context.getTime()) {
            timerDeadline = deadline;
            context.scheduler().schedule(deadline - context.getTime(), () -> {
                if (timerDeadline == deadline) {
                    wakeUp();
                }
            });
        }
    }
}
