package io.seatlog.cli.imports;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Sets the rate of an import, in carts per second, so that it takes only spare capacity. It slows down once its commands
 * queue or are refused, which is before the cluster refuses sales for long. It has no clock of its own.
 */
final class ImportPacer {
    private static final double INITIAL_RATE = 20_000;
    private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Without sales, only a refusal does harm. Checkpoints and compilation alone cause delays above 20 ms. */
    private static final long MAX_IDLE_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The lowest of this many latencies shows a standing queue, and hardly any jitter. */
    private static final int MIN_SAMPLE_COUNT = 16;

    /** A pause of this process is made up for only this far, since a burst would delay sales. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The latency without a queue is the lowest of this many rounds, since a failover can raise it for good. */
    private static final int BASE_ROUND_COUNT = 120;

    private static final double MAX_GROWTH = 1.25;
    private static final double MIN_GROWTH = 1.03;
    private static final double GROWTH_STEP = 0.015;
    private static final double REDUCTION = 0.8;

    private final RateRange range;
    private final Deque<Long> roundLatencies = new ArrayDeque<>();
    private double rate;
    private double growth = MAX_GROWTH;
    private long maxQueueDelayNanos = MAX_QUEUE_DELAY_NANOS;
    private long baseLatencyNanos = TimeUnit.SECONDS.toNanos(1);
    private long inFlightCartCount;
    private long nextSendNanos;
    private long roundStartNanos;
    private long roundCartCount;
    private long minLatencyNanos = Long.MAX_VALUE;
    private int sampleCount;
    private boolean hasFailure;
    private boolean hadQueue;

    ImportPacer(RateRange range, long nowNanos) {
        this.range = range;
        rate = range.clampRate(INITIAL_RATE);
        nextSendNanos = nowNanos;
        roundStartNanos = nowNanos;
    }

    void setClusterIdle(boolean isIdle) {
        maxQueueDelayNanos = isIdle ? MAX_IDLE_QUEUE_DELAY_NANOS : MAX_QUEUE_DELAY_NANOS;
    }

    double getRate() {
        return rate;
    }

    boolean hasCommandsInFlight() {
        return inFlightCartCount > 0;
    }

    /** A sudden queue stops the import within a round trip, long before the round ends. */
    boolean isWindowFull() {
        return inFlightCartCount
                > rate * (double) (baseLatencyNanos + maxQueueDelayNanos + MAX_QUEUE_DELAY_NANOS) / 1e9;
    }

    /** Returns the time until the next command may be sent, which is not positive if it is due. */
    long getDelayNanos(long nowNanos) {
        return nextSendNanos - nowNanos;
    }

    void recordSend(int cartCount, long nowNanos) {
        roundCartCount += cartCount;
        inFlightCartCount += cartCount;
        nextSendNanos =
                nowNanos + Math.max(getDelayNanos(nowNanos), -MAX_BURST_NANOS) + (long) (1e9 * cartCount / rate);
    }

    /** @param isExecuted false after a refusal or an unknown outcome */
    void recordAnswer(int cartCount, boolean isExecuted, long sentNanos, long nowNanos) {
        inFlightCartCount -= cartCount;
        // An older command says nothing about the current rate.
        if (sentNanos - roundStartNanos < 0) {
            return;
        }
        hasFailure |= !isExecuted;
        // The first commands of a round cannot show a queue that its rate builds.
        if (sentNanos - roundStartNanos >= MIN_ROUND_NANOS / 2 && isExecuted) {
            minLatencyNanos = Math.min(minLatencyNanos, nowNanos - sentNanos);
            sampleCount++;
        }
        if (sentNanos - roundStartNanos >= MIN_ROUND_NANOS && (hasFailure || sampleCount >= MIN_SAMPLE_COUNT)) {
            finishRound(nowNanos);
        }
    }

    private void finishRound(long nowNanos) {
        if (minLatencyNanos != Long.MAX_VALUE) {
            roundLatencies.addLast(minLatencyNanos);
            if (roundLatencies.size() > BASE_ROUND_COUNT) {
                roundLatencies.removeFirst();
            }
            baseLatencyNanos = Collections.min(roundLatencies);
        }
        double sentRate = 1e9 * (double) roundCartCount / (double) (nowNanos - roundStartNanos);
        boolean hasQueue = minLatencyNanos - baseLatencyNanos > maxQueueDelayNanos;
        // One slow round may be a pause of a replica, and the window bounds the queue meanwhile.
        if (hasFailure || (hasQueue && hadQueue)) {
            rate = REDUCTION * Math.min(rate, sentRate);
            growth = MIN_GROWTH;
        } else if (!hasQueue && sentRate > rate / 2) {
            rate *= growth;
            growth = Math.min(growth + GROWTH_STEP, MAX_GROWTH);
        }
        hadQueue = hasQueue;
        rate = range.clampRate(rate);
        roundStartNanos = nowNanos;
        roundCartCount = 0;
        minLatencyNanos = Long.MAX_VALUE;
        sampleCount = 0;
        hasFailure = false;
    }
}
