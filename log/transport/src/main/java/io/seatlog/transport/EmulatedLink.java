package io.seatlog.transport;

import java.util.random.RandomGenerator;

/** Decides whether and when each packet from one replica arrives at another. It has no clock. Thread-safe. */
final class EmulatedLink {
    /** Returned instead of an arrival time. */
    static final long DROPPED = Bottleneck.DROPPED;

    private final NetworkEmulation emulation;
    private final int sender;
    private final long delayNanos;
    private final Bottleneck bottleneck;
    private final RandomGenerator random;
    private boolean isInLossBurst;
    private long lastArrivalNanos = Long.MIN_VALUE;

    EmulatedLink(NetworkEmulation emulation, int sender, int receiver, Bottleneck bottleneck, RandomGenerator random) {
        this.emulation = emulation;
        this.sender = sender;
        this.bottleneck = bottleneck;
        this.random = random;
        delayNanos = emulation.getDelayNanos(sender, receiver);
    }

    long getDelayNanos() {
        return delayNanos;
    }

    boolean isCut() {
        return emulation.isBlocked(sender) || emulation.getLossRatio() == 1;
    }

    /** Returns the time by which every packet so far has arrived. */
    synchronized long getLastArrivalNanos() {
        return lastArrivalNanos;
    }

    /** Returns the arrival time, or {@link #DROPPED}. */
    synchronized long transmitDatagram(long sendNanos, int byteCount) {
        return isCut() || drawLoss() ? DROPPED : transmitPacket(sendNanos, byteCount, delayNanos);
    }

    /**
     * Returns the arrival time of a TCP segment, for which a loss costs a round trip. After {@link #DROPPED} the link is
     * cut or full, and the caller must try again.
     */
    synchronized long transmitSegment(long sendNanos, int byteCount) {
        return isCut() ? DROPPED : transmitPacket(sendNanos, byteCount, drawLoss() ? 3 * delayNanos : delayNanos);
    }

    /** The bottleneck precedes the delay, because only there do the packets of all senders pass in the order of reading. */
    private long transmitPacket(long sendNanos, int byteCount, long transitNanos) {
        long bytesPerSecond = emulation.getBytesPerSecond();
        long departureNanos =
                bytesPerSecond == 0 ? sendNanos : bottleneck.enqueuePacket(sendNanos, byteCount, bytesPerSecond);
        if (departureNanos == DROPPED) {
            return DROPPED;
        }
        long arrivalNanos = departureNanos + transitNanos + random.nextLong(emulation.getJitterNanos() + 1);
        lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos);
        return arrivalNanos;
    }

    /** Gilbert's two-state model. Bursts are never shorter on average than those of independent losses. */
    private boolean drawLoss() {
        double lossRatio = emulation.getLossRatio();
        double endProbability = Math.min(1 / emulation.getLossBurstLength(), 1 - lossRatio);
        double startProbability = endProbability * lossRatio / (1 - lossRatio);
        isInLossBurst = lossRatio > 0 && random.nextDouble() < (isInLossBurst ? 1 - endProbability : startProbability);
        return isInLossBurst;
    }
}
