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
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Owns the {@link ReplicaCore}, and limits what enters the pipeline. Only {@link #step} is bound to the stage's thread. */
final class ProtocolStage implements Stage<ProtocolStage.Input> {

    /** A turn waits this long for the environment to deliver the deferred messages. */
    private static final long DELIVERY_TIMEOUT_MICROS = 1_000;

    /** A shorter pause saves no wake-up. */
    private static final long MIN_PAUSE_MICROS = 200;

    record Input(int byteCount, Consumer<ReplicaCore> action) {}

    private final Environment environment;
    private final Supplier<StageDelay> stageDelay;
    private final AtomicLong backlogBytes;
    private final long maxBacklogBytes;
    private final Consumer<Output> onOutput;
    private final StatusPublisher publisher;
    private final IdleHeartbeats idleHeartbeats = new IdleHeartbeats();
    private final LoadMeter loadMeter = new LoadMeter();
    private final AtomicLong uncountedRefusals = new AtomicLong();
    private final MonitoredStage<Input> queue;
    private volatile long overloadCutoffMillis = Long.MAX_VALUE;
    private volatile long credits;
    private volatile long hedgingDelayMicros;
    private volatile SnapshotPriority snapshotPriority = SnapshotPriority.BACKGROUND;
    private volatile long clusterOffsetMicros;
    private volatile long syncedPosition;
    private volatile Epoch epoch;
    private volatile Epoch latestEpoch;
    private ReplicaCore core;
    private long coreMonotonicMicros;

    /** While true, a timer ensures the next turn, so commands and messages wake no thread. */
    private volatile boolean isPaused;

    private volatile boolean isTurnDue;
    private long pauseDeadlineMicros;

    /**
     * @param stageDelay returns the delay of the slowest stage
     * @param maxBacklogBytes while more waits between the stages, commands are refused and messages are dropped like lost ones
     */
    ProtocolStage(
            Environment environment,
            ReplicaCore core,
            Supplier<StageDelay> stageDelay,
            AtomicLong backlogBytes,
            long maxBacklogBytes,
            Consumer<Output> onOutput) {
        this.environment = environment;
        this.core = core;
        this.stageDelay = stageDelay;
        this.backlogBytes = backlogBytes;
        this.maxBacklogBytes = maxBacklogBytes;
        this.onOutput = onOutput;
        advanceTime(ClockReading.readClocks(environment));
        announceEpoch();
        core.start();
        clusterOffsetMicros = core.getClusterOffsetMicros();
        publisher = new StatusPublisher(() -> this.core.getStatus());
        queue = new MonitoredStage<>(environment, this);
    }

    void submitCommands(Batch commands, boolean isRetry, Consumer<Results> listener) {
        if (!offerInput(new Input(commands.getByteCount(), current -> current.submit(commands, isRetry, listener)))) {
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
        if (!idleHeartbeats.offerEnvelope(peer, envelope, () -> ClockReading.readClocks(environment))) {
            offerInput(new Input(byteCount, current -> current.receive(peer, envelope)));
        }
    }

    void addExecutorOutput(ExecutorOutput output) {
        var input = new Input(0, current -> current.onExecutorOutput(output));
        if (output instanceof ExecutorOutput.Progress) {
            queue.addWithoutWakeup(input);
        } else {
            queue.add(input);
        }
    }

    void setSyncedPosition(long position) {
        syncedPosition = position;
    }

    void addAction(Consumer<ReplicaCore> action) {
        queue.add(new Input(0, action));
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

    Epoch getLatestEpoch() {
        return latestEpoch;
    }

    Epoch getEpoch() {
        return epoch;
    }

    long readClusterMicros() {
        return environment.readMonotonicMicros() + clusterOffsetMicros;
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
        boolean continuesPause = isPaused && !isTurnDue && environment.readMonotonicMicros() < pauseDeadlineMicros;
        for (var entry = idleHeartbeats.pollEntry(); entry != null; entry = idleHeartbeats.pollEntry()) {
            advanceTime(entry.arrival());
            core.receive(entry.peer(), entry.envelope());
        }
        advanceTime(ClockReading.readClocks(environment));
        for (Input input : inputs) {
            backlogBytes.addAndGet(-input.byteCount);
            loadMeter.addBytes(input.byteCount, coreMonotonicMicros);
            input.action.accept(core);
        }
        // The executor's results are answered at once. All other effects wait for the end of the turn.
        return continuesPause ? pauseDeadlineMicros - environment.readMonotonicMicros() : finishTurn();
    }

    private long finishTurn() {
        isPaused = false;
        isTurnDue = false;
        core.countRefusedCommands(uncountedRefusals.getAndSet(0));
        core.setDelays(stageDelay.get(), environment::getLinkDelayMicros);
        core.setRelaying(environment.hasRelayedRoute());
        core.setSyncedPosition(syncedPosition);
        core.runTimers();
        snapshotPriority = core.getSnapshotPriority();
        Output output = core.takeOutput();
        if (!output.isEmpty()) {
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
        hedgingDelayMicros = core.getHedgingDelayMicros();
        clusterOffsetMicros = core.getClusterOffsetMicros();
        idleHeartbeats.setIdle(core.isIdle());
        publisher.publishIfDue(now);
        long intervalMicros = core.getTurnIntervalMicros() * loadMeter.getIntervalFactor(now);
        long pauseMicros = coreMonotonicMicros + intervalMicros - now;
        if (output.isEmpty() || pauseMicros < MIN_PAUSE_MICROS) {
            return queue.hasQueuedItems() ? 0 : core.getNextDeadline() - now;
        }
        isPaused = true;
        pauseDeadlineMicros = now + pauseMicros + DELIVERY_TIMEOUT_MICROS;
        environment.deferMessages(pauseMicros, this::endPause);
        return pauseDeadlineMicros - now;
    }

    private void endPause() {
        isTurnDue = true;
        queue.wakeUp();
    }

    private void announceEpoch() {
        epoch = core.getConfig().getEpoch();
        latestEpoch = core.getLatestEpoch();
        if (epoch.number() != Epoch.FIRST_NUMBER) {
            environment.startEpoch(epoch);
        }
    }

    private boolean offerInput(Input input) {
        if (backlogBytes.get() > maxBacklogBytes) {
            return false;
        }
        backlogBytes.addAndGet(input.byteCount);
        queue.addForScheduledStep(input);
        if (!isPaused) {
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
