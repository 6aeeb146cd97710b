package io.seatlog.server.catalog;

import com.google.common.base.Suppliers;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps the catalog and its results within the heap that they share with the deduplication table. The log reserves only a
 * typical result per command, and cannot tell the commands that free memory from those that take it.
 */
public final class CatalogGate implements CommandLog {
    /** The catalog leaves this fraction of the share to the table, so that it can still be archived. */
    private static final int TABLE_DIVISOR = 4;

    /** The log keeps this fraction of the share in addition, for results in flight. */
    private static final int IN_FLIGHT_DIVISOR = 16;

    /** A result is in the table, and on its way to the client. */
    private static final int RESULT_COPY_COUNT = 2;

    private static final Duration STATUS_LIFETIME = Duration.ofMillis(10);
    private static final ThreadLocal<BatchReader> READERS = ThreadLocal.withInitial(BatchReader::new);

    private final CommandLog log;
    private final Supplier<LogStatus> recentStatus;
    private final LongSupplier excessBytes;
    private final IntSupplier replicaCount;
    private final AtomicLong reservedBytes = new AtomicLong();

    /** @param excessBytes the memory that the catalog's records take beyond its reserve */
    public CatalogGate(CommandLog log, LongSupplier excessBytes, IntSupplier replicaCount) {
        this.log = log;
        recentStatus = Suppliers.memoizeWithExpiration(log::getStatus, STATUS_LIFETIME);
        this.excessBytes = excessBytes;
        this.replicaCount = replicaCount;
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        if (isCatalogFull(recentStatus.get())) {
            submitSelection(commands, listener, operation -> !operation.canAddRecords());
        } else {
            submitWithinBudget(commands, listener, false);
        }
    }

    /** A full catalog lets retries pass, so that the outcomes of earlier attempts become known. */
    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        submitWithinBudget(commands, listener, true);
    }

    private boolean isCatalogFull(LogStatus status) {
        long limitBytes = getLimitBytes(status.metrics());
        return excessBytes.getAsLong() > limitBytes - limitBytes / TABLE_DIVISOR;
    }

    private static long getLimitBytes(Map<Metric, Long> metrics) {
        return metrics.getOrDefault(Metric.DEDUPLICATION_LIMIT_BYTES, Long.MAX_VALUE / 2);
    }

    private long computeBudgetBytes() {
        Map<Metric, Long> metrics = recentStatus.get().metrics();
        long limitBytes = getLimitBytes(metrics);
        long freeBytes = Math.max(0, limitBytes - metrics.getOrDefault(Metric.DEDUPLICATION_BYTES, 0L));
        return (freeBytes / RESULT_COPY_COUNT + limitBytes / IN_FLIGHT_DIVISOR) / replicaCount.getAsInt();
    }

    /** Submits the commands on numbered seats and those that {@code isAdmitted} accepts, and refuses the others. */
    private void submitSelection(Batch commands, Consumer<Results> listener, Predicate<CatalogOperation> isAdmitted) {
        BatchReader reader = new BatchReader().load(commands);
        int[] admittedIndexes = IntStream.range(0, commands.commandCount())
                .filter(index -> {
                    CatalogOperation operation = CommandCodec.findOperation(reader.moveTo(index));
                    return operation == null || isAdmitted.test(operation);
                })
                .toArray();
        refuseCommands(
                IntStream.range(0, commands.commandCount())
                        .filter(index -> Arrays.binarySearch(admittedIndexes, index) < 0),
                listener);
        if (admittedIndexes.length > 0) {
            submitWithinBudget(
                    Batch.concatenate(Arrays.stream(admittedIndexes)
                            .mapToObj(index -> reader.copyCommands(index, index + 1))
                            .toList()),
                    results -> listener.accept(results.renumberCommands(admittedIndexes)),
                    false);
        }
    }

    private void refuseCommands(IntStream commandIndexes, Consumer<Results> listener) {
        Results refusals = Results.createUniform(commandIndexes, Outcome.OVERLOADED);
        if (refusals.getCount() > 0) {
            log.recordRefusals(refusals.getCount());
            listener.accept(refusals);
        }
    }

    private void submitWithinBudget(Batch commands, Consumer<Results> listener, boolean isRetry) {
        long resultBytes = sumMaxResultBytes(commands);
        if (resultBytes > 0 && reservedBytes.get() >= computeBudgetBytes()) {
            refuseCommands(IntStream.range(0, commands.commandCount()), listener);
            return;
        }
        Consumer<Results> target = listener;
        if (resultBytes > 0) {
            reservedBytes.addAndGet(resultBytes);
            var unansweredCount = new AtomicLong(commands.commandCount());
            target = results -> {
                if (unansweredCount.addAndGet(-results.getCount()) == 0) {
                    reservedBytes.addAndGet(-resultBytes);
                }
                listener.accept(results);
            };
        }
        if (isRetry) {
            log.submitRetries(commands, target);
        } else {
            log.submit(commands, target);
        }
    }

    /** Returns 0 for a batch on numbered seats. */
    private static long sumMaxResultBytes(Batch commands) {
        BatchReader reader = READERS.get().load(commands);
        long byteCount = 0;
        for (int index = 0; index < commands.commandCount(); index++) {
            CatalogOperation operation = CommandCodec.findOperation(reader.moveTo(index));
            if (operation != null) {
                byteCount += ResultCodec.computeMaxResultBytes(
                        operation, reader.readPayload().getRemaining());
            }
        }
        return byteCount;
    }

    @Override
    public long getCredits() {
        return log.getCredits();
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
        return log.isHedgingAdvised();
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return log.refuseIfOverloaded(commandCount, requestMillis);
    }

    @Override
    public LogStatus getStatus() {
        LogStatus status = log.getStatus();
        if (!isCatalogFull(status)) {
            return status;
        }
        List<String> notices = new ArrayList<>(status.notices());
        notices.add("Refuses new carts and events: the catalog fills the smallest heap. Raise -Xmx, or archive events;"
                + " see docs/catalog.md#memory.");
        return new LogStatus(status.state(), status.suspectedReplicas(), status.metrics(), notices);
    }
}
