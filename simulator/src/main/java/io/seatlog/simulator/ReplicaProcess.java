package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.command.Batch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.Output;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.seats.SeatInventory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One run of a replica, from its start to its crash. It connects the production classes as {@code Replica} does. */
final class ReplicaProcess {
    private static final long MAX_TURN_MICROS = 200;
    private static final long MAX_SNAPSHOT_SAVE_MICROS = 200 * MILLISECOND;

    final SeatInventory inventory;

    private final Cluster cluster;
    private final Context context;
    private final Host host;
    private final ReplicaStorage storage;
    private final ReplicaCore core;
    private final Executor executor;
    private final ExecutionChecker.ReplicaView executionView;
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final SimulatedThread<Runnable> protocolThread;
    private final SimulatedThread<Output> logThread;
    private final SimulatedThread<List<ExecutorInput>> executorThread;
    private final SimulatedThread<Snapshot> snapshotThread;
    private final List<Envelope> unsyncedRecords = new ArrayList<>();
    private long monotonicOriginMicros;
    private long wallOriginMicros;
    private long suspendedAt = Long.MAX_VALUE;
    private long timerDeadline;
    private boolean isStopped;

    ReplicaProcess(Cluster cluster, Host host) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.host = host;
        Scenario scenario = context.scenario();
        SeededRandom random = context.random();
        CoreConfig config = scenario.createConfig(host.index, random.chooseElement(scenario.lookaheads()));
        host.printEvent("starts with lookahead " + config.lookahead());
        storage = ReplicaStorage.open(host.disk, host, config, scenario.segmentBytes(), random.drawLong());
        core = storage.core();
        inventory = new SeatInventory(scenario.seatCount());
        executionView = cluster.executions.createView(host.index);
        executor = new Executor(config, inventory, executionView, this::onExecutorOutput);
        Scheduler scheduler = context.scheduler();
        protocolThread = new SimulatedThread<>(scheduler, _ -> random.drawUniform(0, MAX_TURN_MICROS), this::runTurn);
        logThread = new SimulatedThread<>(scheduler, this::drawSyncMicros, this::commitGroup);
        executorThread = new SimulatedThread<>(
                scheduler, _ -> random.drawUniform(0, scenario.maxExecutorMicros()), this::executeInputs);
        snapshotThread = new SimulatedThread<>(
                scheduler,
                _ -> random.drawLogUniform(100, MAX_SNAPSHOT_SAVE_MICROS) + host.extraSyncMicros,
                this::saveSnapshots);
        monotonicOriginMicros = host.getWallMicros() - context.getTime();
        updateTime();
        core.start();
        runTurn(List.of());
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
        return List.of(protocolThread, logThread, executorThread, snapshotThread);
    }

    void setPaused(boolean isPaused) {
        listThreads().forEach(thread -> thread.setStalled(isPaused));
        if (!isPaused) {
            monotonicOriginMicros -= Math.max(0, context.getTime() - suspendedAt);
            suspendedAt = Long.MAX_VALUE;
        }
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
        return wallOriginMicros + context.getTime() - getMetric(Metric.CLOCK_OFFSET_MICROS);
    }

    void submitCommands(Batch commands, Consumer<Results> listener) {
        protocolThread.addItem(() -> core.submit(commands, listener));
    }

    void receiveEnvelope(int sender, Envelope envelope) {
        protocolThread.addItem(() -> {
            context.trace().printMessages(() -> "R" + sender + "->R" + host.index, envelope.messages());
            core.receive(sender, envelope);
            ResultComparisonChecker.checkNoAlarm(host.index, core, envelope);
        });
    }

    void startRecovery(int coordinator, long through) {
        protocolThread.addItem(() -> core.startRecovery(coordinator, through));
    }

    void stop() {
        isStopped = true;
        listThreads().forEach(SimulatedThread::stop);
        cluster.coverage.addCounts(core);
    }

    private void updateTime() {
        wallOriginMicros = host.getWallMicros() - context.getTime();
        core.setTime(monotonicOriginMicros + context.getTime(), host.getWallMicros());
    }

    private void runTurn(List<Runnable> inputs) {
        updateTime();
        inputs.forEach(Runnable::run);
        core.runTimers();
        Output output = core.takeOutput();
        cluster.times.checkOutput(host.index, output);
        if (!output.isEmpty()) {
            logThread.addItem(output);
        }
        long deadline = core.getNextDeadline() - monotonicOriginMicros;
        if (deadline != timerDeadline || deadline <= context.getTime()) {
            timerDeadline = deadline;
            context.scheduler().schedule(deadline - context.getTime(), () -> {
                if (timerDeadline == deadline) {
                    protocolThread.wakeUp();
                }
            });
        }
    }

    private long drawSyncMicros(List<Output> group) {
        return requiresSync(group)
                ? context.random().drawUniform(0, context.scenario().maxSyncMicros()) + host.extraSyncMicros
                : 0;
    }

    private boolean requiresSync(List<Output> group) {
        for (Output output : group) {
            if (!output.records().isEmpty() && !cluster.bugInjector.skipsSync(host.index, output)) {
                return true;
            }
        }
        return false;
    }

    private void commitGroup(List<Output> group) {
        host.runDiskOperation(() -> {
            for (Output output : group) {
                output.records().forEach(this::appendRecord);
            }
            if (requiresSync(group)) {
                storage.log().sync();
                unsyncedRecords.forEach(record -> cluster.onRecordSynced(host.index, record));
                unsyncedRecords.clear();
            }
            group.forEach(this::releaseOutput);
        });
    }

    private void appendRecord(Output.LogRecord record) {
        byte[] bytes = encoder.encode(record.envelope());
        context.trace().hashBytes(bytes);
        storage.log().append(bytes, record.retainUntil());
        unsyncedRecords.add(record.envelope());
    }

    private void releaseOutput(Output output) {
        if (output.marker() != null) {
            host.writePosition(output.marker());
        }
        if (!output.executorInputs().isEmpty()) {
            output.executorInputs().forEach(input -> cluster.onExecutorInput(host.index, input));
            executorThread.addItem(output.executorInputs());
        }
        output.snapshots().forEach(snapshotThread::addItem);
        for (Output.Transmission transmission : output.transmissions()) {
            cluster.sendEnvelope(host.index, transmission.peer(), transmission.isBulk(), transmission.envelope());
        }
        if (output.truncateLogThrough() > 0) {
            storage.log().truncateThrough(output.truncateLogThrough());
        }
    }

    private void executeInputs(List<List<ExecutorInput>> inputLists) {
        for (List<ExecutorInput> inputs : inputLists) {
            for (ExecutorInput input : inputs) {
                executor.addInput(input);
                if (input instanceof ExecutorInput.RestoreSnapshot(Snapshot snapshot)) {
                    host.printEvent("restores the snapshot at " + snapshot.watermark());
                    executionView.restoreSnapshot(snapshot);
                }
            }
        }
        executor.executeReadyInstances();
    }

    private void onExecutorOutput(ExecutorOutput output) {
        if (output instanceof ExecutorOutput.Progress) {
            protocolThread.addItemWithoutWakeup(() -> core.onExecutorOutput(output));
        } else {
            protocolThread.addItem(() -> core.onExecutorOutput(output));
        }
    }

    private void saveSnapshots(List<Snapshot> snapshots) {
        host.runDiskOperation(() -> {
            for (Snapshot snapshot : snapshots) {
                Snapshot saved =
                        ResultComparisonChecker.removeSumsSometimes(cluster.bugInjector.rewriteSnapshot(snapshot));
                storage.snapshotStore().save(saved.encodeParts());
                protocolThread.addItem(() -> core.onSnapshotSaved(snapshot));
            }
        });
    }
}
