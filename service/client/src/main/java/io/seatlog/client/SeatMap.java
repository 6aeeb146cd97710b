package io.seatlog.client;

import io.seatlog.api.PackedSeatMap;
import io.seatlog.api.SeatState;
import java.time.Duration;
import java.time.Instant;

/** The states of a range of seats, as one replica saw them. Immutable. It is for display: only a hold claims a seat. */
public final class SeatMap {
    private static final SeatState[] STATES_BY_CODE = {
        SeatState.FREE, SeatState.HELD, SeatState.SOLD, SeatState.UNRECOGNIZED
    };

    private final PackedSeatMap packed;

    SeatMap(PackedSeatMap packed) {
        this.packed = packed;
    }

    public int getFirstSeat() {
        return packed.getFirstSeat();
    }

    public int getSeatCount() {
        return packed.getSeatCount();
    }

    /** @throws IndexOutOfBoundsException if {@code seat} is outside the range */
    public SeatState getState(int seat) {
        int index = seat - getFirstSeat();
        if (index < 0 || index >= getSeatCount()) {
            throw new IndexOutOfBoundsException("seat must be from " + getFirstSeat() + " to "
                    + (getFirstSeat() + getSeatCount() - 1) + ", got " + seat);
        }
        return STATES_BY_CODE[(packed.getStates().byteAt(index / 4) >> (2 * (index % 4))) & 3];
    }

    public int countSeats(SeatState state) {
        int count = 0;
        for (int index = 0; index < getSeatCount(); index++) {
            count += getState(getFirstSeat() + index) == state ? 1 : 0;
        }
        return count;
    }

    /** Returns the time through which the map reflects every command. Holds that had expired by then are free. */
    public Instant getAsOf() {
        return Instant.ofEpochMilli(packed.getAsOfMs());
    }

    /** Returns the age of {@link #getAsOf} when the replica answered. It grows while a replica is cut off. */
    public Duration getStaleness() {
        return Duration.ofMillis(packed.getStalenessMs());
    }

    /** Returns a cursor for {@link FeedSubscription}, after which follows every command that the map lacks. */
    public String getCursor() {
        return packed.getCursor();
    }

    /** Returns the message, whose 2 bits per seat can be passed on as they are. */
    public PackedSeatMap getPacked() {
        return packed;
    }
}
