package io.seatlog.simulator;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Disputes;
import io.seatlog.core.message.Message.Diverged;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.replica.pipeline.Pipeline;
import io.seatlog.seats.SeatInventory;
import io.seatlog.transport.Transport.Lane;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A process of a cluster with fixed members, with a relay and all checkers. */
final class ReplicaProcess extends SimulatedProcess {
    final SeatInventory inventory;

    final SimulatedTransport transport;

    private final Checkers checkers;
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final Network network;
    private final ReplicaCore core;
    private final Pipeline pipeline;
    private final ExecutionChecker.ReplicaView executionView;
    private final RoundTripMeter roundTripMeter;
    private final TruncationReportChecker truncationReports;
    final StoreCredit storeCredit;

    ReplicaProcess(Machine machine, Checkers checkers, Network network) {
        super(machine);
        this.checkers = checkers;
        this.network = network;
        Scenario scenario = context.scenario();
        SeededRandom random = context.random();
        CoreConfig config = scenario.createConfig(
                machine.index, random.chooseElement(scenario.lookaheads()), machine.admissionStep);
        machine.printEvent("starts with lookahead " + config.lookahead());
        storeCredit = new StoreCredit(
                machine.index, config.heap(), checkers.contactTimeout::getMaxMicros, checkers.reserveRequests);
        inventory = wholeInventory.getSeats();
        CatalogChecker catalog = checkers.executions.getCatalog();
        StateMachine stateMachine = catalog == null
                ? checkers.bugInjector.wrapStateMachine(inventory)
                : catalog.wrapInventory(wholeInventory);
        ReplicaStorage storage = ReplicaStorage.open(
                machine.disk,
                machine,
                config,
                scenario.segmentBytes(),
                random.drawLong(),
                stateMachine,
                checkers.executions.createView(machine.index, () -> readSnapshot(config)));
        machine.checkNoFalseDamage();

        core = storage.core();
        truncationReports = new TruncationReportChecker(machine.index, core);
        executionView = checkers.executions.createView(machine.index, queuedSnapshots::remove);
        roundTripMeter = new RoundTripMeter(scenario.getReplicaCount(), machine.getWallMicros());
        transport = createTransport();
        pipeline = new Pipeline(
                this,
                config,
                core,
                new ObservedStore(checkers, machine, storage),
                stateMachine,
                ExecutionListener.combineListeners(
                        executionView, checkers.feeds.startFeed(machine.index, this::isStopped)));
        listThreads().forEach(SimulatedThread::wakeUp);
        checkers.onStarted(machine.index);
    }

    @Override
    LogStatus getStatus() {
        return core.getStatus();
    }

    ExecutionChecker.ReplicaView getExecutionView() {
        return executionView;
    }

    void setPaused(boolean isPaused) {
        listThreads().forEach(thread -> thread.setStalled(isPaused));
        if (!isPaused) {
            resumeMonotonicClock();
        }
        transport.setPaused(isPaused);
    }

    /** Pauses the process, and stops its monotonic clock until it resumes. */
    void suspendMachine() {
        suspendMonotonicClock();
        setPaused(true);
    }

    long getClusterMicros() {
        return pipeline.readClusterMicros();
    }

    @Override
    public CommandLog getLog() {
        return pipeline;
    }

    @Override
    public void submitCommands(Batch commands, Consumer<Results> listener) {
        pipeline.submit(commands, results -> listener.accept(checkers.bugInjector.rewriteResults(commands, results)));
    }

    private void receiveEnvelope(int sender, Envelope envelope, int byteCount) {
        context.trace().printMessages(() -> "R" + sender + "->R" + machine.index, envelope.messages());
        roundTripMeter.onEnvelope(sender, envelope);
        storeCredit.onEnvelopeReceived(sender, envelope, readMonotonicMicros());
        arrivals.addArrival(sender, () -> pipeline.receiveEnvelope(sender, envelope, byteCount));
    }

    void startRecovery(int coordinator, long through) {
        pipeline.startRecovery(coordinator, through);
    }

    @Override
    void stop() {
        super.stop();
        transport.stop();
        checkers.coverage.addCounts(core);
        checkers.times.onStopped(machine.index);
    }

    @Override
    public long getLinkDelayMicros(int peer) {
        return bottleneckCosts.getLinkDelayMicros(peer) + network.getQueueDelayMicros(machine.index, peer);
    }

    @Override
    public boolean hasRelayedRoute() {
        return transport.hasRelayedRoute();
    }

    @Override
    public void sendMessage(Output.Transmission transmission, byte[] message) {
        arrivals.recordSend();
        bottleneckCosts.queueTransmission(transmission, () -> {
            if (!isStopped()) {
                checkers.onEnvelopeSent(machine.index, transmission.envelope());
                transport.sendMessage(
                        transmission.peer(),
                        transmission.isBulk() ? Lane.BULK : Lane.CONSENSUS,
                        encoder.encode(checkers.bugInjector.rewriteEnvelope(machine.index, transmission.envelope())));
            }
        });
    }

    @Override
    public void observeOutput(Output output) {
        checkers.times.onSyncDelay(machine.index, machine.extraSyncMicros);
        checkers.times.onRoundTrip(roundTripMeter.takeMaxMicros(readMonotonicMicros()));
        checkers.times.checkOutput(machine.index, output, roundTripMeter.findEchoingMask(readMonotonicMicros()));
        Stream.concat(output.earlyTransmissions().stream(), output.transmissions().stream())
                .flatMap(transmission -> transmission.envelope().messages().stream())
                .filter(Heartbeat.class::isInstance)
                .map(Heartbeat.class::cast)
                .forEach(heartbeat -> {
                    truncationReports.checkHeartbeat(heartbeat);
                    checkers.reserveRequests.onHeartbeatSent(machine.index, heartbeat);
                });
        List<Message> records = output.records().stream()
                .flatMap(record -> record.envelope().messages().stream())
                .toList();
        storeCredit.onOutput(records);
        // By the time the status is published, a dispute may be over, and a diverged replica has no further output.
        boolean hasAlarm =
                records.stream().anyMatch(record -> record instanceof Diverged || record instanceof Disputes);
        ResultComparisonChecker.checkNoAlarm(machine.index, hasAlarm ? core.getStatus() : pipeline.getStatus());
    }

    @Override
    void observeExecutorInput(ExecutorInput input) {
        checkers.onExecutorInput(machine.index, input);
        if (input instanceof ExecutorInput.ReadLog) {
            checkers.coverage.addCount(Coverage.Event.LONG_LOG, 1);
        }
    }

    private SimulatedTransport createTransport() {
        var decoder = new EnvelopeDecoder(context.scenario().getReplicaCount());
        return new SimulatedTransport(
                context,
                machine.index,
                (peer, lane, packet) -> network.sendPacket(machine.index, peer, lane == Lane.BULK, packet),
                this::readMonotonicMicros,
                (peer, message) -> receiveEnvelope(peer, decoder.decode(message), message.length),
                route -> {
                    machine.printEvent("selects the route " + route.replicas());
                    checkers.coverage.addCount(Coverage.Event.RELAYED_ROUTE, route.isDirect() ? 0 : 1);
                });
    }
}
