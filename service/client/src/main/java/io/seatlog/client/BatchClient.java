package io.seatlog.client;

import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.internal.ReplicaSet;
import io.seatlog.client.internal.SeatClientCore;
import io.seatlog.client.internal.SeatCommandBuffer;

/**
 * The low-level client for numbered seats, which creates no object per command. Most applications use {@link SeatClient}
 * instead.
 */
public final class BatchClient extends StreamingClient {
    /** The most seats that one command may name. */
    public static final int MAX_SEATS_PER_COMMAND = SeatCommandBuffer.MAX_SEATS_PER_COMMAND;

    private final SeatClientCore core;

    /** Starts to connect to all endpoints and returns at once. */
    public BatchClient(ClientOptions options, ResultHandler handler) {
        this(options, handler, ReplicaSet.Order.LISTED);
    }

    /** Like the constructor, but prefers the endpoint with the shortest measured round trip to the first one. */
    public static BatchClient connectNearest(ClientOptions options, ResultHandler handler) {
        return new BatchClient(options, handler, ReplicaSet.Order.MEASURED_ROUND_TRIP);
    }

    BatchClient(ClientOptions options, ResultHandler handler, ReplicaSet.Order order) {
        super(options, SeatLogGrpc.getSubmitStreamMethod());
        core = createCore((scheduler, random, channels) ->
                new SeatClientCore(options, order, scheduler, random, channels, handler));
    }

    /**
     * Buffers one command; a full buffer is flushed. The handler gets exactly one result for it. Without {@link
     * #hasCapacity}, that result is {@code OVERLOADED}, before this method returns.
     *
     * @param tag any value, which the result repeats
     * @param requestIdHigh the most significant 64 bits of a UUIDv7
     * @param seats the first {@code seatCount} elements are copied, so the array can be reused
     * @param ttlMillis for {@code HOLD} and {@code EXTEND}; otherwise 0
     * @throws IllegalStateException if the client is closed
     */
    public void submit(
            long tag,
            long requestIdHigh,
            long requestIdLow,
            Operation operation,
            int[] seats,
            int seatCount,
            long owner,
            long ttlMillis) {
        checkOpen();
        core.submitCommand(tag, requestIdHigh, requestIdLow, operation, seats, seatCount, owner, ttlMillis);
    }

    @Override
    SeatClientCore getCore() {
        return core;
    }
}
