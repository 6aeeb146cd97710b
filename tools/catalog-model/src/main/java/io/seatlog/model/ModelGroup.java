package io.seatlog.model;

import org.agrona.collections.Long2LongCounterMap;

/** The events that share a ticket limit, or one event with a limit of its own. */
final class ModelGroup {
    final int ticketLimit;

    /** By owner. */
    final Long2LongCounterMap boughtCounts = new Long2LongCounterMap(0);

    boolean isRetired;

    // Of the current allocation; see ModelAllocator.
    long allocationNumber;
    int demand;
    int firstItemIndex;

    ModelGroup(int ticketLimit) {
        this.ticketLimit = ticketLimit;
    }
}
