package io.seatlog.seats;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.NewCommands;

/** Executes single commands through the batch encoding: at even times with a processor, and at odd times without. */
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
        var commands = new NewCommands(command);
        // The last microsecond of nowMillis shows that time is rounded down.
        commands.selectCommands(new int[] {0}, 1, nowMillis * 1000 + 999);
        if (nowMillis % 2 == 0) {
            BatchProcessor processor = inventory.createBatchProcessor();
            processor.prepareCommands(commands);
            processor.executeCommands(commands);
            processor.encodeResults(commands);
        } else {
            inventory.execute(commands.moveTo(0), commands.getTimestampMicros(), commands.getResultWriter());
        }
        return commands.getResultWriter().toByteArray();
    }
}
