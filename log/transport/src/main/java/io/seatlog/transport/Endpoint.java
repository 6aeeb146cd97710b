package io.seatlog.transport;

import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What all connections of one started transport share. {@code tls} is null for plaintext. */
record Endpoint(
        TransportOptions options,
        Carrier carrier,
        Network network,
        @Nullable PeerTls tls,
        EventLoops loops,
        FailureLog failureLog,
        PeerAddresses peerAddresses,
        TunnelRouter tunnels,
        LongAdder sentDatagramBytes,
        SendQueueBudget budget) {}
