package io.seatlog.bench.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.bench.workload.SeatRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** A command on numbered seats. */
final class DirectSeatCommand implements DirectCommand {
    private final long tag;
    private final UUID requestId;
    private final Operation operation;
    private final int[] seats;
    private final long owner;
    private final long ttlMillis;

    DirectSeatCommand(long tag, UUID requestId, SeatRequest request) {
        this.tag = tag;
        this.requestId = requestId;
        operation = request.operation;
        seats = Arrays.copyOf(request.seats, request.seatCount);
        owner = request.owner;
        ttlMillis = request.ttlMillis;
    }

    Command buildMessage() {
        return Command.newBuilder()
                .setRequestId(requestId.toString())
                .setOperation(operation)
                .addAllSeats(Ints.asList(seats))
                .setOwner(owner)
                .setTtlMs(ttlMillis)
                .build();
    }

    @Override
    public long getTag() {
        return tag;
    }

    @Override
    public String getHttpPath() {
        return "/v1/commands";
    }

    @Override
    public byte[] formatJson() {
        return ("{\"requestId\":\"" + requestId + "\",\"operation\":\"" + operation + "\",\"seats\":"
                        + Arrays.toString(seats) + ",\"owner\":" + owner + ",\"ttlMs\":" + ttlMillis + "}")
                .getBytes(US_ASCII);
    }

    static CommandBatch buildBatch(long firstSequence, List<DirectSeatCommand> commands) {
        CommandBatch.Builder batch = CommandBatch.newBuilder().setFirstSequence(firstSequence);
        ByteBuffer requestIds = ByteBuffer.allocate(2 * Long.BYTES * commands.size());
        for (DirectSeatCommand command : commands) {
            requestIds
                    .putLong(command.requestId.getMostSignificantBits())
                    .putLong(command.requestId.getLeastSignificantBits());
            batch.addOperations(command.operation)
                    .addSeatCounts(command.seats.length)
                    .addOwners(command.owner)
                    .addTtlsMs(command.ttlMillis);
            for (int seat : command.seats) {
                batch.addSeats(seat);
            }
        }
        return batch.setRequestIds(ByteString.copyFrom(requestIds.flip())).build();
    }
}
