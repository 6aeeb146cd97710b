package io.seatlog.simulator;

import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.OfflineEpochExecutor;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.model.RandomCommands;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.replica.SavedState;
import io.seatlog.replica.pipeline.DurableStore;
import io.seatlog.replica.pipeline.Pipeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process of a cluster whose epoch can change. */
final class EpochProcess extends SimulatedProcess {
    final Pipeline pipeline;

    private final CoreConfig firstConfig;
    private final EpochObserver observer;
    private final Network network;
    private final EnvelopeDecoder decoder;
    private final ObservingListener listener;

    /** That of the last input that was released to the executor. */
    private Epoch inputEpoch;

    EpochProcess(Machine machine, CoreConfig config, EpochObserver observer, Network network) {
        super(machine);
        firstConfig = config;
        this.observer = observer;
        this.network = network;
        Scenario scenario = context.scenario();
        machine.printEvent("starts with lookahead " + config.lookahead());
        decoder = new EnvelopeDecoder(scenario.getReplicaCount());
        CatalogChecker catalog = observer.executions.getCatalog();
        StateMachine stateMachine = catalog == null ? wholeInventory.getSeats() : catalog.wrapInventory(wholeInventory);
        ReplicaStorage storage = ReplicaStorage.open(
                machine.disk,
                machine,
                config,
                scenario.segmentBytes(),
                context.random().drawLong(),
                stateMachine,
                new ObservingListener(config.getEpoch(), () -> readSnapshot(config)));
        machine.checkNoFalseDamage();

        inputEpoch = storage.core().getExecutorConfig().getEpoch();
        Seal openingSeal = storage.core().getConfig().membership().openingSeal();
        if (openingSeal != null) {
            // A sync that fails can still have written the record.
            observer.epochs.checkStart(machine.index, openingSeal);
        }
        listener = new ObservingListener(config.getEpoch(), queuedSnapshots::remove);
        pipeline = new Pipeline(this, config, storage.core(), new UnthrottledStore(storage), stateMachine, listener);
        listThreads().forEach(SimulatedThread::wakeUp);
    }

    @Override
    LogStatus getStatus() {
        return pipeline.getStatus();
    }

    int getExecutedCount() {
        return listener.view.getExecutedCount();
    }

    /** Stalls or resumes some of the listThreads(). */
    void setStalled(int threadMask, boolean isStalled) {
        for (int index = 0; index < listThreads().size(); index++) {
            if ((threadMask >> index & 1) != 0) {
                listThreads().get(index).setStalled(isStalled);
            }
        }
    }

    void receivePacket(int senderId, byte[] packet) {
        Envelope envelope = decoder.decode(packet);
        context.trace()
                .printMessages(
                        () -> "R" + senderId + "->R" + machine.index + " e"
                                + envelope.epoch().number(),
                        envelope.messages());
        arrivals.addArrival(
                senderId,
                () -> observer.bugs.deliverEnvelope(senderId, envelope, machine.index, pipeline, packet.length));
    }

