package io.seatlog.client;

import com.google.protobuf.ByteString;
import io.seatlog.api.CommandBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Collects commands into the columns of one {@link CommandBatch}. */
final class CommandBuffer {
    /** With 64 seats per command, a full batch stays under 1 MiB. */
    static final int MAX_COMMANDS = 2_048;

    static final int REQUEST_ID_BYTES = 16;

    private final long[] tags = new long[MAX_COMMANDS];
    private final ByteBuffer requestIds = ByteBuffer.allocate(MAX_COMMANDS * REQUEST_ID_BYTES);
    private CommandBatch.Builder columns = CommandBatch.newBuilder();
    private int commandCount;

    int getCommandCount() {
        return commandCount;
    }

    void addCommand(
            long tag,
            long requestIdHigh,
            long requestIdLow,
            int operationNumber,
            int[] seats,
            int seatCount,
            long owner,
            long ttlMillis) {
        tags[commandCount++] = tag;
        requestIds.putLong(requestIdHigh).putLong(requestIdLow);
        columns.addOperationsValue(operationNumber)
                .addSeatCounts(seatCount)
                .addOwners(owner)
                .addTtlsMs(ttlMillis);
        for (int i = 0; i < seatCount; i++) {
            columns.addSeats(seats[i]);
        }
    }

    /** Returns the buffered commands and empties the buffer. */
    PendingBatch takeBatch(long deadlineNanos) {
        columns.setRequestIds(ByteString.copyFrom(requestIds.array(), 0, requestIds.position()));
        PendingBatch batch = new PendingBatch(columns.build(), Arrays.copyOf(tags, commandCount), deadlineNanos);
        columns = CommandBatch.newBuilder();
        requestIds.clear();
        commandCount = 0;
        return batch;
    }
}
