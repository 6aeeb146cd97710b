package io.seatlog.seats;

/**
 * The state that each {@link SeatOperation} requires and produces. A table replaces an unpredictable branch.
 *
 * <p>A seat's ownership is {@link #FREE}, the owner of its hold, or its purchaser with {@link #SOLD_FLAG}.
 */
enum Transition {
    HOLD(SeatState.FREE, SeatState.HELD, SeatStatus.SEAT_UNAVAILABLE),
    RELEASE(SeatState.HELD, SeatState.FREE, SeatStatus.NOT_HELD),
    PURCHASE(SeatState.HELD, SeatState.SOLD, SeatStatus.NOT_HELD),
    EXTEND(SeatState.HELD, SeatState.HELD, SeatStatus.NOT_HELD),
    REFUND(SeatState.SOLD, SeatState.FREE, SeatStatus.NOT_PURCHASED),
    /** A read never fails, and writes no ownership. */
    READ(SeatState.FREE, SeatState.FREE, SeatStatus.OK);

    static final long FREE = 0;
    static final long SOLD_FLAG = Long.MIN_VALUE;

    private static final Transition[] BY_OPERATION = values();

    final SeatStatus failureStatus;
    private final long expectedMask;
    private final long newMask;

    Transition(SeatState expectedState, SeatState newState, SeatStatus failureStatus) {
        this.failureStatus = failureStatus;
        expectedMask = getOwnershipMask(expectedState);
        newMask = getOwnershipMask(newState);
    }

    private static long getOwnershipMask(SeatState state) {
        return switch (state) {
            case FREE -> FREE;
            case HELD -> ~SOLD_FLAG;
            case SOLD -> -1L;
        };
    }

    static Transition getTransition(int operationOrdinal) {
        return BY_OPERATION[operationOrdinal];
    }

    static SeatState getState(long ownership) {
        if (ownership == FREE) {
            return SeatState.FREE;
        }
        return (ownership & SOLD_FLAG) == 0 ? SeatState.HELD : SeatState.SOLD;
    }

    long getExpectedOwnership(long owner) {
        return (owner | SOLD_FLAG) & expectedMask;
    }

    long getNewOwnership(long owner) {
        return (owner | SOLD_FLAG) & newMask;
    }
}
