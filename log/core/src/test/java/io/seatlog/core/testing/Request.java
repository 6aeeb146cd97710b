package io.seatlog.core.testing;

import com.google.common.hash.Hashing;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A command whose payload is its name, optionally padded. The name and {@code createdMicros} form the request ID. */
public record Request(String name, long createdMicros, int paddingBytes, long... keys) {
    public static Batch createBatch(List<Request> requests) {
        var builder = new BatchBuilder();
        for (Request request : requests) {
            byte[] name = request.name.getBytes(StandardCharsets.UTF_8);
            var payload = new ByteWriter(name.length + 1);
            payload.writeVarint(name.length);
            payload.writeBytes(name, 0, name.length);
            payload.writeBytes(new byte[request.paddingBytes], 0, request.paddingBytes);
            builder.addCommand(
                    ((request.createdMicros / 1000) << 16) | 0x7000,
                    Hashing.farmHashFingerprint64().hashBytes(name).asLong(),
                    request.keys,
                    request.keys.length,
                    payload);
        }
        return builder.build();
    }

    public static String readName(ByteReader payload) {
        return new String(payload.readBytes(payload.readCount()), StandardCharsets.UTF_8);
    }
}
