package io.seatlog.transport.datagram;

import org.jspecify.annotations.Nullable;

/**
 * Congestion control. Moderate loss is no sign of congestion on these paths, so the controller reacts to a growing
 * queue and to heavy loss, by sending less than the path delivered. Otherwise it raises the limit in growing steps.
 */
final class RateController {
    private static final double MIN_BYTES_PER_SECOND = 100e3;

    /** Replaces that minimum while the queue of a slow path overflows, since the streams of all peers can share it. */
    private static final double MIN_OVERFLOW_BYTES_PER_SECOND = 15e3;

    /** Below this, a sample has too few datagrams for the usual rules. See journal/slow-links-stay-congested.md. */
    private static final double MAX_SLOW_BYTES_PER_SECOND = 400e3;

    private static final long SAMPLE_NANOS = 100_000_000;
    private static final long MIN_DELAY_CHANGE_NANOS = 3_000_000;
    private static final long BASE_DELAY_PERIOD_NANOS = 30_000_000_000L;

    /**
     * A congested path delivers without interruption. A longer interval between acknowledgments than this shows a cut or
     * a pause, whose loss and delay say nothing about the capacity.
     */
    private static final long INTERRUPTION_NANOS = 45_000_000;

    /** Replaces that interval between two acknowledgments that both show a queue, which can drop most of a slow stream. */
    private static final long QUEUED_INTERRUPTION_NANOS = 500_000_000;

    /** A queue that outlasts this much backing off is other traffic's, and yielding to it would starve the stream. */
    private static final long FOREIGN_QUEUE_NANOS = 1_500_000_000;

    /** Backing off has worked once the delay has fallen by this much. */
    private static final long MIN_DRAINED_NANOS = 40_000_000;

    /** For this long afterwards, a queue that stays is taken for that of the other peers' streams, which back off too. */
    private static final long OWN_QUEUE_NANOS = 8_000_000_000L;

    private static final long NO_OVERFLOW = Long.MAX_VALUE;

    /** Keeps a few random losses in a small sample from counting as heavy loss. */
    private static final int TOLERATED_LOST_BYTES = 8 * Datagram.MAX_BYTES;

    private static final double MIN_INCREASE = 0.02;

    /** After congestion the limit doubles per step, or grows fourfold after an overflow, up to this fraction of the proven rate, before small steps follow. */
    private static final double REGAINED_FRACTION = 0.8;

    private static final double PROVEN_RATE_RETENTION = 0.9;

    /** A background stream that does not use its limit keeps at most this multiple of the proven rate. */
    private static final double MAX_UNUSED_FACTOR = 1.25;

    /** The capacity has changed if the path delivers this multiple of the limit that last congested it. */
    private static final double REPROBING_FACTOR = 1.2;

    private final RatePolicy policy;
    private double bytesPerSecond;
    private double increase;

    /** The limit during the last sample. */
    private double sampledBytesPerSecond;

    /** The highest rate that the path has delivered without congestion. Each episode of congestion reduces it. */
    private double provenBytesPerSecond;

    /** The limit at the start of the last episode of congestion. */
    private double congestedBytesPerSecond;

    private boolean isBackingOff;

    /** The capacity of the path is unknown, so each step doubles the limit. */
    private boolean isProbing;

    private long queuedNanos;
    private long congestedNanos;
    private double lossRatio;
    private long changeNanos;
    private long lastReceiveNanos;
    private long lastReceivedBytes;
    private boolean isQueued;
    private boolean wasSlowAndQueued;
    private boolean hasYieldedToQueue;
    private boolean hasOverflowed;
    private @Nullable Acknowledgment sampleStart;

    // One-way delays include the offset between the two clocks, so only their differences have a meaning.
    private long firstHalfDelayNanos = Long.MAX_VALUE;
    private long secondHalfDelayNanos = Long.MAX_VALUE;
    private long baseDelayNanos = Long.MAX_VALUE;
    private long nextBaseDelayNanos = Long.MAX_VALUE;
    private long basePeriodStartNanos;

