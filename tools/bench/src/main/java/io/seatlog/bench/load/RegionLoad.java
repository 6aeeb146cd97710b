package io.seatlog.bench.load;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.bench.check.RequestLedger;
import io.seatlog.bench.client.CommandSender;
import io.seatlog.bench.load.RegionCounters.Counter;
import io.seatlog.bench.load.RegionCounters.Subset;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.Statuses;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The client of one region. It submits each request at its scheduled time, whatever has been answered. */
public final class RegionLoad implements AutoCloseable {
    /** Requests that fall due within this time share a batch, which delays them by half of it on average. */
    private static final long MIN_FLUSH_INTERVAL_MICROS = 500;

    /** Above 333,000 requests/s in one region, this raises the interval: fewer messages save CPU time. */
    private static final long FLUSH_INTERVAL_MICROS_PER_REQUEST = 3;

    private static final long MAX_FLUSH_INTERVAL_MICROS = 2_000;

    /** A generator that is behind its schedule still reads its clock this often. */
    private static final int MAX_REQUESTS_PER_FLUSH = 4_096;

    /** A tag is the submission index above the low bits of the scheduled offset. */
    private static final int TAG_TIME_BITS = Long.SIZE - Workload.INDEX_BITS;

    private static final long TAG_TIME_MASK = (1L << TAG_TIME_BITS) - 1;

    private static final int HOLD_LABEL = 1;
    private static final int PURCHASE_LABEL = 2;
    private static final int OUTSIDE_HOT_EVENT_LABEL = 4;

    /** Above the client's own limit on a request, after which it reports a final status. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

    private final Plan plan;
    private final int region;
    private final CommandSender client;
    /** The first is the whole run after the warm-up. */
    private final TimeWindow[] windows;

    private final RegionCounters[] windowCounters;
    private final ScheduledCounters scheduledCounters;
    private final Histogram submitDelays = RegionCounters.createHistogram();
    private volatile RunClock clock = RunClock.startAfter(Duration.ZERO);
    private long dueCount;
    private int openConnectionCount;

    /**
     * What all regions of a run share. Requests scheduled before {@code warmupMicros} are checked but not counted.
     *
     * @param windows parts of the run that are also counted separately
     */
    public record Plan(
            Workload workload,
            RequestIds requestIds,
            RequestLedger ledger,
            long warmupMicros,
            List<TimeWindow> windows) {}

