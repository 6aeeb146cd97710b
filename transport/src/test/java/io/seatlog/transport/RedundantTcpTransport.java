package io.seatlog.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Candidate: each message goes over {@code copies} of many TCP connections, and the first copy to arrive counts. */
final class RedundantTcpTransport implements Transport {
    private final List<Transport> parts;
    private final int copies;
    private final AtomicInteger cursor = new AtomicInteger();

    RedundantTcpTransport(TransportOptions options, int connectionCount, int copies) {
        this.copies = copies;
        parts = IntStream.range(0, connectionCount)
                .mapToObj(part -> Transports.create(
                        new TransportOptions(
                                options.clusterId(),
                                0,
                                options.self(),
                                options.addresses().stream()
                                        .map(base -> new InetSocketAddress(base.getAddress(), base.getPort() + 10 * part))
                                        .toList(),
                                options.credentials()),
                        Carrier.TCP))
                .toList();
    }

    @Override
    public void start(Receiver receiver) {
        parts.forEach(part -> part.start(receiver));
    }

    @Override
    public void send(int peer, Lane lane, byte[] message) {
        for (int copy = 0; copy < copies; copy++) {
            parts.get(Math.floorMod(cursor.getAndIncrement(), parts.size())).send(peer, lane, message);
        }
    }

    @Override
    public void close() {
        parts.forEach(Transport::close);
    }
}