    /** The delay at which the stream backed off for an overflow, until it has fallen. */
    private long overflowDelayNanos = NO_OVERFLOW;

    private long overflowSendNanos;
    private long ownQueueEndNanos;

    RateController(RatePolicy policy, long nowNanos) {
        this.policy = policy;
        basePeriodStartNanos = nowNanos;
        ownQueueEndNanos = nowNanos;
        restartProbing(nowNanos);
    }

    /** Returns to the initial limit, for a stream that has been idle. It keeps the base delay and the loss ratio. */
    void restartProbing(long nowNanos) {
        bytesPerSecond = policy.initialBytesPerSecond();
        sampledBytesPerSecond = bytesPerSecond;
        increase = policy.maxIncrease();
        provenBytesPerSecond = 0;
        isProbing = true;
        isBackingOff = false;
        queuedNanos = 0;
        congestedNanos = 0;
        overflowDelayNanos = NO_OVERFLOW;
        startSample(null, Long.MAX_VALUE);
        changeNanos = nowNanos;
    }

    /**
     * A background stream uses a raised limit only for as long as one sample takes, and then waits for the result at its
     * previous limit. An excessive step would otherwise fill the path's queue for a round trip more.
     */
    double getBytesPerSecond(long nowNanos) {
        boolean isWaiting =
                policy.isBackground() && nowNanos - changeNanos > getSampleNanos() + 2 * Acknowledgment.INTERVAL_NANOS;
        return isWaiting ? Math.min(bytesPerSecond, sampledBytesPerSecond) : bytesPerSecond;
    }

    double getLossRatio() {
        return lossRatio;
    }

    /** Whether the path is too slow for repair symbols, which would then cause more loss and delay than they repair. */
    boolean isSaturated() {
        return hasYieldedToQueue && bytesPerSecond < MAX_SLOW_BYTES_PER_SECOND;
    }

    /** Takes acknowledgments in the order of their {@code sentBytes}. */
    void addAcknowledgment(Acknowledgment latest, long nowNanos) {
        long delayNanos = latest.leastDelayNanos();
        updateBaseDelay(delayNanos, nowNanos);
        isQueued = delayNanos - baseDelayNanos > RatePolicy.URGENT.maxQueueNanos();
        boolean isInterrupted = detectInterruption(latest);
        if (isInterrupted || latest.sendNanos() - changeNanos < 0) {
            startSample(null, Long.MAX_VALUE);
            return;
        }
        if (sampleStart == null) {
            sampleStart = latest;
        }
        // The minimum of each half ignores jitter and short pauses of the receiver.
        long elapsedNanos = latest.sendNanos() - sampleStart.sendNanos();
        long sampleNanos = getSampleNanos();
        if (elapsedNanos < sampleNanos / 2) {
            firstHalfDelayNanos = Math.min(firstHalfDelayNanos, delayNanos);
        } else {
            secondHalfDelayNanos = Math.min(secondHalfDelayNanos, delayNanos);
        }
        if (elapsedNanos >= sampleNanos) {
            sampledBytesPerSecond = bytesPerSecond;
            boolean isChanged = adjustRate(sampleStart, latest);
            changeNanos = isChanged ? nowNanos : changeNanos;
            startSample(isChanged ? null : latest, isChanged ? Long.MAX_VALUE : secondHalfDelayNanos);
        }
    }

