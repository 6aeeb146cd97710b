package io.seatlog.transport.relay;

import io.seatlog.transport.Transport;

/** The direct links from one replica to its peers. */
public interface Links {
    /** Has the contract of {@link Transport#send}. */
    void send(int peer, Transport.Lane lane, byte[] bytes);
}
