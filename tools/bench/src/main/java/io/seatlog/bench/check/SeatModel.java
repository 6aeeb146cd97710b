package io.seatlog.bench.check;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.bench.workload.SeatRequest;
import java.lang.foreign.MemorySegment;

/** The sequential specification of the seats. It shares no logic with the inventory. Not thread-safe. */
final class SeatModel {
    /** Stands for a read, which the API's Operation lacks. */
    static final Operation READ = Operation.OPERATION_UNSPECIFIED;

    // The fields of a seat share a cache line, so a command costs about one cache miss.
    private static final int OWNER = 0;
    private static final int EXPIRY_MILLIS = 1;
    private static final int LATEST_SUBMISSION_MILLIS = 2;
    private static final int LATEST_TIMESTAMP_MICROS = 3;
    private static final int FIELD_COUNT = 4;

    private final MemorySegment fields;
    private final int seatCount;
    private long detail;

    SeatModel(int seatCount) {
        this.seatCount = seatCount;
        fields = SeatTables.allocateTable((long) Long.BYTES * FIELD_COUNT * seatCount);
    }

    private long getField(int seat, int field) {
        return fields.getAtIndex(JAVA_LONG, (long) FIELD_COUNT * seat + field);
    }

    private void setField(int seat, int field, long value) {
        fields.setAtIndex(JAVA_LONG, (long) FIELD_COUNT * seat + field, value);
    }

    /** Returns the previous value. */
    private long raiseField(int seat, int field, long value) {
        long previousValue = getField(seat, field);
        setField(seat, field, Math.max(previousValue, value));
        return previousValue;
    }

    /** Returns 0 for a free seat. */
    long getOwner(int seat) {
        return getField(seat, OWNER);
    }

    /** Returns 0 for a free or sold seat. */
    long getExpiryMillis(int seat) {
        return getField(seat, EXPIRY_MILLIS);
    }

    long getLatestTimestampMicros(int seat) {
        return getField(seat, LATEST_TIMESTAMP_MICROS);
    }

    void setSeat(int seat, long owner, long expiryMillis) {
        setField(seat, OWNER, owner);
        setField(seat, EXPIRY_MILLIS, expiryMillis);
    }

    /** Overlaps the cache misses of many commands. Thread-safe. The caller stores the result, to keep the loads alive. */
    long prefetchSeats(long[] seats, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getOwner(Math.clamp(seats[index], 0, seatCount - 1));
        }
        return sum;
    }

    /** Records the submission time of {@code request}, and returns the latest of the earlier commands on its seats. */
    long recordSubmission(SeatRequest request, long submissionMillis) {
        long latestMillis = 0;
        for (int index = 0; index < request.seatCount; index++) {
            latestMillis = Math.max(
                    latestMillis, raiseField(request.seats[index], LATEST_SUBMISSION_MILLIS, submissionMillis));
        }
        return latestMillis;
    }

    /** Returns the detail of the last command: an expiry, a failed seat, or 0. */
    long getDetail() {
        return detail;
    }

    Status executeCommand(SeatRequest request, long timestampMicros, long startMillis) {
        long nowMillis = timestampMicros / 1000;
        for (int index = 0; index < request.seatCount; index++) {
            int seat = request.seats[index];
            raiseField(seat, LATEST_TIMESTAMP_MICROS, timestampMicros);
            if (getExpiryMillis(seat) != 0 && nowMillis >= getExpiryMillis(seat)) {
                setSeat(seat, 0, 0);
            }
        }
        long owner = request.owner;
        long expiryMillis = startMillis + request.ttlMillis;
        return switch (request.operation) {
            case HOLD ->
                areAllSeats(request, 0, false) ? setSeats(request, owner, expiryMillis) : Status.SEAT_UNAVAILABLE;
            case RELEASE -> areAllSeats(request, owner, true) ? setSeats(request, 0, 0) : Status.NOT_HELD;
            case PURCHASE -> purchaseSeats(request);
            case EXTEND -> areAllSeats(request, owner, true) ? extendHolds(request, expiryMillis) : Status.NOT_HELD;
            case REFUND -> areAllSeats(request, owner, false) ? setSeats(request, 0, 0) : Status.NOT_PURCHASED;
            case OPERATION_UNSPECIFIED, UNRECOGNIZED -> {
                detail = getExpiryMillis(request.seats[0]);
                yield Status.OK;
            }
        };
    }

    /** Returns true if every seat has this owner and hold state. Sets the detail to the first seat that differs. */
    private boolean areAllSeats(SeatRequest request, long owner, boolean isHeld) {
        for (int index = 0; index < request.seatCount; index++) {
            int seat = request.seats[index];
            if (getOwner(seat) != owner || (getExpiryMillis(seat) != 0) != isHeld) {
                detail = seat;
                return false;
            }
        }
        return true;
    }

    private Status setSeats(SeatRequest request, long owner, long expiryMillis) {
        for (int index = 0; index < request.seatCount; index++) {
            setSeat(request.seats[index], owner, expiryMillis);
        }
        detail = expiryMillis;
        return Status.OK;
    }

    private Status purchaseSeats(SeatRequest request) {
        if (areAllSeats(request, request.owner, false)) {
            detail = 0;
            return Status.ALREADY_PURCHASED;
        }
        return areAllSeats(request, request.owner, true) ? setSeats(request, request.owner, 0) : Status.NOT_HELD;
    }

    private Status extendHolds(SeatRequest request, long expiryMillis) {
        detail = Long.MAX_VALUE;
        for (int index = 0; index < request.seatCount; index++) {
            int seat = request.seats[index];
            setSeat(seat, request.owner, Math.max(getExpiryMillis(seat), expiryMillis));
            detail = Math.min(detail, getExpiryMillis(seat));
        }
        return Status.OK;
    }
}
