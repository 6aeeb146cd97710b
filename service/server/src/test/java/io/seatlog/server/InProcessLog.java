package io.seatlog.server;

import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A log without replication: the real applier and inventory, with controllable outcomes and timing. */
public final class InProcessLog implements CommandLog {
    static final int SEAT_COUNT = 100_000;
    static final long EXECUTION_LAG_MICROS = 200_000;

    volatile LogStatus.State state = LogStatus.State.SERVING;
    final AtomicInteger retryCount = new AtomicInteger();
    volatile Outcome forcedOutcome;
    volatile long clockOffsetMicros;
    volatile long checkedRequestMillis;

    volatile boolean hasWatermark = true;
    volatile Runnable onGetStatus = () -> {};
    volatile LongConsumer onSubmit = _ -> {};
    volatile LongConsumer onRecordRefusals = _ -> {};

    private final CommandApplier applier = new CommandApplier(new Inventory(SEAT_COUNT, 100_000), 60_000_000);
    private List<Runnable> deferredReports;
    private long submittedCount;

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        retryCount.addAndGet(commands.commandCount());
        submit(commands, listener);
    }

    @Override
    public synchronized void submit(Batch commands, Consumer<Results> listener) {
        onSubmit.accept(commands.commandCount());
        submittedCount += commands.commandCount();
        Results results = forcedOutcome == null
                ? applier.applyBatch(commands, getTimeMicros(), null)
                : Results.createUniform(IntStream.range(0, commands.commandCount()), forcedOutcome);
        // The contract allows several calls per batch, in any order.
        int half = commands.commandCount() / 2;
        Runnable report = () -> {
            listener.accept(results.selectCommands(half, commands.commandCount() - half, half));
            listener.accept(results.selectCommands(0, half, 0));
        };
        if (deferredReports == null) {
            report.run();
        } else {
            deferredReports.add(report);
        }
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        checkedRequestMillis = requestMillis;
        return state == LogStatus.State.OVERLOADED;
    }

    @Override
    public void recordRefusals(long commandCount) {
        onRecordRefusals.accept(commandCount);
    }

    synchronized void deferResults() {
        deferredReports = new ArrayList<>();
    }

    /** Reports the deferred results, newest first. */
    synchronized void releaseResults() {
        deferredReports.reversed().forEach(Runnable::run);
        deferredReports = null;
    }

    synchronized long getSubmittedCount() {
        return submittedCount;
    }

    private long getTimeMicros() {
        return System.currentTimeMillis() * 1000 + clockOffsetMicros;
    }

    @Override
    public LogStatus getStatus() {
        onGetStatus.run();
        var metrics = new EnumMap<Metric, Long>(Metric.class);
        for (Metric metric : Metric.values()) {
            metrics.put(metric, 7L);
        }
        metrics.put(Metric.EPOCH_ENDING, 0L);
        metrics.put(Metric.EXECUTED_WATERMARK_MICROS, hasWatermark ? getTimeMicros() - EXECUTION_LAG_MICROS : 0);
        metrics.put(Metric.EXECUTION_LAG_MICROS, hasWatermark ? EXECUTION_LAG_MICROS : 0);
        return new LogStatus(state, List.of(1), metrics);
    }
}
