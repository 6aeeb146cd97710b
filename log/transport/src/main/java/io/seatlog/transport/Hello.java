package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seatlog.transport.Transport.Lane;
import java.net.ProtocolException;
import java.util.UUID;

/**
 * The first bytes on a connection, from the replica that connects.
 *
 * @param streamId the ID of the datagram stream that carries the connection's messages, or {@link #NO_STREAM}
 */
record Hello(int sender, Lane lane, long streamId) {
    static final long NO_STREAM = 0;
    static final int BYTES = 49;
    private static final int MAGIC = 0x534c4f47;
    private static final int WIRE_VERSION = 7;

    LinkKey getLinkKey() {
        return new LinkKey(sender, lane);
    }

    static ByteBuf encode(TransportOptions options, int receiver, Lane lane, long streamId) {
        return Unpooled.buffer(BYTES)
                .writeInt(MAGIC)
                .writeInt(WIRE_VERSION)
                .writeLong(options.clusterId().getMostSignificantBits())
                .writeLong(options.clusterId().getLeastSignificantBits())
                .writeLong(options.configurationFingerprint())
                .writeInt(options.self())
                .writeInt(receiver)
                .writeByte(lane.ordinal())
                .writeLong(streamId);
    }

    /** Reads {@link #BYTES} bytes and checks them against the receiver's options and {@code peers}. */
    static Hello decode(ByteBuf input, PeerAddresses peers) throws ProtocolException {
        TransportOptions options = peers.getOptions();
        requireEqual("magic number", input.readInt(), MAGIC);
        requireEqual("wire version", input.readInt(), WIRE_VERSION);
        requireEqual("cluster ID", new UUID(input.readLong(), input.readLong()), options.clusterId());
        long fingerprint = input.readLong();
        if (fingerprint != options.configurationFingerprint()) {
            options.fingerprintListener().accept(fingerprint);
        }
        requireEqual(
                "a setting that replicas must share differs: configuration fingerprint",
                fingerprint,
                options.configurationFingerprint());
        int sender = input.readInt();
        if (!peers.acceptsSender(sender)) {
            throw new ProtocolException(
                    "sender index is " + sender + ", expected the ID of another replica that has not been removed");
        }
        requireEqual("receiver index", input.readInt(), options.self());
        int lane = input.readUnsignedByte();
        if (lane >= Lane.values().length) {
            throw new ProtocolException("lane is " + lane + ", expected less than " + Lane.values().length);
        }
        return new Hello(sender, Lane.values()[lane], input.readLong());
    }

    private static <T> void requireEqual(String name, T actual, T expected) throws ProtocolException {
        if (!actual.equals(expected)) {
            throw new ProtocolException(name + " is " + actual + ", expected " + expected);
        }
    }
}