    @Override
    void stop() {
        super.stop();
        observer.coverage.addCount(Metric.SNAPSHOTS_INSTALLED_TOTAL, getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL));
        observer.coverage.addCount(Metric.DISCARDED_BACKLOGS_TOTAL, getMetric(Metric.DISCARDED_BACKLOGS_TOTAL));
    }

    @Override
    public CommandLog getLog() {
        return pipeline;
    }

    @Override
    public void submitCommands(Batch commands, Consumer<Results> resultListener) {
        pipeline.submit(commands, resultListener);
    }

    @Override
    public void sendMessage(Output.Transmission transmission, byte[] message) {
        if (!isStopped()) {
            arrivals.recordSend();
            observer.onEnvelopeSent(machine, transmission.envelope());
            network.sendPacket(machine.index, transmission.peer(), transmission.isBulk(), message);
        }
    }

    @Override
    public void observeOutput(Output output) {
        ResultComparisonChecker.checkNoAlarm(machine.index, pipeline.getStatus());
    }

    @Override
    public void observeDurableOutput(Output output) {
        super.observeDurableOutput(output);
        observer.bugs.rewriteExecutorInputs(machine.index, output.executorInputs());
    }

    @Override
    void observeExecutorInput(ExecutorInput input) {
        if (input instanceof ExecutorInput.StartEpoch start) {
            inputEpoch = start.seal().successor();
        }
        observer.epochs.onExecutorInput(machine.index, inputEpoch, input);
    }

    private void checkOfflineBackup(Epoch epoch) {
        var inventory = new Inventory(context.scenario().seatCount(), RandomCommands.CATALOG_SEATS);
        StateMachine stateMachine = observer.executions.getCatalog() == null ? inventory.getSeats() : inventory;
        var executor = new OfflineEpochExecutor(
                firstConfig.getEpoch(),
                stateMachine,
                new CommandApplier(stateMachine, firstConfig.retryWindowMicros()),
                false);
        executor.executeEpochs(List.of(SavedState.readFiles(machine.disk.copy(), firstConfig)));
        if (executor.getWatermark() < epoch.startMicros()) {
            throw new Violation(
                    Violation.Property.SEAL,
                    "an offline backup of R%d ends at %d, before epoch %d",
                    machine.index,
                    executor.getWatermark(),
                    epoch.number());
        }
    }

    /** Gives the {@link ExecutionChecker} member IDs in place of indexes. */
    private final class ObservingListener implements ExecutionListener {
        final ExecutionChecker.ReplicaView view;
        private Epoch epoch;

        ObservingListener(Epoch firstEpoch, Supplier<Snapshot> getRestoredSnapshot) {
            epoch = firstEpoch;
            view = observer.executions.createView(machine.index, () -> replaceIndexes(getRestoredSnapshot.get()));
        }

        @Override
        public void onEpochStarted(Epoch newEpoch) {
            epoch = newEpoch;
        }

        @Override
        public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
            observer.epochs.onExecuted(machine.index, epoch, timestampMicros);
            CatalogChecker catalog = observer.executions.getCatalog();
            if (catalog != null) {
                catalog.setEpoch(epoch);
            }
            view.onExecuted(epoch.getMemberId(coordinator), timestampMicros, batch, results);
        }

        @Override
        public void onWatermarkAdvanced(long watermarkMicros) {
            observer.epochs.onExecuted(machine.index, epoch, watermarkMicros);
        }

        @Override
        public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
            view.onSnapshotRestored(watermarkMicros, horizonMicros);
        }

        private Snapshot replaceIndexes(Snapshot snapshot) {
            var executed = new TreeMap<InstanceId, BitSet>();
            snapshot.executedCommands()
                    .forEach((id, indexes) ->
                            executed.put(new InstanceId(epoch.getMemberId(id.coordinator()), id.timestamp()), indexes));
            return new Snapshot(snapshot.watermark(), executed, List.of());
        }
    }

    /** Shows the checkers what is synced. Nothing can block in virtual time, so there is no throttle. */
    private final class UnthrottledStore implements DurableStore {
        private final DurableStore store;
        private final List<Envelope> unsyncedRecords = new ArrayList<>();

        UnthrottledStore(DurableStore store) {
            this.store = store;
        }

        @Override
        public void appendRecord(Output.LogRecord record, byte[] bytes, int length) {
            context.trace().hashBytes(Arrays.copyOf(bytes, length));
            store.appendRecord(record, bytes, length);
            unsyncedRecords.add(record.envelope());
            observer.onRecordAppended(machine, record.envelope());
        }

        @Override
        public void syncLog() {
            store.syncLog();
            for (Envelope record : unsyncedRecords) {
                observer.onRecordSynced(machine, record);
                if (record.messages().getFirst() instanceof Message.EpochStarted started && started.hasState()) {
                    checkOfflineBackup(started.seal().successor());
                }
            }
            unsyncedRecords.clear();
        }

        @Override
        public void truncateLog(long through) {
            store.truncateLog(through);
        }

        @Override
        public void writeMarker(LogPosition position) {
            store.writeMarker(position);
        }

        @Override
        public @Nullable CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace) {
            return store.runCheckpointTask(task, new WritePace(pace.isUrgent(), () -> {}));
        }
    }
}
