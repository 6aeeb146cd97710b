package io.seatlog.transport.datagram;

import javax.crypto.SecretKey;

/** Identifies a stream. Its packet keys derive from {@code secret}, which no other stream may use. */
public record StreamKey(long streamId, SecretKey secret) {
    public static final int SECRET_BYTES = 32;
}
