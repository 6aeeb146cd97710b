package io.seatlog.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;

@Tag("slow")
class SeatInventoryPropertyTest {
    private static final int SEAT_COUNT = 2000;
    // Both sides of a page boundary, and the short last page.
    private static final long[] SEATS = {0, 1, 511, 512, 513, 1998, 1999};
    private static final StoredSeat FREE_SEAT = new StoredSeat(SeatState.FREE, 0, 0);

    private record Reply(SeatStatus status, long expiresAtMillis, long failedSeat) {}

    /** The rules of the inventory, on a map of records. */
    private record ReferenceInventory(Map<Long, StoredSeat> seats) {
        StoredSeat getSeat(long seat) {
            return seats.getOrDefault(seat, FREE_SEAT);
        }

        LongPredicate matchState(SeatState state, long owner) {
            return seat -> getSeat(seat).state() == state && getSeat(seat).owner() == owner;
        }

        Reply runCommand(long nowMillis, SeatOperation operation, long owner, long ttlMillis, long[] keys) {
            for (long key : keys) {
                if (getSeat(key).state() == SeatState.HELD
                        && nowMillis >= getSeat(key).expiresAtMillis()) {
                    seats.remove(key);
                }
            }
            LongPredicate held = matchState(SeatState.HELD, owner);
            LongPredicate sold = matchState(SeatState.SOLD, owner);
            var hold = new StoredSeat(SeatState.HELD, owner, nowMillis + ttlMillis);
            return switch (operation) {
                case HOLD -> updateSeats(keys, matchState(SeatState.FREE, 0), SeatStatus.SEAT_UNAVAILABLE, _ -> hold);
                case RELEASE -> updateSeats(keys, held, SeatStatus.NOT_HELD, _ -> FREE_SEAT);
                case PURCHASE ->
                    Arrays.stream(keys).allMatch(sold)
                            ? new Reply(SeatStatus.ALREADY_PURCHASED, 0, -1)
                            : updateSeats(
                                    keys, held, SeatStatus.NOT_HELD, _ -> new StoredSeat(SeatState.SOLD, owner, 0));
                case EXTEND ->
                    updateSeats(
                            keys,
                            held,
                            SeatStatus.NOT_HELD,
                            seat -> seat.expiresAtMillis() > hold.expiresAtMillis() ? seat : hold);
                case REFUND -> updateSeats(keys, sold, SeatStatus.NOT_PURCHASED, _ -> FREE_SEAT);
                case READ -> new Reply(SeatStatus.OK, getSeat(keys[0]).expiresAtMillis(), -1);
            };
        }

        Reply updateSeats(long[] keys, LongPredicate condition, SeatStatus failure, UnaryOperator<StoredSeat> update) {
            for (long key : keys) {
                if (!condition.test(key)) {
                    return new Reply(failure, 0, key);
                }
            }
            long earliestExpiry = Long.MAX_VALUE;
            for (long key : keys) {
                seats.put(key, update.apply(getSeat(key)));
                earliestExpiry = Math.min(earliestExpiry, getSeat(key).expiresAtMillis());
            }
            return new Reply(SeatStatus.OK, earliestExpiry, -1);
        }
    }

    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesReferenceAcrossSnapshotRollbacks(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var driver = new InventoryDriver(new SeatInventory(SEAT_COUNT));
        var reference = new ReferenceInventory(new HashMap<>());
        List<byte[]> snapshot = driver.inventory().captureSnapshot();
        Map<Long, StoredSeat> seatsAtSnapshot = Map.of();
        for (int step = 0; step < 500; step++) {
            long nowMillis = 1_800_000_000_000L + step + random.nextInt(-10, 10);
            SeatOperation operation = SeatOperation.values()[random.nextInt(SeatOperation.values().length)];
            long owner = random.nextBoolean() ? 1 : Long.MAX_VALUE;
            long ttlMillis = random.nextInt(1, 60);
            long[] keys = random.ints(operation == SeatOperation.READ ? 1 : random.nextInt(1, 4), 0, SEATS.length)
                    .distinct()
                    .mapToLong(index -> SEATS[index])
                    .toArray();

            SeatResult result = driver.runCommand(nowMillis, operation, owner, ttlMillis, keys);

            assertThat(new Reply(result.getStatus(), result.getExpiresAtMillis(), result.getFailedSeat()))
                    .isEqualTo(reference.runCommand(nowMillis, operation, owner, ttlMillis, keys));
            if (operation == SeatOperation.READ) {
                assertThat(new StoredSeat(result.getState(), result.getOwner(), result.getExpiresAtMillis()))
                        .isEqualTo(reference.getSeat(keys[0]));
            }
            if (random.nextInt(40) == 0) {
                snapshot = driver.inventory().captureSnapshot();
                seatsAtSnapshot = Map.copyOf(reference.seats());
            } else if (random.nextInt(40) == 0) {
                driver.inventory().restoreSnapshot(snapshot);
                reference = new ReferenceInventory(new HashMap<>(seatsAtSnapshot));
            }
            for (long seat : SEATS) {
                assertThat(driver.inventory().getStoredSeat((int) seat)).isEqualTo(reference.getSeat(seat));
            }
        }
    }
}
