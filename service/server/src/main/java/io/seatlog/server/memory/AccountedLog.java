package io.seatlog.server.memory;

import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.server.catalog.ExchangeRetries;
import io.seatlog.server.memory.MemoryAccount.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Submits only the commands whose memory it has reserved in a {@link MemoryAccount}, and whose work in a {@link WorkLimiter}. */
public final class AccountedLog implements CommandLog {
    /** The log's own reserve per command covers the results of commands on events, so no flood of carts delays an archive. */
    private static final int MAX_UNRESERVED_RESULT_BYTES =
            ResultCodec.computeMaxResultBytes(CatalogOperation.ARCHIVE_EVENT, 0);

    /** Each has a large result only once per cart, so it needs no {@link TableQuota}. */
    private static final Set<CatalogOperation> ENDING_OPERATIONS =
            EnumSet.of(CatalogOperation.PURCHASE, CatalogOperation.RELEASE, CatalogOperation.REFUND);

    private static final ThreadLocal<BatchReader> READERS = ThreadLocal.withInitial(BatchReader::new);

    /** The growth of commands with an unknown outcome, which can execute until the watermark is at {@code endMicros}. */
    private record UnsettledGrowth(long endMicros, long byteCount) {}

    private final CommandLog log;
    private final Function<Batch, CompletableFuture<Results>> findResults;
    private final Catalog catalog;
    private final MemoryAccount account;
    private final TableQuota tableQuota;
    private final WorkLimiter blockLimiter = new WorkLimiter(WorkLimiter.MAX_BLOCK_WORK);
    private final WorkLimiter cartLimiter = new WorkLimiter(WorkLimiter.MAX_CART_WORK);
    private final Queue<UnsettledGrowth> unsettledGrowth = new ConcurrentLinkedQueue<>();

