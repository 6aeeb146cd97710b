package io.seatlog.server.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatState;
import io.seatlog.seats.StoredSeat;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SeatMapCacheTest {
    private static final int SEAT_COUNT = 2 * SeatMapCache.SEATS_PER_CHUNK + 1001;

    private final SeatInventory inventory = new SeatInventory(SEAT_COUNT);
    private long watermarkMicros = 5_000;
    private final SeatMapCache cache = new SeatMapCache(inventory, () -> watermarkMicros, micros -> micros / 1000);

    private void executeCommand(SeatOperation operation, int seat, long ttlMillis) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, operation, Long.MAX_VALUE - seat, ttlMillis);
        var batch = new BatchBuilder()
                .addCommand(0, 0, new long[] {seat}, 1, payload)
                .build();
        inventory.execute(new BatchReader().load(batch), 0, new ByteWriter(16));
    }

    private int readState(int seat, long nowNanos) {
        return cache.readRange(seat, 1, nowNanos).states().byteAt(0);
    }

    @Test
    void packsEveryRangeLikeTheStoredSeats() {
        var random = new Random(1);
        for (int seat = 0; seat < SEAT_COUNT; seat += 1 + random.nextInt(2)) {
            executeCommand(SeatOperation.HOLD, seat, 4 + random.nextInt(3));
            if (random.nextInt(3) == 0) {
                executeCommand(SeatOperation.PURCHASE, seat, 0);
            }
        }
        for (int trial = 0; trial < 500; trial++) {
            int nearChunkStart = Math.max(0, random.nextInt(3) * SeatMapCache.SEATS_PER_CHUNK + random.nextInt(-5, 6));
            int firstSeat = trial % 2 == 0 ? nearChunkStart : random.nextInt(SEAT_COUNT);
            int maxCount = SEAT_COUNT - firstSeat;
            int seatCount = trial % 5 == 0 ? maxCount : Math.min(maxCount, 1 + random.nextInt(1 << random.nextInt(17)));
            byte[] expected = new byte[Math.ceilDiv(seatCount, 4)];
            for (int index = 0; index < seatCount; index++) {
                StoredSeat seat = inventory.getStoredSeat(firstSeat + index);
                boolean isExpired = seat.state() == SeatState.HELD && seat.expiresAtMillis() <= 5;
                int code = isExpired || seat.state() == SeatState.FREE ? 0 : seat.state() == SeatState.HELD ? 1 : 2;
                expected[index / 4] |= (byte) (code << (2 * (index % 4)));
            }
            assertThat(cache.readRange(firstSeat, seatCount, 0).states().toByteArray())
                    .as("%d seats from %d", seatCount, firstSeat)
                    .isEqualTo(expected);
        }
    }

    @Test
    void reusesAChunkAndReportsTheOldestWatermark() {
        assertThat(readState(0, 0)).isZero();
        executeCommand(SeatOperation.HOLD, 0, 1000);
        watermarkMicros = 6_000;
        assertThat(readState(0, SeatMapCache.MAX_AGE_NANOS - 1)).isZero();
        assertThat(cache.readRange(0, SEAT_COUNT, 1).watermarkMicros()).isEqualTo(5_000);
        assertThat(readState(0, SeatMapCache.MAX_AGE_NANOS)).isEqualTo(1);
    }

    @Test
    @Tag("slow")
    void neverShowsASeatAsFreeWhileItGoesFromHeldToSold() {
        for (int seat = 0; seat < SEAT_COUNT; seat++) {
            executeCommand(SeatOperation.HOLD, seat, 1000);
        }
        var writer = CompletableFuture.runAsync(() -> {
            for (int seat = 0; seat < SEAT_COUNT; seat++) {
                executeCommand(SeatOperation.PURCHASE, seat, 0);
                // Each write then follows a capture, as on an executor that saves a checkpoint.
                var _ = inventory.captureSnapshot();
            }
        });
        do {
            for (byte states : inventory.packSeatStates(0, SEAT_COUNT - 1, 5)) {
                if (((states | (states >> 1)) & 0b01010101) != 0b01010101) {
                    throw new AssertionError("a seat is free in " + Integer.toBinaryString(states & 0xFF));
                }
            }
        } while (!writer.isDone());
        writer.join();
        assertThat(inventory.packSeatStates(0, SEAT_COUNT - 1, 5)).containsOnly(0b10101010);
    }
}
