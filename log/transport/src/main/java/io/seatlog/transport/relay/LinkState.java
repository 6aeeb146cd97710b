package io.seatlog.transport.relay;

/** The state of one direction of a link, as its receiver sees it. The order, from worst to best, is part of the format. */
enum LinkState {
    DOWN,
    /** It delivers, but has done so for less than {@link RelayTimeouts#SETTLING_TICKS}. */
    RECOVERING,
    /** It has delivered for longer, but recently lost or delayed probes. See {@link LinkCost}. */
    DEGRADED,
    STABLE;

    /** Whether a new route may use the link. */
    boolean isSettled() {
        return compareTo(DEGRADED) >= 0;
    }
}