    /** @param findResults see {@link io.seatlog.replica.Replica#findResults} */
    public AccountedLog(
            CommandLog log,
            Function<Batch, CompletableFuture<Results>> findResults,
            Catalog catalog,
            MemoryAccount account,
            TableQuota tableQuota) {
        this.log = log;
        this.findResults = findResults;
        this.catalog = catalog;
        this.account = account;
        this.tableQuota = tableQuota;
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        submitWithinAccount(commands, listener, false);
    }

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        submitWithinAccount(commands, listener, true);
    }

    private void submitWithinAccount(Batch commands, Consumer<Results> listener, boolean isRetry) {
        BatchReader reader = READERS.get().load(commands);
        int firstIndex = 0;
        while (firstIndex < commands.commandCount() && !CommandCodec.isCatalogCommand(reader.moveTo(firstIndex))) {
            firstIndex++;
        }
        boolean needsQuota = tableQuota.isLimiting();
        if (firstIndex == commands.commandCount() && !needsQuota) {
            forwardCommands(commands, listener, isRetry);
            return;
        }
        releaseSettledGrowth();
        var work = new WorkReservation(needsQuota, isRetry);
        Reservation reservation = reserveMemory(reader, isRetry, work);
        var target = new ReleasingListener(
                reservation, work, commands.commandCount(), new ExchangeRetries(commands, findResults, listener));
        BitSet refused = reservation.refusedIndexes();
        refused.or(work.refusedIndexes);
        BitSet oversized = reservation.oversizedIndexes();
        if (needsQuota) {
            BitSet excluded = work.quotaIndexes;
            excluded.or(refused);
            excluded.or(oversized);
            tableQuota.recordOtherCommands(commands.commandCount() - excluded.cardinality());
        }
        if (refused.isEmpty() && oversized.isEmpty()) {
            forwardCommands(commands, target, isRetry);
            return;
        }
        if (isRetry) {
            // No refusal settles them, and most have executed through the recovery of their first attempt.
            oversized.or(refused);
            refused.clear();
        }
        int[] admittedIndexes = IntStream.range(0, commands.commandCount())
                .filter(index -> !refused.get(index) && !oversized.get(index))
                .toArray();
        int[] oversizedIndexes = oversized.stream().toArray();
        // A listener can submit again on this thread, which reloads the reader.
        Batch admittedCommands = selectCommands(reader, admittedIndexes);
        Batch oversizedCommands = selectCommands(reader, oversizedIndexes);
        refuseCommands(refused, target);
        if (oversizedIndexes.length > 0) {
            answerFromTable(oversizedCommands, results -> target.accept(results.renumberCommands(oversizedIndexes)));
        }
        if (admittedIndexes.length > 0) {
            forwardCommands(
                    admittedCommands, results -> target.accept(results.renumberCommands(admittedIndexes)), isRetry);
        }
    }

    /** A catalog can stay full for longer than the retry window, and most callers cannot mark their retries. */
    private void answerFromTable(Batch commands, Consumer<Results> listener) {
        var _ = findResults.apply(commands).thenAccept(found -> {
            var missingIndexes = new BitSet();
            missingIndexes.set(0, commands.commandCount());
            IntStream.range(0, found.getCount()).map(found::getCommandIndex).forEach(missingIndexes::clear);
            if (found.getCount() > 0) {
                listener.accept(found);
            }
            refuseCommands(missingIndexes, listener);
        });
    }

    private void refuseCommands(BitSet commandIndexes, Consumer<Results> listener) {
        if (!commandIndexes.isEmpty()) {
            log.recordRefusals(commandIndexes.cardinality());
            listener.accept(Results.createUniform(commandIndexes.stream(), Outcome.OVERLOADED));
        }
    }

    private Reservation reserveMemory(BatchReader reader, boolean isRetry, WorkReservation work) {
        long[] growthBytes = new long[reader.getBatch().commandCount()];
        int[] resultBytes = new int[growthBytes.length];
        for (int index = 0; index < growthBytes.length; index++) {
            CatalogOperation operation = CommandCodec.findOperation(reader.moveTo(index));
            if (work.tryAddCommand(index, operation, reader) && operation != null) {
                int maxBytes = ResultCodec.computeMaxResultBytes(
                        operation, reader.readPayload().getRemaining());
                resultBytes[index] = maxBytes > MAX_UNRESERVED_RESULT_BYTES ? maxBytes : 0;
                growthBytes[index] =
                        tableQuota.hasExpired(reader) ? 0 : catalog.computeMaxGrowthBytes(operation, reader);
            }
        }
        return account.reserveMemory(growthBytes, resultBytes, isRetry);
    }

    private static Batch selectCommands(BatchReader reader, int[] indexes) {
        return Batch.concatenate(Arrays.stream(indexes)
                .mapToObj(index -> reader.copyCommands(index, index + 1))
                .toList());
    }

    private void forwardCommands(Batch commands, Consumer<Results> listener, boolean isRetry) {
        if (isRetry) {
            log.submitRetries(commands, listener);
        } else {
            log.submit(commands, listener);
        }
    }

    private void releaseSettledGrowth() {
        if (unsettledGrowth.isEmpty()) {
            return;
        }
        long watermarkMicros = log.getStatus().metrics().getOrDefault(Metric.EXECUTED_WATERMARK_MICROS, 0L);
        for (UnsettledGrowth growth;
                (growth = unsettledGrowth.peek()) != null && growth.endMicros() <= watermarkMicros; ) {
            if (unsettledGrowth.remove(growth)) {
                account.releaseMemory(growth.byteCount(), 0);
            }
        }
    }

    /** What one batch takes of the limiters and of the table's quota. */
    private final class WorkReservation {
        final BitSet refusedIndexes = new BitSet(0);
        final BitSet quotaIndexes = new BitSet(0);
        private final boolean needsQuota;
        private final boolean isRetry;
        private long blockWork;
        private long cartWork;

        WorkReservation(boolean needsQuota, boolean isRetry) {
            this.isRetry = isRetry;
            this.needsQuota = needsQuota;
        }

        /** @param operation null for numbered seats */
        boolean tryAddCommand(int index, @Nullable CatalogOperation operation, Command command) {
            boolean isReserved = switch (operation) {
                case null -> !needsQuota || !isSeatRead(command) || tryTakeQuota(index, 0);
                case BLOCK, UNBLOCK -> tryAddBlock(WorkLimiter.computeBlockWork(command));
                default -> tryAddItems(index, operation, catalog.estimateLargeCartItems(operation, command));
            };
            if (!isReserved) {
                refusedIndexes.set(index);
            }
            return isReserved;
        }

        private static boolean isSeatRead(Command command) {
            var payload = new SeatPayload();
            return payload.decode(command.readPayload()) && payload.getOperation() == SeatOperation.READ;
        }

        private boolean tryAddBlock(long work) {
            boolean isReserved = blockLimiter.tryReserveWork(work, isRetry);
            blockWork += isReserved ? work : 0;
            return isReserved;
        }

        private boolean tryAddItems(int index, CatalogOperation operation, int itemCount) {
            if (itemCount > 0 && !cartLimiter.tryReserveWork(itemCount, isRetry)) {
                return false;
            }
            boolean hasQuota = !needsQuota
                    || !(operation.isRead() || (itemCount > 0 && !ENDING_OPERATIONS.contains(operation)))
                    || tryTakeQuota(index, itemCount);
            if (hasQuota) {
                cartWork += itemCount;
            } else {
                cartLimiter.releaseWork(itemCount);
            }
            return hasQuota;
        }

        private boolean tryTakeQuota(int index, int itemCount) {
            quotaIndexes.set(index);
            return tableQuota.tryReserveResult(itemCount, isRetry);
        }

        void releaseWork() {
            blockLimiter.releaseWork(blockWork);
            cartLimiter.releaseWork(cartWork);
        }
    }

    private final class ReleasingListener implements Consumer<Results> {
        private final Reservation reservation;
        private final WorkReservation work;
        private final Consumer<Results> listener;
        private int unansweredCount;
        private boolean hasUnknownOutcome;

        ReleasingListener(Reservation reservation, WorkReservation work, int commandCount, Consumer<Results> listener) {
            this.work = work;
            this.reservation = reservation;
            this.listener = listener;
            unansweredCount = commandCount;
        }

        @Override
        public synchronized void accept(Results results) {
            // The log reports unknown outcomes apart from others, and its threads should do no work per command.
            hasUnknownOutcome |= results.getCount() > 0 && results.getOutcome(0) == Outcome.OUTCOME_UNKNOWN;
            unansweredCount -= results.getCount();
            if (unansweredCount == 0 && results.getCount() > 0) {
                releaseReservation();
            }
            listener.accept(results);
        }

        private void releaseReservation() {
            work.releaseWork();
            account.releaseMemory(hasUnknownOutcome ? 0 : reservation.growthBytes(), reservation.resultBytes());
            if (hasUnknownOutcome && reservation.growthBytes() > 0) {
                Map<Metric, Long> metrics = log.getStatus().metrics();
                long clusterMicros = metrics.getOrDefault(Metric.EXECUTED_WATERMARK_MICROS, 0L)
                        + metrics.getOrDefault(Metric.EXECUTION_LAG_MICROS, 0L);
                unsettledGrowth.add(
                        new UnsettledGrowth(clusterMicros + Timeouts.MAX_TIMESTAMP_LEAD, reservation.growthBytes()));
            }
        }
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
        return account.describeShortage()
                .map(notice -> {
                    List<String> notices = new ArrayList<>(status.notices());
                    notices.add(notice);
                    return new LogStatus(status.state(), status.suspectedReplicas(), status.metrics(), notices);
                })
                .orElse(status);
    }
}
