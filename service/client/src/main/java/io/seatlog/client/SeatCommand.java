package io.seatlog.client;

import io.seatlog.api.Operation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * A command for {@link SeatClient#submit}. It applies to all of its seats or to none. The replica validates it.
 *
 * @param seats 1 to 64 distinct seats
 * @param owner a positive fan or cart ID
 * @param ttl the duration of the hold for {@code HOLD} and {@code EXTEND}; otherwise zero
 */
public record SeatCommand(Operation operation, List<Integer> seats, long owner, Duration ttl) {
    public SeatCommand {
        seats = List.copyOf(seats);
    }

    public static SeatCommand hold(long owner, Duration ttl, int... seats) {
        return new SeatCommand(Operation.HOLD, boxSeats(seats), owner, ttl);
    }

    public static SeatCommand release(long owner, int... seats) {
        return new SeatCommand(Operation.RELEASE, boxSeats(seats), owner, Duration.ZERO);
    }

    public static SeatCommand purchase(long owner, int... seats) {
        return new SeatCommand(Operation.PURCHASE, boxSeats(seats), owner, Duration.ZERO);
    }

    public static SeatCommand extend(long owner, Duration ttl, int... seats) {
        return new SeatCommand(Operation.EXTEND, boxSeats(seats), owner, ttl);
    }

    public static SeatCommand refund(long owner, int... seats) {
        return new SeatCommand(Operation.REFUND, boxSeats(seats), owner, Duration.ZERO);
    }

    private static List<Integer> boxSeats(int[] seats) {
        return Arrays.stream(seats).boxed().toList();
    }
}
