package io.seatlog.client;

import java.time.Duration;

/**
 * The gRPC address of one replica.
 *
 * @param emulatedRoundTrip for benchmarks on one machine: the client delays each direction by half of it
 */
public record Endpoint(String host, int port, Duration emulatedRoundTrip) {
    public Endpoint {
        if (host.isBlank()) {
            throw new IllegalArgumentException("host must not be blank, got '" + host + "'");
        }
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("port must be from 1 to 65535, got " + port);
        }
        if (emulatedRoundTrip.isNegative()) {
            throw new IllegalArgumentException("emulatedRoundTrip must not be negative, got " + emulatedRoundTrip);
        }
    }

    public Endpoint(String host, int port) {
        this(host, port, Duration.ZERO);
    }
}
