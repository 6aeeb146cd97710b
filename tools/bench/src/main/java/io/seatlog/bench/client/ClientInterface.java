package io.seatlog.bench.client;

/** The ways to submit a command to a replica. */
public enum ClientInterface {
    STREAM,
    UNARY,
    HTTP
}
