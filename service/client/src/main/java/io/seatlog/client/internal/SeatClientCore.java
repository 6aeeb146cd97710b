package io.seatlog.client.internal;

import static io.seatlog.client.internal.SeatCommandBuffer.MAX_SEATS_PER_COMMAND;

import io.seatlog.api.Operation;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The {@link ClientCore} for commands on numbered seats. */
public final class SeatClientCore extends ClientCore<SeatCommandBuffer> {
    public SeatClientCore(
            ClientOptions options,
            ReplicaSet.Order order,
            TaskScheduler scheduler,
            RandomGenerator random,
            List<? extends ReplicaChannel> channels,
            ResultHandler handler) {
        super(options, order, scheduler, random, channels, new SeatCommandBuffer(), new GuardedHandler(handler));
    }

    public void submitCommand(
            long tag,
            long requestIdHigh,
            long requestIdLow,
            Operation operation,
            int[] seats,
            int seatCount,
            long owner,
            long ttlMillis) {
        Objects.checkFromIndexSize(0, seatCount, seats.length);
        int operationNumber = operation.getNumber();
        // The replica validates the rest. An oversized batch would end the stream for all its commands.
        if (seatCount > MAX_SEATS_PER_COMMAND) {
            rejectCommand(tag, "seats must name at most " + MAX_SEATS_PER_COMMAND + " seats, got " + seatCount);
        } else if (admitCommand(tag)) {
            buffer.addCommand(tag, requestIdHigh, requestIdLow, operationNumber, seats, seatCount, owner, ttlMillis);
            flushIfFull();
        }
    }
}
