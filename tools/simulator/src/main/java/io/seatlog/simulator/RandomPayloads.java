package io.seatlog.simulator;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Draws the commands of simulated clients. */
record RandomPayloads(Context context, ByteWriter payload) {
    private static final double CATALOG_PROBABILITY = 0.9;

    /** Writes {@link #payload}, and returns the keys. */
    long[] drawCommand(@Nullable CatalogChecker catalog, UUID id) {
        return catalog != null && context.random().drawBoolean(CATALOG_PROBABILITY)
                ? drawCatalogCommand(catalog, id)
                : drawSeatCommand();
    }

    private long[] drawCatalogCommand(CatalogChecker catalog, UUID id) {
        CatalogCommand command = catalog.drawCommand(Command.decodeRequestMillis(id.getMostSignificantBits()));
        CommandCodec.writePayload(payload, command);
        CatalogKeys keys = new CatalogKeys().load(command);
        return Arrays.copyOf(keys.getArray(), keys.getCount());
    }

    private long[] drawSeatCommand() {
        SeededRandom random = context.random();
        SeatOperation operation =
                random.drawBoolean(0.3) ? SeatOperation.HOLD : random.chooseValue(SeatOperation.values());
        int seatCount = context.scenario().seatCount();
        int firstSeat = random.drawIndex(random.drawBoolean(0.3) ? Math.min(seatCount, 8) : seatCount);
        int keyCount = operation == SeatOperation.READ ? 1 : random.chooseValue(1, 1, 2, 4);
        long[] seats = LongStream.range(firstSeat, Math.min(seatCount, firstSeat + keyCount))
                .toArray();
        SeatCommands.writePayload(payload, operation, 1 + random.drawIndex(3), random.drawLogUniform(10, 3000));
        return seats;
    }
}