    private boolean detectInterruption(Acknowledgment latest) {
        long intervalNanos = latest.receiveNanos() - lastReceiveNanos;
        long pacingNanos = (long) (Datagram.MAX_BYTES * 1e9 / Math.min(bytesPerSecond, sampledBytesPerSecond));
        long maxNanos = isQueued && wasSlowAndQueued ? QUEUED_INTERRUPTION_NANOS : INTERRUPTION_NANOS;
        wasSlowAndQueued = isQueued
                && latest.receivedBytes() - lastReceivedBytes
                        < MAX_SLOW_BYTES_PER_SECOND * Acknowledgment.INTERVAL_NANOS / 1e9;
        lastReceiveNanos = latest.receiveNanos();
        lastReceivedBytes = latest.receivedBytes();
        return intervalNanos > pacingNanos + maxNanos;
    }

    private long getSampleNanos() {
        return isProbing ? policy.probingSampleNanos() : SAMPLE_NANOS;
    }

    private void startSample(@Nullable Acknowledgment start, long delayNanos) {
        sampleStart = start;
        firstHalfDelayNanos = delayNanos;
        secondHalfDelayNanos = Long.MAX_VALUE;
    }

    private void updateBaseDelay(long delayNanos, long nowNanos) {
        if (nowNanos - basePeriodStartNanos > BASE_DELAY_PERIOD_NANOS) {
            basePeriodStartNanos = nowNanos;
            baseDelayNanos = nextBaseDelayNanos;
            nextBaseDelayNanos = Long.MAX_VALUE;
        }
        baseDelayNanos = Math.min(baseDelayNanos, delayNanos);
        nextBaseDelayNanos = Math.min(nextBaseDelayNanos, delayNanos);
    }

    /** Returns whether the limit changed. The next sample then waits for datagrams sent under the new limit. */
    private boolean adjustRate(Acknowledgment first, Acknowledgment last) {
        long sentBytes = last.sentBytes() - first.sentBytes();
        long receivedBytes = last.receivedBytes() - first.receivedBytes();
        long lostBytes = sentBytes - receivedBytes;
        double sendRate = sentBytes * 1e9 / (last.sendNanos() - first.sendNanos());
        double deliveryRate = receivedBytes * 1e9 / Math.max(1, last.receiveNanos() - first.receiveNanos());
        lossRatio += (Math.clamp((double) lostBytes / sentBytes, 0, 1) - lossRatio) / 8;

        boolean hasQueue = secondHalfDelayNanos - baseDelayNanos > policy.maxQueueNanos();
        long delayChangeNanos = secondHalfDelayNanos - firstHalfDelayNanos;
        boolean hasHeavyLoss = lostBytes > policy.maxLossRatio() * sentBytes + TOLERATED_LOST_BYTES;
        boolean isGrowing = hasQueue && delayChangeNanos > MIN_DELAY_CHANGE_NANOS;
        boolean isDraining = hasQueue && delayChangeNanos < -MIN_DELAY_CHANGE_NANOS;
        long sampleNanos = Math.min(last.sendNanos() - first.sendNanos(), 2 * SAMPLE_NANOS);
        queuedNanos = hasQueue ? queuedNanos + sampleNanos : 0;
        boolean isOwnQueue = hasQueue && queuedNanos < policy.graceNanos() + FOREIGN_QUEUE_NANOS;
        boolean isOverflowing = secondHalfDelayNanos - baseDelayNanos > RatePolicy.URGENT.maxQueueNanos()
                && deliveryRate < MAX_SLOW_BYTES_PER_SECOND
                && lostBytes > policy.maxLossRatio() * sentBytes
                && lossRatio > policy.maxLossRatio();
        if (detectForeignDelay(last.sendNanos())) {
            acceptForeignDelay();
            return true;
        }
        if (hasHeavyLoss || isOverflowing || isGrowing || (isOwnQueue && !isDraining)) {
            congestedNanos = Math.min(congestedNanos + sampleNanos, 2 * policy.graceNanos());
            if (congestedNanos < policy.graceNanos()) {
                return false;
            }
            if (isOverflowing && overflowDelayNanos == NO_OVERFLOW) {
                overflowDelayNanos = secondHalfDelayNanos;
                overflowSendNanos = last.sendNanos();
            }
            return decreaseRate(deliveryRate, isOverflowing);
        }
        congestedNanos = Math.max(0, congestedNanos - sampleNanos / 8);
        if (!hasQueue) {
            provenBytesPerSecond = Math.max(provenBytesPerSecond, Math.min(sendRate, deliveryRate));
        }
        return !isDraining && increaseRate(sendRate, deliveryRate);
    }

