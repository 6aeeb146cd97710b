package io.seatlog.transport.relay;

import io.seatlog.transport.relay.RelayFrame.Probe;

/** Derives the state and cost of one inbound link from its traffic. */
final class LinkMonitor {
    /** A link that has just been down is likely to fail again. Its cost falls by 2 ms per tick for 5 s. */
    private static final long PROBATION_TICKS = 200;

    private static final long PROBATION_MICROS_PER_TICK = 2_000;

    private final IdleTimer idleTimer = new IdleTimer();
    private final LinkCost cost = new LinkCost();
    private long upTicks;

    /** For how long the link has carried traffic without a current report, as behind a long queue. */
    private long staleTicks;

    private long lastSequence = -1;
    private long lastSentMicros;

    /** Thread-safe, unlike the other methods. */
    void recordTraffic() {
        idleTimer.recordTraffic();
    }

    /**
     * Takes a report that no later one has overtaken on any route, and returns whether it is current. Late copies of a dead
     * sender's last report are not.
     */
    boolean recordReport(long sequence, long sentMicros) {
        if (sequence <= lastSequence && sentMicros <= lastSentMicros) {
            return false;
        }
        lastSequence = sequence;
        lastSentMicros = sentMicros;
        staleTicks = 0;
        return true;
    }

    /** @param hasJustResumed whether {@code probe} may have waited for this replica, and not for the link */
    void recordProbe(Probe probe, long receivedMicros, boolean isCurrent, boolean hasJustResumed) {
        if (hasJustResumed) {
            cost.resetBaseline();
        }
        cost.recordProbe(probe, receivedMicros, isCurrent);
    }

    /** Returns the link's entry for this replica's report. */
    LinkReport.Link countTick() {
        boolean hasTraffic = idleTimer.countTick() < RelayTimeouts.SILENCE_TICKS;
        // After a silence only a current report counts, since late packets can trickle out of a link that is cut.
        staleTicks = hasTraffic ? staleTicks + 1 : RelayTimeouts.EXPIRY_TICKS;
        upTicks = hasTraffic && staleTicks < RelayTimeouts.EXPIRY_TICKS ? upTicks + 1 : 0;
        if (!hasTraffic) {
            cost.resetBaseline();
        }
        cost.countTick();
        long probationMicros = Math.max(0, PROBATION_TICKS - upTicks) * PROBATION_MICROS_PER_TICK;
        return new LinkReport.Link(getState(), cost.getSkewedCostMicros() + probationMicros);
    }

    private LinkState getState() {
        if (upTicks < RelayTimeouts.SETTLING_TICKS) {
            return upTicks == 0 ? LinkState.DOWN : LinkState.RECOVERING;
        }
        return cost.isDegraded() ? LinkState.DEGRADED : LinkState.STABLE;
    }
}
