package io.seatlog.transport.relay;

import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.relay.RelayFrame.Probe;
import io.seatlog.transport.relay.RelayFrame.Reports;
import io.seatlog.transport.relay.RelayFrame.Routed;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The wire format of a {@link RelayFrame}: a zero byte, a type, and the fields, big-endian. {@link MemberRelay} uses the type's upper six bits. */
final class RelayCodec {
    private static final byte MARKER = 0;
    private static final byte ROUTED_TYPE = 0;
    private static final byte REPORTS_TYPE = 1;
    private static final byte PROBE_TYPE = 2;
    private static final List<Lane> LANES = List.of(Lane.values());
    private static final List<LinkState> STATES = List.of(LinkState.values());

    private RelayCodec() {}

    static boolean isFrame(byte[] bytes) {
        return bytes.length > 0 && bytes[0] == MARKER;
    }

    static byte[] encodeRouted(Route route, Lane lane, byte[] message) {
        ByteBuffer output = ByteBuffer.allocate(4 + route.replicas().size() + message.length)
                .put(MARKER)
                .put(ROUTED_TYPE)
                .put((byte) LANES.indexOf(lane))
                .put((byte) route.getHopCount());
        route.replicas().forEach(replica -> output.put(replica.byteValue()));
        return output.put(message).array();
    }

    static byte[] encodeProbe(Probe probe) {
        return encodeLinkFrame(PROBE_TYPE, probe, List.of());
    }

    static byte[] encodeReports(Probe probe, List<LinkReport> reports) {
        return encodeLinkFrame(REPORTS_TYPE, probe, reports);
    }

    private static byte[] encodeLinkFrame(byte type, Probe probe, List<LinkReport> reports) {
        int reportBytes = Long.BYTES + reports.size() * (1 + Long.BYTES);
        ByteBuffer output = ByteBuffer.allocate(2 + Integer.BYTES + Long.BYTES + reports.size() * reportBytes)
                .put(MARKER)
                .put(type)
                .putInt(probe.number())
                .putLong(probe.sentMicros());
        for (LinkReport report : reports) {
            output.putLong(report.sequence());
            for (LinkReport.Link link : report.links()) {
                output.put((byte) STATES.indexOf(link.state())).putLong(link.skewedCostMicros());
            }
        }
        return output.array();
    }

    /** @throws IllegalArgumentException if {@code frame} is malformed */
    static RelayFrame decodeFrame(byte[] frame, int replicaCount) {
        ByteBuffer input = ByteBuffer.wrap(frame).position(1);
        try {
            return switch (readIndex(input, "type", PROBE_TYPE + 1)) {
                case ROUTED_TYPE -> readRouted(input, replicaCount);
                case REPORTS_TYPE -> readReports(input, replicaCount);
                default -> readProbe(input);
            };
        } catch (BufferUnderflowException exception) {
            throw new IllegalArgumentException("relay frame is truncated after " + frame.length + " bytes", exception);
        }
    }

    private static Routed readRouted(ByteBuffer input, int replicaCount) {
        Lane lane = LANES.get(readIndex(input, "lane", LANES.size()));
        int hopCount = readIndex(input, "hop count", replicaCount);
        List<Integer> replicas = new ArrayList<>(hopCount + 1);
        while (replicas.size() <= hopCount) {
            int replica = readIndex(input, "replica", replicaCount);
            if (replicas.contains(replica)) {
                throw new IllegalArgumentException("relay frame's route contains replica " + replica + " twice");
            }
            replicas.add(replica);
        }
        return new Routed(new Route(replicas), lane, input);
    }

    private static Probe readProbe(ByteBuffer input) {
        return new Probe(input.getInt(), input.getLong());
    }

    private static Reports readReports(ByteBuffer input, int replicaCount) {
        Probe probe = readProbe(input);
        List<LinkReport> reports = new ArrayList<>(replicaCount);
        while (reports.size() < replicaCount) {
            long sequence = input.getLong();
            List<LinkReport.Link> links = new ArrayList<>(replicaCount);
            while (links.size() < replicaCount) {
                LinkState state = STATES.get(readIndex(input, "link state", STATES.size()));
                links.add(new LinkReport.Link(state, input.getLong()));
            }
            reports.add(new LinkReport(sequence, links));
        }
        if (input.hasRemaining()) {
            throw new IllegalArgumentException(input.remaining() + " bytes follow the last report of a relay frame");
        }
        return new Reports(probe, reports);
    }

    private static int readIndex(ByteBuffer input, String field, int count) {
        int index = Byte.toUnsignedInt(input.get());
        if (index >= count) {
            throw new IllegalArgumentException(
                    "relay frame's " + field + " is " + index + ", expected 0 to " + (count - 1));
        }
        return index;
    }
}
