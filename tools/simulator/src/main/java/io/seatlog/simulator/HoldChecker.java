package io.seatlog.simulator;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import io.seatlog.seats.SeatState;
import io.seatlog.seats.SeatStatus;
import io.seatlog.simulator.Violation.Property;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Checks that a hold lasts at least until its request ID's time plus the TTL, and ends at its reported expiry. It uses
 * only commands and results, since {@link SequentialModel} shares the production inventory and so its errors.
 */
final class HoldChecker {
    private record Hold(long owner, long expiresAtMillis) {}

    private final Map<Long, Hold> holdsBySeat = new HashMap<>();
    private final SeatPayload payload = new SeatPayload();
    private final SeatResult result = new SeatResult();

    /** Takes each first execution, in the order of its seats. */
    void checkExecution(Command command, long timestampMillis, byte[] resultBytes) {
        result.decode(ByteReader.wrap(resultBytes));
        if (result.getStatus() == SeatStatus.INVALID || !payload.decode(command.readPayload())) {
            return;
        }
        long[] seats = IntStream.range(0, command.getKeyCount())
                .mapToLong(command::getKey)
                .toArray();
        for (long seat : seats) {
            holdsBySeat.computeIfPresent(seat, (_, hold) -> hold.expiresAtMillis > timestampMillis ? hold : null);
        }
        if (result.getStatus() == SeatStatus.NOT_HELD) {
            requireConsistent(!isHeldByOwner(result.getFailedSeat()), result.getFailedSeat(), timestampMillis);
        } else if (result.getStatus() == SeatStatus.OK) {
            checkDuration(command);
            for (long seat : seats) {
                applySuccess(seat, timestampMillis);
            }
        }
    }

    private void checkDuration(Command command) {
        long requestMillis = Command.decodeRequestMillis(command.getRequestIdHigh());
        if (payload.getTtlMillis() > 0 && result.getExpiresAtMillis() < requestMillis + payload.getTtlMillis()) {
            throw new Violation(
                    Property.HOLD_DURATION,
                    "%s with a TTL of %d ms and a request time of %d expires at %d",
                    payload.getOperation(),
                    payload.getTtlMillis(),
                    requestMillis,
                    result.getExpiresAtMillis());
        }
    }

    private void applySuccess(long seat, long timestampMillis) {
        SeatOperation operation = payload.getOperation();
        var reported = new Hold(payload.getOwner(), result.getExpiresAtMillis());
        boolean isConsistent = switch (operation) {
            case HOLD, REFUND -> !holdsBySeat.containsKey(seat);
            case EXTEND, RELEASE, PURCHASE -> isHeldByOwner(seat);
            case READ ->
                result.getState() == SeatState.HELD
                        ? new Hold(result.getOwner(), result.getExpiresAtMillis()).equals(holdsBySeat.get(seat))
                        : !holdsBySeat.containsKey(seat);
        };
        requireConsistent(isConsistent, seat, timestampMillis);
        if (payload.getTtlMillis() > 0) {
            // An extension reports the earliest expiry of its seats, and shortens none.
            holdsBySeat.merge(
                    seat, reported, (old, _) -> old.expiresAtMillis > reported.expiresAtMillis ? old : reported);
        } else if (operation != SeatOperation.READ) {
            holdsBySeat.remove(seat);
        }
    }

    private boolean isHeldByOwner(long seat) {
        Hold hold = holdsBySeat.get(seat);
        return hold != null && hold.owner == payload.getOwner();
    }

    private void requireConsistent(boolean isConsistent, long seat, long timestampMillis) {
        if (!isConsistent) {
            throw new Violation(
                    Property.HOLD_EXPIRY,
                    "%s by owner %d at %d gets %s, but the reported hold of seat %d is %s",
                    payload.getOperation(),
                    payload.getOwner(),
                    timestampMillis,
                    result.getStatus(),
                    seat,
                    holdsBySeat.get(seat));
        }
    }
}
