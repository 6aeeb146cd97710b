package io.seatlog.transport.relay;

/** Durations are counted in ticks, so that a pause of this process counts as one tick and expires nothing. */
final class RelayTimeouts {
    static final long TICK_MICROS = 25_000;

    /** A link without traffic gets a keepalive. This exceeds the heartbeat interval of an idle replica. */
    static final int KEEPALIVE_TICKS = 3;

    /** A link is down after this silence. */
    static final int SILENCE_TICKS = 2 * KEEPALIVE_TICKS;

    /** Within this time, all reports of one event have arrived. It is also the interval of periodic reports. */
    static final int SETTLING_TICKS = 20;

    /** A report expires after this time without a newer one. Forwarding can delay one by an interval. */
    static final int EXPIRY_TICKS = 3 * SETTLING_TICKS;

    private RelayTimeouts() {}
}
