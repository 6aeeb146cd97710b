package io.seatlog.replica;

import io.seatlog.applier.Helpers;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.Environment;
import io.seatlog.replica.pipeline.Stage;
import io.seatlog.replica.pipeline.StageQueue;
import io.seatlog.transport.Transport;
import io.seatlog.transport.relay.RelayTransport;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** The real environment of a pipeline, with one thread per stage. */
final class Machine implements Environment {
    private static final MonotonicClock MONOTONIC_CLOCK = MonotonicClock.createForSystem();

    private final RelayTransport transport;
    private final PeerConnections peers;
    private final InstantSource wallClock;
    private final Consumer<Throwable> onFailure;
    private final List<Worker<?>> workers = new ArrayList<>();
    private final LongSupplier monotonicClock = MONOTONIC_CLOCK.createReader(this::reportBackwardStep);

    Machine(RelayTransport transport, InstantSource wallClock, Consumer<Throwable> onFailure) {
        MONOTONIC_CLOCK.checkNoLargeStep();
        this.transport = transport;
        peers = new PeerConnections(transport);
        this.wallClock = wallClock;
        this.onFailure = onFailure;
    }

    /** A large backward step from now on makes the next constructor fail. */
    static void monitorClock() {
        MONOTONIC_CLOCK.readMicros();
    }

    List<Worker<?>> getWorkers() {
        return workers;
    }

    @Override
    public <T> StageQueue<T> scheduleStage(Stage<T> stage) {
        var worker = new Worker<>(stage, onFailure);
        workers.add(worker);
        return worker;
    }

    @Override
    public Helpers createExecutorHelpers() {
        return HelperThreads.createHelpers();
    }

    @Override
    public long readMonotonicMicros() {
        return monotonicClock.getAsLong();
    }

    /** Uses another thread, since the clock's reader can hold a lock or be an event loop. */
    private void reportBackwardStep(long stepMicros) {
        IllegalStateException cause = MonotonicClock.createStepError(stepMicros);
        Thread.ofPlatform().name("seatlog-clock-failure").start(() -> onFailure.accept(cause));
    }

    @Override
    public long readWallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, wallClock.instant());
    }

    @Override
    public void startEpoch(Epoch epoch, List<Member> formerMembers) {
        peers.startEpoch(epoch, formerMembers);
    }

    @Override
    public void deferMessages(long delayMicros, IntPredicate isCritical) {
        transport.deferReceiving(delayMicros, isCritical);
    }

    @Override
    public long getLinkDelayMicros(int peer) {
        return transport.getQueueDelayMicros(peer);
    }

    @Override
    public boolean hasRelayedRoute() {
        return transport.hasRelayedRoute();
    }

    @Override
    public void sendMessage(Output.Transmission transmission, byte[] message) {
        transport.send(
                transmission.peer(), transmission.isBulk() ? Transport.Lane.BULK : Transport.Lane.CONSENSUS, message);
    }
}