    public RegionLoad(Plan plan, int region, Function<ResultHandler, CommandSender> senderFactory) {
        this.plan = plan;
        this.region = region;
        windows = Stream.concat(Stream.of(TimeWindow.startAt(plan.warmupMicros)), plan.windows.stream())
                .toArray(TimeWindow[]::new);
        windowCounters = Stream.of(windows).map(_ -> new RegionCounters()).toArray(RegionCounters[]::new);
        scheduledCounters = new ScheduledCounters(plan.workload.getDurationMicros() - plan.warmupMicros);
        client = senderFactory.apply(new ResultRecorder());
    }

    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return client.awaitConnected(timeout);
    }

    public RegionCounters getCounters() {
        return windowCounters[0];
    }

    public ScheduledCounters getScheduledCounters() {
        return scheduledCounters;
    }

    public int getRegion() {
        return region;
    }

    /** @param window one of the plan's windows */
    public RegionCounters getCounters(TimeWindow window) {
        return windowCounters[List.of(windows).lastIndexOf(window)];
    }

    /** Returns the direct connections that were open after the last reply. Valid after {@link #runLoad}. */
    public int getOpenConnectionCount() {
        return openConnectionCount;
    }

    /** Returns, per batch, the microseconds from its first scheduled time to its flush. Valid after {@link #runLoad}. */
    public Histogram getSubmitDelays() {
        return submitDelays;
    }

    /** Submits the region's requests, and returns when each has its final status. */
    public void runLoad(RunClock runClock) throws InterruptedException {
        clock = runClock;
        Workload.Arrivals arrivals = plan.workload.openArrivals(region);
        boolean hasArrival = arrivals.advanceCursor();
        long nextFlushMicros = 0;
        while (hasArrival) {
            long firstOffsetMicros = arrivals.getOffsetMicros();
            runClock.sleepUntil(Math.max(firstOffsetMicros, nextFlushMicros));
            long nowMicros = runClock.getOffsetMicros();
            long previousCount = dueCount;
            hasArrival = submitDueRequests(arrivals, nowMicros, runClock);
            client.flush();
            long intervalMicros = Math.clamp(
                    (dueCount - previousCount) * FLUSH_INTERVAL_MICROS_PER_REQUEST,
                    MIN_FLUSH_INTERVAL_MICROS,
                    MAX_FLUSH_INTERVAL_MICROS);
            nextFlushMicros = hasArrival && arrivals.getOffsetMicros() <= nowMicros ? 0 : nowMicros + intervalMicros;
            if (firstOffsetMicros >= plan.warmupMicros) {
                submitDelays.recordValue(
                        Math.min(runClock.getOffsetMicros() - firstOffsetMicros, RegionCounters.MAX_LATENCY_MICROS));
            }
        }
        long deadlineMicros = runClock.getOffsetMicros() + DRAIN_TIMEOUT.toMillis() * 1_000;
        while (client.getInFlightCount() > 0 && runClock.getOffsetMicros() < deadlineMicros) {
            Thread.sleep(5);
        }
        openConnectionCount = client.countOpenConnections();
        client.close();
    }

    /** Returns false after the last arrival. It counts in local variables, because the I/O thread reads this object. */
    private boolean submitDueRequests(Workload.Arrivals arrivals, long nowMicros, RunClock runClock) {
        var request = new SeatRequest();
        int[] offeredCounts = new int[windows.length];
        int[] unsentCounts = new int[windows.length];
        long[] firstUnsentMicros = new long[windows.length];
        boolean hasArrival = true;
        int count = 0;
        for (; hasArrival && count < MAX_REQUESTS_PER_FLUSH && arrivals.getOffsetMicros() <= nowMicros; count++) {
            long offsetMicros = arrivals.getOffsetMicros();
            boolean hasCapacity = client.hasCapacity();
            if (hasCapacity) {
                submitRequest(arrivals, request, runClock.startUnixMillis());
            } else if (offsetMicros >= plan.warmupMicros) {
                scheduledCounters.countRefusal(offsetMicros - plan.warmupMicros);
                scheduledCounters.recordLatency(offsetMicros - plan.warmupMicros, nowMicros - offsetMicros);
            }
            for (int index = 0; index < windows.length; index++) {
                if (windows[index].containsOffset(offsetMicros)) {
                    offeredCounts[index]++;
                    if (!hasCapacity && unsentCounts[index]++ == 0) {
                        firstUnsentMicros[index] = offsetMicros;
                    }
                }
            }
            hasArrival = arrivals.advanceCursor();
        }
        dueCount += count;
        for (int index = 0; index < windows.length; index++) {
            windowCounters[index].countOfferedRequests(offeredCounts[index]);
            if (unsentCounts[index] > 0) {
                windowCounters[index].countUnsentRequests(
                        unsentCounts[index], runClock.getOffsetMicros() - firstUnsentMicros[index]);
            }
        }
        return hasArrival;
    }

    private void submitRequest(Workload.Arrivals arrival, SeatRequest request, long startUnixMillis) {
        long index = arrival.getIndex();
        long originalIndex = plan.workload.getOriginal(index);
        long unixMillis = startUnixMillis + arrival.getOriginalOffsetMicros() / 1_000;
        long tag = (index << TAG_TIME_BITS) | (arrival.getOffsetMicros() & TAG_TIME_MASK);
        long idHigh = plan.requestIds.encodeHigh(originalIndex, unixMillis);
        long idLow = plan.requestIds.encodeLow(originalIndex, unixMillis);
        boolean isOriginal = originalIndex == index;
        if (plan.workload instanceof PlatformWorkload platform) {
            CatalogCommand command = platform.createCommand(index, unixMillis);
            plan.ledger.recordSubmission(
                    index,
                    createLabel(
                            isOriginal && command instanceof CatalogCommand.Hold,
                            isOriginal && command instanceof CatalogCommand.Purchase,
                            !platform.isOnHotEvent(command)));
            client.submit(tag, idHigh, idLow, command);
        } else {
            plan.workload.loadRequest(index, request);
            plan.ledger.recordSubmission(
                    index,
                    createLabel(
                            isOriginal && request.operation == Operation.HOLD,
                            isOriginal && request.operation == Operation.PURCHASE,
                            false));
            client.submit(tag, idHigh, idLow, request);
        }
    }

    /** The label tells the counters what a reply answers, which saves generating the command again. */
    private static char createLabel(boolean isHold, boolean isPurchase, boolean isOutsideHotEvent) {
        return (char) ((isHold ? HOLD_LABEL : 0)
                | (isPurchase ? PURCHASE_LABEL : 0)
                | (isOutsideHotEvent ? OUTSIDE_HOT_EVENT_LABEL : 0));
    }

    private final class ResultRecorder implements ResultHandler {
        private long nowMicros;

        @Override
        public void onGroupStart() {
            nowMicros = clock.getOffsetMicros();
        }

        @Override
        public void onResult(long tag, Status status, long detail, int attemptCount) {
            long index = tag >>> TAG_TIME_BITS;
            long latencyMicros = (nowMicros - tag) & TAG_TIME_MASK;
            char label = plan.ledger.getLabel(index);
            plan.ledger.recordReply(index, status, detail, nowMicros);
            long measuredOffsetMicros = nowMicros - latencyMicros - plan.warmupMicros;
            if (measuredOffsetMicros < 0) {
                return;
            }
            scheduledCounters.recordLatency(measuredOffsetMicros, latencyMicros);
            if (status == Status.OUTCOME_UNKNOWN) {
                scheduledCounters.countUnknown(measuredOffsetMicros);
            } else if (Statuses.isRefused(status)) {
                scheduledCounters.countRefusal(measuredOffsetMicros);
            }
            for (int windowIndex = 0; windowIndex < windows.length; windowIndex++) {
                if (windows[windowIndex].containsOffset(nowMicros - latencyMicros)) {
                    countResult(windowCounters[windowIndex], status, latencyMicros, attemptCount);
                }
            }
            if ((label & OUTSIDE_HOT_EVENT_LABEL) != 0 && Statuses.isExecuted(status)) {
                getCounters().recordLatency(Subset.OUTSIDE_HOT_EVENT, latencyMicros);
            }
            if (plan.workload instanceof PlatformWorkload platform
                    && platform.hasRetries()
                    && platform.getOriginal(index) == index
                    && Statuses.isExecuted(status)) {
                getCounters().recordLatency(Subset.FIRST_ATTEMPTS, latencyMicros);
            }
            if (status == Status.OK && (label & HOLD_LABEL) != 0) {
                getCounters().incrementCounter(Counter.SUCCESSFUL_HOLDS);
                getCounters().recordLatency(Subset.SUCCESSFUL_HOLDS, latencyMicros);
            } else if (status == Status.OK && (label & PURCHASE_LABEL) != 0) {
                getCounters().incrementCounter(Counter.SUCCESSFUL_PURCHASES);
            }
        }

        private void countResult(RegionCounters counters, Status status, long latencyMicros, int attemptCount) {
            counters.countStatus(status);
            counters.raiseCounter(Counter.SLOWEST_ANSWER_MICROS, latencyMicros);
            counters.addToCounter(Counter.ATTEMPTS, attemptCount);
            if (attemptCount > 1) {
                counters.incrementCounter(Counter.RETRIED);
            }
            if (Statuses.isExecuted(status)) {
                counters.recordLatency(latencyMicros);
                counters.raiseCounter(Counter.LAST_EXECUTION_OFFSET_MICROS, nowMicros);
            } else if (Statuses.isRefused(status)) {
                counters.raiseCounter(Counter.SLOWEST_REFUSAL_MICROS, latencyMicros);
            }
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
