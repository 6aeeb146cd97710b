package io.seatlog.bench.workload;

import io.seatlog.api.Operation;
import java.util.Arrays;

/** The content of one seat command. Mutable, so that per-command paths allocate nothing. */
public final class SeatRequest {
    public static final int MAX_SEAT_COUNT = 64;

    public Operation operation = Operation.OPERATION_UNSPECIFIED;
    public final int[] seats = new int[MAX_SEAT_COUNT];
    public int seatCount;
    public long owner;
    public long ttlMillis;

    public boolean hasSameContent(SeatRequest other) {
        return operation == other.operation
                && owner == other.owner
                && ttlMillis == other.ttlMillis
                && Arrays.equals(seats, 0, seatCount, other.seats, 0, other.seatCount);
    }

    @Override
    public String toString() {
        return "%s seats=%s owner=%d ttlMs=%d"
                .formatted(operation, Arrays.toString(Arrays.copyOf(seats, seatCount)), owner, ttlMillis);
    }
}
