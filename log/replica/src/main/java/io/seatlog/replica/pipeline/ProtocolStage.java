package io.seatlog.replica.pipeline;

import io.seatlog.command.Batch;
import io.seatlog.command.Epoch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.clock.PresentTime;
import io.seatlog.core.protocol.runtime.CriticalPeers;
import io.seatlog.core.protocol.runtime.CriticalPeers.Urgency;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Owns the {@link ReplicaCore}, and limits what enters the pipeline. Only {@link #step} is bound to the stage's thread. */
final class ProtocolStage implements Stage<ProtocolStage.Input> {

    /** A shorter pause saves no wake-up. */
    private static final long MIN_PAUSE_MICROS = 200;

    private static final long NO_PAUSE = 0;

    /** Lets the transport sleep until the next turn has been synced, and wakes it to send. */
    private static final long DEFERRAL_MARGIN_MICROS = 2_000;

    /** For this long after an exceptional message, turns are shorter and the transport defers nothing, since a failover may follow. */
    private static final long EXCEPTIONAL_HOLD_MICROS = 500_000;

    private static final double EXCEPTIONAL_INTERVAL_FACTOR = 0.5;

    /** @param endsPause whether the next turn starts with this input */
    record Input(int byteCount, boolean endsPause, Consumer<ReplicaCore> action) {}

    private final Environment environment;
    private final Supplier<StageDelay> stageDelay;
    private final AtomicLong backlogBytes;
    private final AtomicLong executorBacklogBytes;
    private final long maxBacklogBytes;
    private final Consumer<Output> onOutput;
    private final PresentTime presentTime;
    private final StatusPublisher publisher;
    private final IdleHeartbeats idleHeartbeats = new IdleHeartbeats();
    private final LoadMeter loadMeter = new LoadMeter();
    private final AtomicLong uncountedRefusals = new AtomicLong();
    private final MonitoredStage<Input> queue;
    private volatile long overloadCutoffMillis = Long.MAX_VALUE;
    private volatile long credits;
    private volatile boolean isStoreFull;
    private volatile long hedgingDelayMicros;
    private volatile SnapshotPriority snapshotPriority = SnapshotPriority.BACKGROUND;
    private volatile long syncedPosition;
    private volatile double executorRate;
    private volatile Epoch epoch;
    private volatile Epoch latestEpoch;
    private volatile CriticalPeers criticalPeers;
    private ReplicaCore core;
    private long coreMonotonicMicros;
    private long exceptionalUntilMicros;

    /** Until then, commands and most messages wake no thread. */
    private volatile long pauseEndMicros = NO_PAUSE;

    /**
     * @param stageDelay returns the delay of the slowest stage
     * @param maxBacklogBytes while more waits between the stages, commands are refused and messages are dropped like lost ones
     */
    ProtocolStage(
            Environment environment,
            ReplicaCore core,
            Supplier<StageDelay> stageDelay,
            AtomicLong backlogBytes,
            AtomicLong executorBacklogBytes,
            long maxBacklogBytes,
            Consumer<Output> onOutput) {
        this.environment = environment;
        this.core = core;
        this.stageDelay = stageDelay;
        this.backlogBytes = backlogBytes;
        this.executorBacklogBytes = executorBacklogBytes;
        this.maxBacklogBytes = maxBacklogBytes;
        this.onOutput = onOutput;
        advanceTime(ClockReading.readClocks(environment));
        announceEpoch();
        core.start();
        criticalPeers = core.getCriticalPeers();
        presentTime = new PresentTime(environment::readMonotonicMicros, environment::readWallMicros);
        presentTime.setOffsets(core.getClockOffsets());
        publisher = new StatusPublisher(() -> this.core.getStatus());
        queue = new MonitoredStage<>(environment, this);
    }

    void submitCommands(Batch commands, boolean isRetry, Consumer<Results> listener) {
        var input = new Input(commands.getByteCount(), isRetry, current -> current.submit(commands, isRetry, listener));
        if (!offerInput(input)) {
            uncountedRefusals.addAndGet(commands.commandCount());
            listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), Outcome.OVERLOADED));
        }
    }

    void recordRefusals(long commandCount) {
        uncountedRefusals.addAndGet(commandCount);
    }

    long getCredits() {
        return credits;
    }

    long getSubmissionSlackMicros() {
        return Math.max(0, pauseEndMicros - environment.readMonotonicMicros());
    }

    long getHedgingDelayMicros() {
        return hedgingDelayMicros;
    }

    boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        if (requestMillis < overloadCutoffMillis) {
            return false;
        }
        uncountedRefusals.addAndGet(commandCount);
        return true;
    }

    void receiveEnvelope(int peer, Envelope envelope, int byteCount) {
        presentTime.detectPause(envelope.messages());
        if (!idleHeartbeats.offerEnvelope(peer, envelope, () -> ClockReading.readClocks(environment))) {
            Urgency urgency = criticalPeers.classifyEnvelope(peer, envelope);
            var input =
                    new Input(byteCount, urgency == Urgency.EXCEPTIONAL, current -> current.receive(peer, envelope));
            if (offerInput(input) && urgency == Urgency.CRITICAL && isPaused()) {
                queue.runStep();
            }
        }
    }

    /**
     * @param mayRunStep whether the caller has the time to answer the clients itself, which saves a wake-up
     * @param action passes {@code output} to the core
     */
    void addExecutorOutput(ExecutorOutput output, boolean mayRunStep, Consumer<ReplicaCore> action) {
        var input = new Input(0, false, action);
        if (output instanceof ExecutorOutput.Progress) {
            queue.addWithoutWakeup(input);
        } else if (output instanceof ExecutorOutput.Executed && isPaused() && mayRunStep) {
            queue.addForScheduledStep(input);
            queue.runStep();
        } else {
            queue.add(input);
        }
    }

    void setExecutorRate(double rate) {
        executorRate = rate;
    }

    void setSyncedPosition(long position) {
        syncedPosition = position;
    }

    void addAction(Consumer<ReplicaCore> action) {
        queue.add(new Input(0, false, action));
    }

    void stopAdmission() {
        addAction(_ -> {
            core.stopAdmission();
            publisher.publishStatus();
        });
    }

    LogStatus getStatus() {
        return publisher.getStatus();
    }

    /** Only within a step. */
    int getSelfIndex() {
        return core.getConfig().self();
    }

    Epoch getLatestEpoch() {
        return latestEpoch;
    }

    Epoch getEpoch() {
        return epoch;
    }

    long readClusterMicros() {
        return presentTime.readClusterMicros();
    }

    long readPresentMicros() {
        return presentTime.readPresentMicros();
    }

    SnapshotPriority getSnapshotPriority() {
        return snapshotPriority;
    }

    StageDelay getDelay(long monotonicMicros) {
        return queue.getDelay(monotonicMicros);
    }

    @Override
    public Kind getKind() {
        return Kind.PROTOCOL;
    }

    @Override
    public long countBytes(Input input) {
        return input.byteCount;
    }

    @Override
    public long step(List<Input> inputs) {
        boolean continuesPause = environment.readMonotonicMicros() < pauseEndMicros;
        for (var entry = idleHeartbeats.pollEntry(); entry != null; entry = idleHeartbeats.pollEntry()) {
            advanceTime(entry.arrival());
            core.receive(entry.peer(), entry.envelope());
        }
        advanceTime(ClockReading.readClocks(environment));
        for (Input input : inputs) {
            backlogBytes.addAndGet(-input.byteCount);
            loadMeter.addBytes(input.byteCount, coreMonotonicMicros);
            input.action.accept(core);
            if (input.endsPause) {
                continuesPause = false;
                exceptionalUntilMicros = coreMonotonicMicros + EXCEPTIONAL_HOLD_MICROS;
            }
        }
        if (!continuesPause) {
            return finishTurn();
        }
        Output output = core.takeCriticalOutput();
        if (output != null) {
            onOutput.accept(output);
        }
        return pauseEndMicros - environment.readMonotonicMicros();
    }

    private long finishTurn() {
        pauseEndMicros = NO_PAUSE;
        core.countRefusedCommands(uncountedRefusals.getAndSet(0));
        core.setDelays(stageDelay.get(), environment::getLinkDelayMicros);
        core.setExecutorRate(executorRate);
        core.setRelaying(environment.hasRelayedRoute());
        core.setSyncedPosition(syncedPosition);
        core.runTimers();
        snapshotPriority = core.getSnapshotPriority();
        Output output = core.takeOutput();
        long pauseMicros = output.isEmpty() ? 0 : computePauseMicros();
        if (!output.isEmpty()) {
            // The output wakes the transport, which must know by then for how long it may sleep.
            deferMessages(output, pauseMicros);
            onOutput.accept(output);
        }
        ReplicaCore successor = core.advanceEpoch();
        latestEpoch = successor.getLatestEpoch();
        if (successor != core) {
            core = successor;
            announceEpoch();
            return 0;
        }
        long now = environment.readMonotonicMicros();
        overloadCutoffMillis = core.getOverloadCutoffMillis();
        credits = core.getCredits();
        isStoreFull = core.isStoreFull();
        criticalPeers = core.getCriticalPeers();
        hedgingDelayMicros = core.getHedgingDelayMicros();
        presentTime.setOffsets(core.getClockOffsets());
        idleHeartbeats.setIdle(core.isIdle());
        publisher.publishIfDue(now);
        long remainingMicros = coreMonotonicMicros + pauseMicros - now;
        if (remainingMicros < MIN_PAUSE_MICROS) {
            return queue.hasQueuedItems() ? 0 : core.getNextDeadline() - now;
        }
        pauseEndMicros = now + remainingMicros;
        return remainingMicros;
    }

    /** Counts from the start of the turn. */
    private long computePauseMicros() {
        return core.getTurnIntervalMicros(
                coreMonotonicMicros < exceptionalUntilMicros
                        ? EXCEPTIONAL_INTERVAL_FACTOR
                        : loadMeter.getIntervalFactor(coreMonotonicMicros));
    }

    private void deferMessages(Output output, long pauseMicros) {
        for (Output.Transmission transmission : output.transmissions()) {
            // The notices to former members never end.
            if (epoch.hasReplica(transmission.peer())
                    && criticalPeers.classifyEnvelope(transmission.peer(), transmission.envelope())
                            == Urgency.EXCEPTIONAL) {
                exceptionalUntilMicros = coreMonotonicMicros + EXCEPTIONAL_HOLD_MICROS;
            }
        }
        boolean canDefer = pauseMicros >= Timeouts.MIN_BATCH_INTERVAL && coreMonotonicMicros >= exceptionalUntilMicros;
        environment.deferMessages(canDefer ? pauseMicros + DEFERRAL_MARGIN_MICROS : 0, criticalPeers::containsMember);
    }

    private boolean isPaused() {
        return pauseEndMicros != NO_PAUSE;
    }

    private void announceEpoch() {
        epoch = core.getConfig().getEpoch();
        latestEpoch = core.getLatestEpoch();
        if (epoch.number() != Epoch.FIRST_NUMBER) {
            environment.startEpoch(epoch, core.getConfig().membership().getFormerMembers());
        }
    }

    /** The instance store holds the executor's backlog anyway. While that has room, a replica that catches up keeps voting. */
    private boolean offerInput(Input input) {
        if (backlogBytes.get() + (isStoreFull ? executorBacklogBytes.get() : 0) > maxBacklogBytes) {
            return false;
        }
        backlogBytes.addAndGet(input.byteCount);
        queue.addForScheduledStep(input);
        if (input.endsPause || !isPaused()) {
            queue.wakeUp();
        }
        return true;
    }

    /** Another thread's reading can precede the last step's. */
    private void advanceTime(ClockReading reading) {
        if (reading.monotonicMicros() >= coreMonotonicMicros) {
            coreMonotonicMicros = reading.monotonicMicros();
            core.setTime(coreMonotonicMicros, reading.wallMicros());
        }
    }
}
