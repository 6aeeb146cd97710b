package io.seatlog.simulator;

import io.seatlog.applier.Helpers;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.model.RandomCommands;
import io.seatlog.replica.pipeline.Environment;
import io.seatlog.replica.pipeline.Stage;
import io.seatlog.replica.pipeline.StageQueue;
import io.seatlog.storage.SnapshotStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntPredicate;

/** One run of a replica, from its start to its crash: the simulated threads and clocks of a production pipeline. */
abstract class SimulatedProcess implements Environment, History.Target {
    /** The replica runs more than its seats only in a simulation of the catalog. */
    final Inventory wholeInventory;

    final Context context;
    final Machine machine;
    final BottleneckCosts bottleneckCosts;
    final DeferredArrivals arrivals;

    /** Released to the executor, and not restored yet. */
    final Queue<Snapshot> queuedSnapshots = new ArrayDeque<>();

    private final List<SimulatedThread<?>> threads = new ArrayList<>();
    private long monotonicOriginMicros;
    private long suspendedAt = Long.MAX_VALUE;
    private boolean isStopped;

    SimulatedProcess(Machine machine) {
        this.machine = machine;
        context = machine.context;
        arrivals = new DeferredArrivals(context.scheduler());
        bottleneckCosts = new BottleneckCosts(machine);
        wholeInventory = new Inventory(context.scenario().seatCount(), RandomCommands.CATALOG_SEATS);
        monotonicOriginMicros = machine.getWallMicros() - context.getTime();
    }

    abstract LogStatus getStatus();

    /** Sees each input just before its release to the executor. */
    abstract void observeExecutorInput(ExecutorInput input);

    long getMetric(Metric metric) {
        return getStatus().metrics().getOrDefault(metric, 0L);
    }

    List<SimulatedThread<?>> listThreads() {
        return threads;
    }

    void stop() {
        isStopped = true;
        threads.forEach(SimulatedThread::stop);
    }

    @Override
    public boolean isStopped() {
        return isStopped;
    }

    void suspendMonotonicClock() {
        suspendedAt = Math.min(suspendedAt, context.getTime());
    }

    void resumeMonotonicClock() {
        monotonicOriginMicros -= Math.max(0, context.getTime() - suspendedAt);
        suspendedAt = Long.MAX_VALUE;
    }

    void advanceMonotonicClock(long micros) {
        monotonicOriginMicros += micros;
    }

    /** Returns the snapshot from which a start on the machine's disk continues. */
    final Snapshot readSnapshot(CoreConfig config) {
        var store = new SnapshotStore(machine.disk.copy(), config.identity());
        return Objects.requireNonNull(new CheckpointStore(store, store.readRoots()).readSnapshotWithoutLog());
    }

    @Override
    public <T> StageQueue<T> scheduleStage(Stage<T> stage) {
        var thread = new SimulatedThread<>(context, machine, stage, bottleneckCosts);
        threads.add(thread);
        return thread;
    }

    @Override
    public Helpers createExecutorHelpers() {
        return Helpers.INLINE;
    }

    @Override
    public long readMonotonicMicros() {
        return monotonicOriginMicros + Math.min(context.getTime(), suspendedAt);
    }

    @Override
    public long readWallMicros() {
        return machine.getWallMicros();
    }

    @Override
    public void deferMessages(long delayMicros, IntPredicate isCritical) {
        arrivals.startDeferral(hasRelayedRoute() ? 0 : delayMicros, isCritical);
    }

    @Override
    public void observeDurableOutput(Output output) {
        for (ExecutorInput input : output.executorInputs()) {
            observeExecutorInput(input);
            if (input instanceof ExecutorInput.RestoreSnapshot(Snapshot snapshot)) {
                queuedSnapshots.add(snapshot);
            }
        }
    }
}
