package io.seatlog.reader;

import io.grpc.ManagedChannel;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.Endpoint;

/** A channel to a voter or another reader. */
record Connection(String name, ManagedChannel channel) implements AutoCloseable {
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    static Connection create(String name, Endpoint endpoint, ClientCredentials credentials) {
        return new Connection(
                name,
                credentials
                        .createChannelBuilder(endpoint.host(), endpoint.port())
                        .directExecutor()
                        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                        // A block has all changes of a rank.
                        .maxInboundMessageSize(Integer.MAX_VALUE)
                        .build());
    }

    /** Lets the open calls continue. */
    @Override
    public void close() {
        channel.shutdown();
    }
}
