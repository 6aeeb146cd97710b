package io.seatlog.seats;

import static io.seatlog.seats.SeatOperation.EXTEND;
import static io.seatlog.seats.SeatOperation.HOLD;
import static io.seatlog.seats.SeatOperation.PURCHASE;
import static io.seatlog.seats.SeatOperation.READ;
import static io.seatlog.seats.SeatOperation.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SeatInventoryTest {
    private static final StoredSeat FREE_SEAT = new StoredSeat(SeatState.FREE, 0, 0);

    private final SeatInventory inventory = new SeatInventory(1000);
    private final InventoryDriver driver = new InventoryDriver(inventory);

    private SeatStatus runCommand(long nowMillis, SeatOperation operation, long owner, long... seats) {
        return driver.runCommand(nowMillis, operation, owner, 100, seats).getStatus();
    }

    @Test
    void sellsTheLastSeatOnce() {
        assertThat(LongStream.rangeClosed(1, 3).mapToObj(owner -> runCommand(0, HOLD, owner, 999)))
                .containsExactly(SeatStatus.OK, SeatStatus.SEAT_UNAVAILABLE, SeatStatus.SEAT_UNAVAILABLE);
        assertThat(LongStream.of(2, 1, 3, 1).mapToObj(owner -> runCommand(1, PURCHASE, owner, 999)))
                .containsExactly(SeatStatus.NOT_HELD, SeatStatus.OK, SeatStatus.NOT_HELD, SeatStatus.ALREADY_PURCHASED);
        assertThat(runCommand(1_000_000, HOLD, 2, 999)).isEqualTo(SeatStatus.SEAT_UNAVAILABLE);
    }

    @Test
    @ExpectedToFail(value = "journal/late-commands-without-identity.md", withExceptions = AssertionError.class)
    void lateReleaseLeavesTheOwnersNewerHold() {
        runCommand(0, HOLD, 1, 7);
        runCommand(1, SeatOperation.RELEASE, 1, 7);
        runCommand(2, HOLD, 1, 7);

        assertThat(runCommand(3, SeatOperation.RELEASE, 1, 7)).isEqualTo(SeatStatus.NOT_HELD);
    }

    @Test
    void acceptsPurchaseOnlyBeforeExpiry() {
        runCommand(0, HOLD, 1, 1, 2, 3);
        runCommand(100, HOLD, 2, 3);

        assertThat(runCommand(99, PURCHASE, 1, 1)).isEqualTo(SeatStatus.OK);
        assertThat(runCommand(100, PURCHASE, 1, 2)).isEqualTo(SeatStatus.NOT_HELD);
        assertThat(runCommand(99, PURCHASE, 1, 3)).isEqualTo(SeatStatus.NOT_HELD);
    }

    @ParameterizedTest
    @CsvSource({"4000, false, 0, 5100", "8000, false, 0, 8100", "4000, false, 2000, 7100", "8000, true, 0, 5100"})
    void holdLastsFromLaterRequestTimeUnlessEarlierReleaseLoggedIt(
            long requestMillis, boolean isFromEarlierRelease, long maxLagMillis, long expectedExpiry) {
        var payload = new ByteWriter(8);
        SeatCommands.writePayload(payload, HOLD, 1, 100);
        Batch batch = new BatchBuilder()
                .addCommand(requestMillis << 16, 0, new long[] {1}, 1, payload)
                .build();

        inventory.execute(
                new BatchReader().load(new Batch(batch.data(), 1, isFromEarlierRelease, maxLagMillis)),
                5_000_000,
                new ByteWriter(8));

        assertThat(inventory.getStoredSeat(1)).isEqualTo(new StoredSeat(SeatState.HELD, 1, expectedExpiry));
    }

    @Test
    void holdsAllSeatsOrNone() {
        runCommand(0, HOLD, 1, 1, 2);

        assertThat(driver.runCommand(0, HOLD, 2, 100, 3, 2, 1).getFailedSeat()).isEqualTo(2);
        assertThat(inventory.getStoredSeat(3)).isEqualTo(FREE_SEAT);
        assertThat(runCommand(0, HOLD, 1, 1)).isEqualTo(SeatStatus.SEAT_UNAVAILABLE);
        assertThat(runCommand(100, HOLD, 3, 3, 1)).isEqualTo(SeatStatus.OK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
    void grantsOneOfThreeOverlappingHoldsAndFreesItAtExpiry(String order) {
        long[] firstSeats = order.chars().mapToLong(digit -> digit - '0').toArray();
        assertThat(LongStream.of(firstSeats).mapToObj(seat -> runCommand(0, HOLD, seat + 1, seat, (seat + 1) % 3)))
                .containsExactly(SeatStatus.OK, SeatStatus.SEAT_UNAVAILABLE, SeatStatus.SEAT_UNAVAILABLE);

        var heldSeat = new StoredSeat(SeatState.HELD, firstSeats[0] + 1, 100);
        assertThat(IntStream.range(0, 3)
                        .mapToObj(offset -> inventory.getStoredSeat((int) (firstSeats[0] + offset) % 3)))
                .containsExactly(heldSeat, heldSeat, FREE_SEAT);
        assertThat(runCommand(100, HOLD, 4, 0, 1, 2)).isEqualTo(SeatStatus.OK);
    }

    @ParameterizedTest
    @EnumSource(SeatOperation.class)
    void keepsObservedExpiryWhenTimeDecreases(SeatOperation operation) {
        runCommand(0, HOLD, 1, 5);
        driver.runCommand(0, HOLD, 3, 5000, 4);
        // Every operation except the read fails on seat 4, which precedes the expired seat.
        runCommand(101, operation, 2, operation == READ ? new long[] {5} : new long[] {4, 5});

        assertThat(inventory.getStoredSeat(5)).isEqualTo(FREE_SEAT);
        assertThat(runCommand(99, PURCHASE, 1, 5)).isEqualTo(SeatStatus.NOT_HELD);
    }

    @Test
    void extendsWithoutShortening() {
        driver.runCommand(0, HOLD, 1, 100, 1);
        driver.runCommand(0, HOLD, 1, 900, 2);

        assertThat(driver.runCommand(50, EXTEND, 1, 200, 2, 1).getExpiresAtMillis())
                .isEqualTo(250);
        assertThat(inventory.getStoredSeat(2)).isEqualTo(new StoredSeat(SeatState.HELD, 1, 900));
    }

    @Test
    void acceptsTheLargestValues() {
        long nowMillis = Long.MAX_VALUE / 1000 - 1;
        long[] seats = LongStream.range(936, 1000).toArray();

        SeatResult hold = driver.runCommand(nowMillis, HOLD, Long.MAX_VALUE, SeatCommands.MAX_TTL_MILLIS, seats);
        SeatResult read = driver.runCommand(nowMillis, READ, 0, 0, 999);

        assertThat(hold.getExpiresAtMillis()).isEqualTo(nowMillis + SeatCommands.MAX_TTL_MILLIS);
        assertThat(read.getExpiresAtMillis()).isEqualTo(hold.getExpiresAtMillis());
        assertThat(read.getOwner()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void reportsInvalidValuesAndChangesNothing() {
        runCommand(0, HOLD, 1, 1);

        assertThat(new SeatStatus[] {
                    runCommand(500, HOLD, 1),
                    runCommand(500, HOLD, 1, LongStream.range(0, 65).toArray()),
                    runCommand(500, HOLD, 1, 1, 1000),
                    runCommand(500, HOLD, 1, 1, -1),
                    runCommand(500, HOLD, 1, 1, 1L << 32),
                    runCommand(500, RELEASE, 0, 1),
                    runCommand(500, RELEASE, -1, 1),
                    runCommand(500, READ, 0, 1, 2),
                    driver.runCommand(500, HOLD, 1, 0, 1).getStatus(),
                    driver.runCommand(500, HOLD, 1, SeatCommands.MAX_TTL_MILLIS + 1, 1)
                            .getStatus()
                })
                .containsOnly(SeatStatus.INVALID);
        assertThat(inventory.getStoredSeat(1)).isEqualTo(new StoredSeat(SeatState.HELD, 1, 100));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "06", "0f01", "1001", "090101", "0d01", "880101", "4900000000000000000001"})
    void reportsMalformedPayload(String payloadHex) {
        byte[] bytes = HexFormat.of().parseHex(payloadHex);
        var payload = new ByteWriter(8);
        payload.writeBytes(bytes, 0, bytes.length);

        SeatResult result = new SeatResult().decode(ByteReader.wrap(driver.runPayload(0, payload, 1)));

        assertThat(result.getStatus()).isEqualTo(SeatStatus.INVALID);
    }
}
