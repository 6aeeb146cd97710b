package io.seatlog.transport;

import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.datagram.StreamPolicy;

record LinkKey(int peer, Lane lane) {
    StreamPolicy getStreamPolicy() {
        return lane == Lane.BULK ? StreamPolicy.BACKGROUND : StreamPolicy.URGENT;
    }
}
