package io.seatlog.peer;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.Batch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of one Raft log entry. A follower forwards the same bytes, and the leader sets the timestamp in place.
 *
 * @param origin the index of the replica whose clients wait for the results
 * @param sequence identifies the entry at its origin
 */
record Entry(long timestampMicros, int origin, long sequence, Batch batch) {
    /** The first byte. It is negative, and so differs from that of every {@link TransportRpc} message. */
    private static final byte FORMAT_VERSION = -1;

    private static final int TIMESTAMP_OFFSET = 1;
    private static final int HEADER_BYTES = 2 + 2 * Long.BYTES + Integer.BYTES;

    static byte[] encodeBatches(int origin, long sequence, List<Batch> batches) {
        ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES
                        + batches.stream().mapToInt(Batch::getByteCount).sum())
                .put(FORMAT_VERSION)
                .putLong(0)
                .put((byte) origin)
                .putLong(sequence)
                .putInt(batches.stream().mapToInt(Batch::commandCount).sum());
        batches.forEach(batch -> output.put(batch.data()));
        return output.array();
    }

    static boolean isEntry(byte[] message) {
        return message.length >= HEADER_BYTES && message[0] == FORMAT_VERSION;
    }

    static ByteBuffer assignTimestamp(byte[] encodedEntry, long timestampMicros) {
        return ByteBuffer.wrap(encodedEntry).putLong(TIMESTAMP_OFFSET, timestampMicros);
    }

    /** Leaves the position of {@code data} unchanged, because the replicators share it. */
    static Entry decodeEntry(ByteBuffer data) {
        ByteBuffer input = data.duplicate();
        byte version = input.get();
        checkArgument(version == FORMAT_VERSION, "entry format version is %s; expected %s", version, FORMAT_VERSION);
        long timestampMicros = input.getLong();
        int origin = input.get();
        long sequence = input.getLong();
        int commandCount = input.getInt();
        byte[] commands = new byte[input.remaining()];
        input.get(commands);
        return new Entry(timestampMicros, origin, sequence, new Batch(commands, commandCount));
    }
}
