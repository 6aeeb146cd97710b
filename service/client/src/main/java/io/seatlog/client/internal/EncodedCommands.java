package io.seatlog.client.internal;

import com.google.protobuf.ByteString;

/** The encoded commands of one flush, as a batch message without its first sequence number. */
interface EncodedCommands {
    ByteString getMessage();

    /** Returns the message with only the commands at {@code indexes}, which ascend. */
    ByteString selectCommands(int[] indexes);
}
