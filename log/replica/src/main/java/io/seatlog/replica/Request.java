package io.seatlog.replica;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import java.util.UUID;

/**
 * One command for {@link Replica#execute}. Submitting it again, on any replica, executes it at most once.
 *
 * @param id a UUIDv7, whose time must lie within the retry window
 * @param keys everything that the command reads or writes
 */
public record Request(UUID id, long[] keys, byte[] payload) {
    /** Returns a request with a new ID. */
    public static Request create(byte[] payload, long... keys) {
        UUID random = UUID.randomUUID();
        long high = System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xFFF);
        return new Request(new UUID(high, random.getLeastSignificantBits()), keys, payload);
    }

    Batch encodeBatch() {
        var writer = new ByteWriter(payload.length);
        writer.writeBytes(payload, 0, payload.length);
        return new BatchBuilder()
                .addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), keys, keys.length, writer)
                .build();
    }
}
