package io.seatlog.applier;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/** A command for {@link SequenceStateMachine}, whose only key is {@code resultBytes}. */
record Request(UUID id, int resultBytes, String payload) {
    static Request create(long idMillis, long counter) {
        return new Request(new UUID(idMillis << 16 | 0x7000, Long.MIN_VALUE | counter), 4, "payload");
    }

    static Batch createBatch(List<Request> requests) {
        var builder = new BatchBuilder();
        for (Request request : requests) {
            byte[] bytes = request.payload.getBytes(StandardCharsets.UTF_8);
            var payload = new ByteWriter(bytes.length);
            payload.writeBytes(bytes, 0, bytes.length);
            builder.addCommand(
                    request.id.getMostSignificantBits(),
                    request.id.getLeastSignificantBits(),
                    new long[] {request.resultBytes},
                    1,
                    payload);
        }
        return builder.build();
    }

    long getIdMicros() {
        return (id.getMostSignificantBits() >>> 16) * 1000;
    }
}