    /** A longer route with loss looks like an overflow, except that backing off does not shorten its delay. */
    private boolean detectForeignDelay(long sendNanos) {
        if (overflowDelayNanos != NO_OVERFLOW && overflowDelayNanos - secondHalfDelayNanos > MIN_DRAINED_NANOS) {
            overflowDelayNanos = NO_OVERFLOW;
            ownQueueEndNanos = sendNanos + OWN_QUEUE_NANOS;
        }
        return overflowDelayNanos != NO_OVERFLOW
                && sendNanos - overflowSendNanos > FOREIGN_QUEUE_NANOS
                && sendNanos - ownQueueEndNanos > 0;
    }

    /** Any lower delay corrects the base again. */
    private void acceptForeignDelay() {
        baseDelayNanos = secondHalfDelayNanos;
        nextBaseDelayNanos = secondHalfDelayNanos;
        overflowDelayNanos = NO_OVERFLOW;
        bytesPerSecond = Math.max(bytesPerSecond, MAX_SLOW_BYTES_PER_SECOND);
        congestedNanos = 0;
        isProbing = true;
    }

    /** Without an overflow at most to a third, so that one outage or a paused receiver does not reset the limit. */
    private boolean decreaseRate(double deliveryRate, boolean isOverflowing) {
        congestedBytesPerSecond = isBackingOff ? congestedBytesPerSecond : bytesPerSecond;
        double target = policy.decreaseFactor() * Math.min(deliveryRate, bytesPerSecond);
        double minimum = isOverflowing
                ? MIN_OVERFLOW_BYTES_PER_SECOND
                : Math.max(bytesPerSecond / 3, Math.min(bytesPerSecond, MIN_BYTES_PER_SECOND));
        bytesPerSecond = Math.max(target, minimum);
        hasYieldedToQueue = isQueued;
        hasOverflowed = isOverflowing;
        isProbing = false;
        // Only congestion that recurs makes the steps small. One episode is often just a busy receiver.
        increase = isBackingOff ? increase : Math.max(MIN_INCREASE, increase * policy.increaseRetention());
        provenBytesPerSecond *= isBackingOff ? 1 : PROVEN_RATE_RETENTION;
        isBackingOff = true;
        return true;
    }

    private boolean increaseRate(double sendRate, double deliveryRate) {
        isBackingOff = false;
        // A transfer that its window or its host limits would otherwise send bursts that overflow a queue on the path.
        double burstLimit = Math.max(policy.initialBytesPerSecond(), MAX_UNUSED_FACTOR * provenBytesPerSecond);
        if (policy.isBackground()
                && MAX_UNUSED_FACTOR * deliveryRate < bytesPerSecond
                && bytesPerSecond >= burstLimit) {
            bytesPerSecond = burstLimit;
            return false;
        }
        isProbing |= policy.isBackground() && deliveryRate > REPROBING_FACTOR * congestedBytesPerSecond;
        double ceiling = Math.clamp(3 * sendRate, policy.initialBytesPerSecond(), policy.maxBytesPerSecond());
        if (bytesPerSecond >= ceiling) {
            return false;
        }
        double regained = Math.min((hasOverflowed ? 4 : 2) * bytesPerSecond, REGAINED_FRACTION * provenBytesPerSecond);
        bytesPerSecond = Math.min(Math.max(regained, bytesPerSecond * (isProbing ? 2 : 1 + increase)), ceiling);
        increase = Math.min(policy.increaseGrowth() * increase, policy.maxIncrease());
        return true;
    }
}
