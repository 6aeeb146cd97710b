package io.seatlog.transport.datagram;

import org.jspecify.annotations.Nullable;

/**
 * Congestion control. Moderate loss is no sign of congestion on these paths, so the controller reacts to a growing
 * queue and to heavy loss, by sending less than the path delivered. Otherwise it raises the limit in growing steps.
 */
final class RateController {
    private static final double MIN_BYTES_PER_SECOND = 100e3;
    private static final long SAMPLE_NANOS = 100_000_000;
    private static final long MIN_DELAY_CHANGE_NANOS = 3_000_000;
    private static final long BASE_DELAY_PERIOD_NANOS = 30_000_000_000L;

    /** A queue that outlasts this much backing off is other traffic's, and yielding to it would starve the stream. */
    private static final long FOREIGN_QUEUE_NANOS = 1_500_000_000;

    /** Keeps a few random losses in a small sample from counting as heavy loss. */
    private static final int TOLERATED_LOST_BYTES = 8 * Datagram.MAX_BYTES;

    private static final double MIN_INCREASE = 0.02;

    private final RatePolicy policy;
    private double bytesPerSecond;
    private double increase;
    private boolean isBackingOff;
    private long queuedNanos;
    private long congestedNanos;
    private double lossRatio;
    private long changeNanos;
    private @Nullable Acknowledgment sampleStart;

    // One-way delays include the offset between the two clocks, so only their differences have a meaning.
    private long firstHalfDelayNanos = Long.MAX_VALUE;
    private long secondHalfDelayNanos = Long.MAX_VALUE;
    private long baseDelayNanos = Long.MAX_VALUE;
    private long nextBaseDelayNanos = Long.MAX_VALUE;
    private long basePeriodStartNanos;

    RateController(RatePolicy policy, long nowNanos) {
        this.policy = policy;
        bytesPerSecond = policy.initialBytesPerSecond();
        increase = policy.maxIncrease();
        changeNanos = nowNanos;
        basePeriodStartNanos = nowNanos;
    }

    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    double getLossRatio() {
        return lossRatio;
    }

    /** Takes acknowledgments in the order of their {@code sentBytes}. */
    void addAcknowledgment(Acknowledgment latest, long nowNanos) {
        long delayNanos = latest.leastDelayNanos();
        updateBaseDelay(delayNanos, nowNanos);
        if (latest.sendNanos() - changeNanos < 0) {
            return;
        }
        if (sampleStart == null) {
            sampleStart = latest;
        }
        // The minimum of each half ignores jitter and short pauses of the receiver.
        long elapsedNanos = latest.sendNanos() - sampleStart.sendNanos();
        if (elapsedNanos < SAMPLE_NANOS / 2) {
            firstHalfDelayNanos = Math.min(firstHalfDelayNanos, delayNanos);
        } else {
            secondHalfDelayNanos = Math.min(secondHalfDelayNanos, delayNanos);
        }
        if (elapsedNanos >= SAMPLE_NANOS) {
            boolean isChanged = adjustRate(sampleStart, latest);
            changeNanos = isChanged ? nowNanos : changeNanos;
            sampleStart = isChanged ? null : latest;
            firstHalfDelayNanos = isChanged ? Long.MAX_VALUE : secondHalfDelayNanos;
            secondHalfDelayNanos = Long.MAX_VALUE;
        }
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
        if (hasHeavyLoss || isGrowing || (isOwnQueue && !isDraining)) {
            congestedNanos = Math.min(congestedNanos + sampleNanos, 2 * policy.graceNanos());
            return congestedNanos >= policy.graceNanos() && decreaseRate(deliveryRate);
        }
        congestedNanos = Math.max(0, congestedNanos - sampleNanos / 8);
        return !isDraining && increaseRate(sendRate);
    }

    /** At most to a third, so that one outage or a paused receiver does not reset the limit. */
    private boolean decreaseRate(double deliveryRate) {
        double target = policy.decreaseFactor() * Math.min(deliveryRate, bytesPerSecond);
        bytesPerSecond = Math.max(target, Math.max(bytesPerSecond / 3, MIN_BYTES_PER_SECOND));
        // Only congestion that recurs makes the steps small. One episode is often just a busy receiver.
        increase = isBackingOff ? increase : Math.max(MIN_INCREASE, increase * policy.increaseRetention());
        isBackingOff = true;
        return true;
    }

    private boolean increaseRate(double sendRate) {
        isBackingOff = false;
        double ceiling = Math.max(policy.initialBytesPerSecond(), 3 * sendRate);
        if (bytesPerSecond >= ceiling) {
            return false;
        }
        bytesPerSecond = Math.min(bytesPerSecond * (1 + increase), ceiling);
        increase = Math.min(policy.increaseGrowth() * increase, policy.maxIncrease());
        return true;
    }
}
