package io.seatlog.server.warmup;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps a replica in the state STARTING during its warm-up, for as long as a warm peer can serve its clients. Without such a
 * peer, slow answers are better than none. Once open, the gate stays open. Thread-safe.
 */
final class ReadinessGate implements CommandLog {
    private final CommandLog log;
    private final AtomicLong refusedCount = new AtomicLong();
    private volatile boolean isWarmingUp;
    private volatile boolean hasOpened;

    ReadinessGate(CommandLog log, boolean isWarmingUp) {
        this.log = log;
        this.isWarmingUp = isWarmingUp;
        hasOpened = !isWarmingUp;
    }

    void openGate() {
        hasOpened = true;
    }

    void finishWarmup() {
        openGate();
        isWarmingUp = false;
    }

    boolean isOpen() {
        return hasOpened || updateGate(log.getStatus());
    }

    /** Returns the status that the replica would have without this gate. */
    LogStatus getLogStatus() {
        return log.getStatus();
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        if (isOpen()) {
            log.submit(commands, listener);
        } else {
            refuseCommands(commands, listener);
        }
    }

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        if (isOpen()) {
            log.submitRetries(commands, listener);
        } else {
            refuseCommands(commands, listener);
        }
    }

    @Override
    public long getCredits() {
        return isOpen() ? log.getCredits() : 0;
    }

    @Override
    public void recordRefusals(long commandCount) {
        log.recordRefusals(commandCount);
    }

    @Override
    public long getSubmissionSlackMicros() {
        return log.getSubmissionSlackMicros();
    }

    @Override
    public boolean isHedgingAdvised() {
        return !isOpen() || log.isHedgingAdvised();
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return isOpen() && log.refuseIfOverloaded(commandCount, requestMillis);
    }

    @Override
    public LogStatus getStatus() {
        LogStatus status = log.getStatus();
        Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
        metrics.putAll(status.metrics());
        metrics.put(Metric.WARMING_UP, isWarmingUp ? 1L : 0L);
        metrics.merge(Metric.REFUSED_COMMANDS_TOTAL, refusedCount.get(), Long::sum);
        LogStatus.State state =
                !updateGate(status) && status.state().isServing() ? LogStatus.State.STARTING : status.state();
        return new LogStatus(state, status.suspectedReplicas(), metrics, status.notices());
    }

    /** Returns whether the gate is open. */
    private boolean updateGate(LogStatus status) {
        if (!hasOpened && status.state().isServing() && status.metrics().getOrDefault(Metric.WARM_PEERS, 0L) == 0) {
            hasOpened = true;
        }
        return hasOpened;
    }

    private void refuseCommands(Batch commands, Consumer<Results> listener) {
        refusedCount.addAndGet(commands.commandCount());
        listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), Outcome.NO_QUORUM));
    }
}
