package io.seatlog.transport;

import java.net.InetSocketAddress;

/** What carries the messages that a replica sends. Connection setup uses TCP, or a tunnel over a one-way link. */
public enum Carrier {
    /** TCP to a loopback address, where it is cheaper and no packet is lost, and UDP to any other or under emulation. */
    AUTO,
    /** For networks that block UDP. Each lost packet stalls the link for a round trip: journal/peer-transport.md. */
    TCP,
    /** Datagrams with forward error correction, also on loopback. */
    UDP;

    boolean usesDatagrams(InetSocketAddress peerAddress) {
        return this == UDP || (this == AUTO && !TransportOptions.isLoopback(peerAddress));
    }
}
