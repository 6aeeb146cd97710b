package io.seatlog.simulator;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.replica.pipeline.Environment;
import io.seatlog.replica.pipeline.Pipeline;
import io.seatlog.replica.pipeline.Stage;
import io.seatlog.replica.pipeline.StageQueue;
import io.seatlog.seats.SeatInventory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One run of a replica, from its start to its crash: the production pipeline on simulated threads, clocks and links. */
final class ReplicaProcess implements Environment {
    final SeatInventory inventory;
    final SimulatedTransport transport;

    private final Cluster cluster;
    private final Context context;
    private final Host host;
    private final BottleneckCosts bottleneckCosts;
    private final ReplicaCore core;
    private final Pipeline pipeline;
    private final ExecutionChecker.ReplicaView executionView;
    private final List<SimulatedThread<?>> threads = new ArrayList<>();
    private long monotonicOriginMicros;
    private long suspendedAt = Long.MAX_VALUE;
    private boolean isStopped;

    ReplicaProcess(Cluster cluster, Host host) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.host = host;
        bottleneckCosts = new BottleneckCosts(cluster);
        Scenario scenario = context.scenario();
        SeededRandom random = context.random();
        CoreConfig config = scenario.createConfig(host.index, random.chooseElement(scenario.lookaheads()));
        host.printEvent("starts with lookahead " + config.lookahead());
        ReplicaStorage storage =
                ReplicaStorage.open(host.disk, host, config, scenario.segmentBytes(), random.drawLong());
        core = storage.core();
        inventory = new SeatInventory(scenario.seatCount());
        executionView = cluster.executions.createView(host.index);
        monotonicOriginMicros = host.getWallMicros() - context.getTime();
        transport = cluster.createTransport(host.index, this);
        pipeline = new Pipeline(
                this, config, core, new ObservedStore(cluster, host.index, storage), inventory, executionView);
        threads.forEach(SimulatedThread::wakeUp);
        cluster.onStarted(host.index);
    }

    boolean isStopped() {
        return isStopped;
    }

    LogStatus getStatus() {
        return core.getStatus();
    }

    long getMetric(Metric metric) {
        return getStatus().metrics().getOrDefault(metric, 0L);
    }

    ExecutionChecker.ReplicaView getExecutionView() {
        return executionView;
    }

    List<SimulatedThread<?>> listThreads() {
        return threads;
    }

    void setPaused(boolean isPaused) {
        listThreads().forEach(thread -> thread.setStalled(isPaused));
        if (!isPaused) {
            monotonicOriginMicros -= Math.max(0, context.getTime() - suspendedAt);
            suspendedAt = Long.MAX_VALUE;
        }
        transport.setPaused(isPaused);
    }

    /** Pauses the process, and stops its monotonic clock until it resumes. */
    void suspendMachine() {
        suspendedAt = Math.min(suspendedAt, context.getTime());
        setPaused(true);
    }

    void advanceMonotonicClock(long micros) {
        monotonicOriginMicros += micros;
    }

    long getClusterMicros() {
        return pipeline.readClusterMicros();
    }

    CommandLog getLog() {
        return pipeline;
    }

    void submitCommands(Batch commands, Consumer<Results> listener) {
        pipeline.submit(commands, results -> listener.accept(cluster.bugInjector.rewriteResults(commands, results)));
    }

    void receiveEnvelope(int sender, Envelope envelope, int byteCount) {
        context.trace().printMessages(() -> "R" + sender + "->R" + host.index, envelope.messages());
        pipeline.receiveEnvelope(sender, envelope, byteCount);
    }

    void startRecovery(int coordinator, long through) {
        pipeline.startRecovery(coordinator, through);
    }

    void stop() {
        isStopped = true;
        transport.stop();
        listThreads().forEach(SimulatedThread::stop);
        cluster.coverage.addCounts(core);
    }

    @Override
    public <T> StageQueue<T> scheduleStage(Stage<T> stage) {
        var thread = new SimulatedThread<>(context, host, stage, bottleneckCosts);
        threads.add(thread);
        return thread;
    }

    @Override
    public Executor createDeduplicationExecutor() {
        return Runnable::run;
    }

    @Override
    public long readMonotonicMicros() {
        return monotonicOriginMicros + Math.min(context.getTime(), suspendedAt);
    }

    @Override
    public long readWallMicros() {
        return host.getWallMicros();
    }

    @Override
    public long getLinkDelayMicros(int peer) {
        return bottleneckCosts.getLinkDelayMicros(peer);
    }

    @Override
    public void sendMessage(Output.Transmission transmission, byte[] message) {
        bottleneckCosts.queueTransmission(transmission, () -> {
            if (!isStopped) {
                cluster.sendEnvelope(host.index, transmission.peer(), transmission.isBulk(), transmission.envelope());
            }
        });
    }

    @Override
    public void observeOutput(Output output) {
        cluster.times.checkOutput(host.index, output);
        ResultComparisonChecker.checkNoAlarm(host.index, pipeline.getStatus());
    }

    @Override
    public void observeDurableOutput(Output output) {
        for (ExecutorInput input : output.executorInputs()) {
            cluster.onExecutorInput(host.index, input);
            if (input instanceof ExecutorInput.RestoreSnapshot(Snapshot snapshot)) {
                executionView.expectSnapshot(snapshot);
            }
        }
    }
}
