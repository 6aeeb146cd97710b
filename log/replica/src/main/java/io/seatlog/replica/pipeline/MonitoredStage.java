package io.seatlog.replica.pipeline;

import io.seatlog.core.model.StageDelay;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Stands between a stage and its queue, and measures how long work waits there. */
final class MonitoredStage<T> implements Stage<T>, StageQueue<T> {
    private static final long IDLE = Long.MAX_VALUE;

    private final Environment environment;
    private final Stage<T> stage;
    private final StageQueue<T> queue;

    /** One per queued item; {@link #IDLE} for an item that can wait. */
    private final Queue<Long> arrivalTimes = new ConcurrentLinkedQueue<>();

    private final SyncLatency syncLatency = new SyncLatency();
    private volatile long stepStartedAt = IDLE;
    private volatile long stepWaitMicros;

    MonitoredStage(Environment environment, Stage<T> stage) {
        this.environment = environment;
        this.stage = stage;
        queue = environment.scheduleStage(this);
    }

    /** Returns the longest of: the age of the running step, the wait of its items, and the wait of the next. Thread-safe. */
    StageDelay getDelay(long monotonicMicros) {
        Long arrivalTime = arrivalTimes.peek();
        long busySince = Math.min(stepStartedAt, arrivalTime == null ? IDLE : arrivalTime);
        long totalMicros = busySince == IDLE ? 0 : Math.max(stepWaitMicros, monotonicMicros - busySince);
        return new StageDelay(totalMicros, Math.max(0, totalMicros - syncLatency.getMicros()));
    }

    @Override
    public void add(T item) {
        addForScheduledStep(item);
        queue.wakeUp();
    }

    /** Wakes no thread, but the wait of {@code item} counts as delay. */
    void addForScheduledStep(T item) {
        arrivalTimes.add(environment.readMonotonicMicros());
        queue.addWithoutWakeup(item);
    }

    @Override
    public void wakeUp() {
        queue.wakeUp();
    }

    @Override
    public void runStep() {
        queue.runStep();
    }

    /** Returns Long.MAX_VALUE between steps. */
    long getStepStartMicros() {
        return stepStartedAt;
    }

    boolean hasQueuedItems() {
        return !arrivalTimes.isEmpty();
    }

    @Override
    public void addWithoutWakeup(T item) {
        arrivalTimes.add(IDLE);
        queue.addWithoutWakeup(item);
    }

    @Override
    public Kind getKind() {
        return stage.getKind();
    }

    @Override
    public long countBytes(T item) {
        return stage.countBytes(item);
    }

    @Override
    public void beginStep(List<T> items) {
        long now = environment.readMonotonicMicros();
        long earliestArrival = now;
        for (int index = 0; index < items.size(); index++) {
            earliestArrival = Math.min(earliestArrival, arrivalTimes.remove());
        }
        stepWaitMicros = now - earliestArrival;
        stepStartedAt = now;
        stage.beginStep(items);
    }

    @Override
    public long step(List<T> items) {
        long timeoutMicros = stage.step(items);
        if (getKind() == Kind.LOG) {
            syncLatency.recordSync(
                    items.stream().mapToLong(stage::countBytes).sum(),
                    environment.readMonotonicMicros() - stepStartedAt);
        }
        stepStartedAt = IDLE;
        stepWaitMicros = 0;
        return timeoutMicros;
    }
}
