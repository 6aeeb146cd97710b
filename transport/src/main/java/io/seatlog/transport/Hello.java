package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seatlog.transport.Transport.Lane;
import java.net.ProtocolException;
import java.util.UUID;

/** The first bytes on a connection, from the replica that connects. */
record Hello(int sender, Lane lane) {
    static final int BYTES = 41;
    private static final int MAGIC = 0x534c4f47;
    private static final int WIRE_VERSION = 1;

    static ByteBuf encode(TransportOptions options, int receiver, Lane lane) {
        return Unpooled.buffer(BYTES)
                .writeInt(MAGIC)
                .writeInt(WIRE_VERSION)
                .writeLong(options.clusterId().getMostSignificantBits())
                .writeLong(options.clusterId().getLeastSignificantBits())
                .writeLong(options.configurationFingerprint())
                .writeInt(options.self())
                .writeInt(receiver)
                .writeByte(lane.ordinal());
    }

    /** Reads {@link #BYTES} bytes and checks them against the receiver's {@code options}. */
    static Hello decode(ByteBuf input, TransportOptions options) throws ProtocolException {
        requireEqual("magic number", input.readInt(), MAGIC);
        requireEqual("wire version", input.readInt(), WIRE_VERSION);
        requireEqual("cluster ID", new UUID(input.readLong(), input.readLong()), options.clusterId());
        requireEqual("configuration fingerprint", input.readLong(), options.configurationFingerprint());
        int sender = input.readInt();
        if (sender < 0 || sender >= options.addresses().size() || sender == options.self()) {
            throw new ProtocolException("sender index is " + sender + ", expected the index of another replica");
        }
        requireEqual("receiver index", input.readInt(), options.self());
        int lane = input.readUnsignedByte();
        if (lane >= Lane.values().length) {
            throw new ProtocolException("lane is " + lane + ", expected less than " + Lane.values().length);
        }
        return new Hello(sender, Lane.values()[lane]);
    }

    private static <T> void requireEqual(String name, T actual, T expected) throws ProtocolException {
        if (!actual.equals(expected)) {
            throw new ProtocolException(name + " is " + actual + ", expected " + expected);
        }
    }
}
