package io.seatlog.transport;

/** Creates transports. None opens a socket or starts a thread before {@link Transport#start}. */
public final class Transports {
    private Transports() {}

    public static Transport create(TransportOptions options) {
        return new TcpTransport(options, DirectDelivery::new);
    }

    /** Adds {@code emulation} to what this replica receives. All replicas must run on one machine. */
    public static Transport createEmulated(TransportOptions options, NetworkEmulation emulation) {
        if (emulation.getReplicaCount() != options.addresses().size()) {
            throw new IllegalArgumentException("roundTripMillis has " + emulation.getReplicaCount()
                    + " rows, expected one for each of " + options.addresses().size() + " addresses");
        }
        return new TcpTransport(
                options, receiver -> new EmulatedDelivery(options.self(), emulation, new DirectDelivery(receiver)));
    }
}
