package io.seatlog.applier;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.util.SplittableRandom;

/** Generates an on-sale: half are holds, and half release or purchase an earlier hold. 30% are on 2,000 hot seats. */
final class OnSaleGenerator {
    static final int SEAT_COUNT = 3_000_000;

    private static final int HOT_SEAT_COUNT = 2_000;
    private static final int[] SEATS_PER_CART = {1, 1, 1, 1, 2, 2, 2, 2, 3, 4};

    enum IdPattern {
        /** Random IDs that are up to 5 ms old, as from nearby clients with synchronized clocks. */
        FRESH,
        /** Random IDs that are up to 300 ms old. */
        RECENT,
        /** Like RECENT, with a counter instead of the random bits. */
        COUNTER,
        /** Random IDs that all have the first command's timestamp. */
        ONE_MILLISECOND,
        /** Random IDs from 55 s old to 5 s ahead. */
        SPREAD
    }

    private record Cart(int firstSeat, int seatCount, long owner) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final BatchBuilder builder = new BatchBuilder();
    private final ByteWriter payload = new ByteWriter(32);
    private final long[] keys = new long[4];
    private final Cart[] hotCarts = new Cart[500];
    private final Cart[] otherCarts = new Cart[100_000];
    private final IdPattern idPattern;
    private final long startMillis;
    private long commandCount;

    OnSaleGenerator(IdPattern idPattern, long startMillis) {
        this.idPattern = idPattern;
        this.startMillis = startMillis;
    }

    Batch generateBatch(int batchSize, long nowMillis) {
        for (int index = 0; index < batchSize; index++) {
            Cart cart = writeNextPayload();
            for (int seat = 0; seat < cart.seatCount; seat++) {
                keys[seat] = (long) cart.firstSeat + seat;
            }
            long idMillis = switch (idPattern) {
                case FRESH -> nowMillis - random.nextInt(5);
                case RECENT, COUNTER -> nowMillis - random.nextInt(300);
                case ONE_MILLISECOND -> startMillis;
                case SPREAD -> nowMillis + random.nextInt(-55_000, 5_000);
            };
            long idLow = idPattern == IdPattern.COUNTER ? commandCount : random.nextLong();
            builder.addCommand(idMillis << 16 | 0x7000, idLow, keys, cart.seatCount, payload);
            commandCount++;
        }
        return builder.build();
    }

    private Cart writeNextPayload() {
        boolean hot = random.nextInt(10) < 3;
        Cart[] carts = hot ? hotCarts : otherCarts;
        int cartIndex = random.nextInt(carts.length);
        Cart cart = carts[cartIndex];
        if (cart == null) {
            int firstSeat = random.nextInt((hot ? HOT_SEAT_COUNT : SEAT_COUNT) - 4);
            cart = new Cart(firstSeat, SEATS_PER_CART[random.nextInt(10)], commandCount + 1);
            carts[cartIndex] = cart;
            SeatCommands.writePayload(payload, SeatOperation.HOLD, cart.owner, 600_000);
        } else {
            carts[cartIndex] = null;
            // Purchases are rare, so that the stock lasts.
            boolean purchase = !hot && random.nextInt(200) == 0;
            SeatCommands.writePayload(
                    payload, purchase ? SeatOperation.PURCHASE : SeatOperation.RELEASE, cart.owner, 0);
        }
        return cart;
    }
}
