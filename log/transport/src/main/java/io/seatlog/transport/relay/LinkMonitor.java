package io.seatlog.transport.relay;

/** Derives the state of one inbound link from its traffic. */
final class LinkMonitor {
    private final IdleTimer idleTimer = new IdleTimer();
    private long upTicks;

    /** For how long the link has carried traffic without a current report, as behind a long queue. */
    private long staleTicks;

    private long skewedDelayMicros;
    private long lastSequence = -1;
    private long lastSentMicros;

    /** Thread-safe, unlike the other methods. */
    void recordTraffic() {
        idleTimer.recordTraffic();
    }

    /** Takes a report that no later one has overtaken on any route. Late copies of a dead sender's last report do not count. */
    void recordReport(long sequence, long sentMicros, long receivedMicros) {
        if (sequence > lastSequence || sentMicros > lastSentMicros) {
            lastSequence = sequence;
            lastSentMicros = sentMicros;
            skewedDelayMicros = receivedMicros - sentMicros;
            staleTicks = 0;
        }
    }

    /** Returns the link's entry for this replica's report. */
    LinkReport.Link countTick() {
        boolean hasTraffic = idleTimer.countTick() < RelayTimeouts.SILENCE_TICKS;
        // After a silence only a current report counts, since late packets can trickle out of a link that is cut.
        staleTicks = hasTraffic ? staleTicks + 1 : RelayTimeouts.EXPIRY_TICKS;
        upTicks = hasTraffic && staleTicks < RelayTimeouts.EXPIRY_TICKS ? upTicks + 1 : 0;
        LinkState upState = upTicks < RelayTimeouts.SETTLING_TICKS ? LinkState.RECOVERING : LinkState.STABLE;
        return new LinkReport.Link(upTicks == 0 ? LinkState.DOWN : upState, skewedDelayMicros);
    }
}
