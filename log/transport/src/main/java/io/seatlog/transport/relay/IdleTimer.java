package io.seatlog.transport.relay;

/** Counts the ticks without traffic on one direction of a link. */
final class IdleTimer {
    private volatile boolean hasTraffic;
    private long idleTicks;

    /** Thread-safe. It reads no clock, and writes at most once per tick. */
    void recordTraffic() {
        if (!hasTraffic) {
            hasTraffic = true;
        }
    }

    /** Returns the number of whole ticks since the last traffic. */
    long countTick() {
        if (hasTraffic) {
            hasTraffic = false;
            idleTicks = 0;
        } else {
            idleTicks++;
        }
        return idleTicks;
    }

    /** Records traffic at the time of the last tick. */
    void resetTicks() {
        idleTicks = 0;
    }
}
