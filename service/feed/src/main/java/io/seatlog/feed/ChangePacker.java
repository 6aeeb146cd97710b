package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/**
 * A lossless encoding of a state machine's most frequent changes, which is part of the format of segments. One instance
 * either packs or unpacks the changes of one block, in their order, so a change can refer to the earlier ones.
 */
public interface ChangePacker {
    /**
     * Appends a change whose keys are not needed.
     *
     * @return false, without any output, if the encoding cannot restore the same bytes
     */
    boolean packChange(ByteReader payload, ByteReader result, ByteWriter output);

    /** Appends the next change of {@code input} to {@code payload} and {@code result}. */
    void unpackChange(ByteReader input, ByteWriter payload, ByteWriter result);
}
