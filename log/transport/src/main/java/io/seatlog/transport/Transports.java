package io.seatlog.transport;

/**
 * Creates transports. None opens a socket or starts a thread before {@link Transport#start}. Each method throws
 * IllegalArgumentException if the credentials are unusable, or are null and an address is not a loopback address.
 */
public final class Transports {
    private Transports() {}

    public static Transport create(TransportOptions options) {
        return create(options, Carrier.AUTO);
    }

    public static Transport create(TransportOptions options, Carrier carrier) {
        return new NettyTransport(options, carrier, Network.REAL);
    }

    /** Adds {@code emulation} to what this replica receives. All replicas must run on one machine. */
    public static Transport createEmulated(TransportOptions options, NetworkEmulation emulation) {
        return createEmulated(options, Carrier.AUTO, emulation);
    }

    public static Transport createEmulated(TransportOptions options, Carrier carrier, NetworkEmulation emulation) {
        return new NettyTransport(
                options,
                carrier == Carrier.AUTO ? Carrier.UDP : carrier,
                new EmulatedNetwork(options.self(), carrier, emulation));
    }
}
