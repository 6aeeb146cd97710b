package io.seatlog.seats;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/** Executes single commands through the batch encoding. */
record InventoryDriver(SeatInventory inventory) {
    SeatResult runCommand(long nowMillis, SeatOperation operation, long owner, long ttlMillis, long... seats) {
        var payload = new ByteWriter(8);
        SeatCommands.writePayload(payload, operation, owner, ttlMillis);
        return new SeatResult().decode(ByteReader.wrap(runPayload(nowMillis, payload, seats)));
    }

    byte[] runPayload(long nowMillis, ByteWriter payload, long... seats) {
        BatchReader command = new BatchReader()
                .load(new BatchBuilder()
                        .addCommand(0, 0, seats, seats.length, payload)
                        .build());
        var result = new ByteWriter(8);
        inventory.prefetchKeys(command.getAllKeys(), command.getTotalKeyCount());
        // The last microsecond of nowMillis shows that time is rounded down.
        inventory.execute(command.moveTo(0), nowMillis * 1000 + 999, result);
        return result.toByteArray();
    }
}
