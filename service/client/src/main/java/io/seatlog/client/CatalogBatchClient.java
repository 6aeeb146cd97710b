package io.seatlog.client;

import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequest;
import io.seatlog.client.internal.CatalogClientCore;
import io.seatlog.client.internal.ReplicaSet;

/**
 * The low-level client for events and carts, for load generators and bulk loads. Most applications use {@link
 * CatalogClient} instead.
 */
public final class CatalogBatchClient extends StreamingClient {
    private final CatalogClientCore core;

    /** Starts to connect to all endpoints and returns at once. */
    public CatalogBatchClient(ClientOptions options, CatalogResultHandler handler) {
        this(options, handler, ReplicaSet.Order.LISTED);
    }

    /** Like the constructor, but prefers the endpoint with the shortest measured round trip to the first one. */
    public static CatalogBatchClient connectNearest(ClientOptions options, CatalogResultHandler handler) {
        return new CatalogBatchClient(options, handler, ReplicaSet.Order.MEASURED_ROUND_TRIP);
    }

    CatalogBatchClient(ClientOptions options, CatalogResultHandler handler, ReplicaSet.Order order) {
        super(options, CatalogGrpc.getSubmitStreamMethod());
        core = createCore((scheduler, random, channels) ->
                new CatalogClientCore(options, order, scheduler, random, channels, handler));
    }

    /**
     * Buffers one command; a full buffer is flushed. The handler gets exactly one result for it. Without {@link
     * #hasCapacity}, that result is {@code OVERLOADED}, before this method returns.
     *
     * @param tag any value, which the result repeats
     * @param requestIdHigh the most significant 64 bits of a UUIDv7
     * @throws IllegalStateException if the client is closed
     */
    public void submit(long tag, long requestIdHigh, long requestIdLow, CatalogRequest command) {
        checkOpen();
        core.submitCommand(tag, requestIdHigh, requestIdLow, command);
    }

    @Override
    CatalogClientCore getCore() {
        return core;
    }
}
