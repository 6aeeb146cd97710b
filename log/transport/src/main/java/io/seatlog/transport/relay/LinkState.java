package io.seatlog.transport.relay;

/** The state of one direction of a link, as its receiver sees it. The order, from worst to best, is part of the format. */
enum LinkState {
    DOWN,
    /** It delivers, but has done so for less than {@link RelayTimeouts#SETTLING_TICKS}. */
    RECOVERING,
    STABLE
}
