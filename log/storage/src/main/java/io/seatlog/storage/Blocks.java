package io.seatlog.storage;

import static com.google.common.base.Preconditions.checkArgument;

/** Block alignment arithmetic. */
final class Blocks {
    private Blocks() {}

    static int roundUp(int byteCount, int blockBytes) {
        return Math.ceilDiv(byteCount, blockBytes) * blockBytes;
    }

    static void checkAligned(long offset, int length, int blockBytes) {
        checkArgument(
                offset % blockBytes == 0 && length % blockBytes == 0,
                "offset %s and length %s must be multiples of the block size %s",
                offset,
                length,
                blockBytes);
    }
}
