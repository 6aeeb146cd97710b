package io.seatlog.bench.load;

import io.seatlog.api.Status;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** What one region measured after the warm-up. One thread at a time records results; any thread reads. */
public final class RegionCounters {
    /** Longer latencies are recorded as this value. */
    static final long MAX_LATENCY_MICROS = 1L << 30;

    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int STATUS_NUMBER_LIMIT = 128;

    public enum Counter {
        /** Commands that were sent more than once. */
        RETRIED,
        ATTEMPTS,
        SUCCESSFUL_HOLDS,
        SUCCESSFUL_PURCHASES,
        /** The largest latency of any final status, executed or not. */
        SLOWEST_ANSWER_MICROS,
        SLOWEST_REFUSAL_MICROS,
        LAST_EXECUTION_OFFSET_MICROS
    }

    /** Executed commands whose latencies are also summarized separately. */
    public enum Subset {
        SUCCESSFUL_HOLDS,
        OUTSIDE_HOT_EVENT,
        /** Recorded only in a run with {@link io.seatlog.bench.workload.PlatformWorkload#hasRetries retries}. */
        FIRST_ATTEMPTS
    }

    private final List<Histogram> subsetLatencies =
            Stream.of(Subset.values()).map(_ -> createHistogram()).toList();
    private final AtomicLongArray values = new AtomicLongArray(STATUS_NUMBER_LIMIT + Counter.values().length);
    private final AtomicLong offeredCount = new AtomicLong();
    private final AtomicLong unsentCount = new AtomicLong();
    private final AtomicLong slowestUnsentMicros = new AtomicLong();
    private final SingleWriterRecorder latencies = new SingleWriterRecorder(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);

    public static Histogram createHistogram() {
        return new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
    }

    void countStatus(Status status) {
        values.setOpaque(status.getNumber(), values.getPlain(status.getNumber()) + 1);
    }

    /** Any thread may call this. */
    void countOfferedRequests(int requestCount) {
        offeredCount.addAndGet(requestCount);
    }

    public long getOfferedCount() {
        return offeredCount.get();
    }

    /** Counts requests for which the client had no capacity as OVERLOADED. Any thread may call this. */
    void countUnsentRequests(int requestCount, long slowestMicros) {
        unsentCount.addAndGet(requestCount);
        slowestUnsentMicros.accumulateAndGet(slowestMicros, Math::max);
    }

    void incrementCounter(Counter counter) {
        addToCounter(counter, 1);
    }

    void addToCounter(Counter counter, long amount) {
        raiseCounter(counter, values.getPlain(STATUS_NUMBER_LIMIT + counter.ordinal()) + amount);
    }

    void raiseCounter(Counter counter, long value) {
        if (value > values.getPlain(STATUS_NUMBER_LIMIT + counter.ordinal())) {
            values.setOpaque(STATUS_NUMBER_LIMIT + counter.ordinal(), value);
        }
    }

    void recordLatency(long latencyMicros) {
        latencies.recordValue(latencyMicros);
    }

    void recordLatency(Subset subset, long latencyMicros) {
        subsetLatencies.get(subset.ordinal()).recordValue(latencyMicros);
    }

    /** Valid after the last result. */
    public Histogram getLatencies(Subset subset) {
        return subsetLatencies.get(subset.ordinal());
    }

    public long countResults(Predicate<Status> filter) {
        return Arrays.stream(Status.values())
                .filter(filter)
                .mapToLong(this::getCount)
                .sum();
    }

    private long getCount(Status status) {
        long count = status == Status.UNRECOGNIZED ? 0 : values.getOpaque(status.getNumber());
        return status == Status.OVERLOADED ? count + unsentCount.get() : count;
    }

    public long getValue(Counter counter) {
        long value = values.getOpaque(STATUS_NUMBER_LIMIT + counter.ordinal());
        boolean includesRefusals =
                counter == Counter.SLOWEST_ANSWER_MICROS || counter == Counter.SLOWEST_REFUSAL_MICROS;
        return includesRefusals ? Math.max(value, slowestUnsentMicros.get()) : value;
    }

    /** Returns the latencies of the commands that executed since the previous call, in microseconds. */
    public Histogram takeLatencies() {
        return latencies.getIntervalHistogram();
    }
}
