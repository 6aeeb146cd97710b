package io.seatlog.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of a log segment. Each 512-byte sector holds: tag, offset of its group, payload, CRC32C, tag.
 *
 * <p>The tag identifies one use of the segment file. A write that reached only part of a sector leaves an old tag at one
 * end, so two current tags around a wrong checksum are damage and not a torn write, even in the last group.
 */
final class Sectors {
    static final int SECTOR_BYTES = 512;
    static final int PAYLOAD_INDEX = 2 * Integer.BYTES;
    static final int PAYLOAD_BYTES = SECTOR_BYTES - 4 * Integer.BYTES;

    private static final int GROUP_OFFSET_INDEX = Integer.BYTES;
    private static final int CHECKSUM_INDEX = PAYLOAD_INDEX + PAYLOAD_BYTES;
    private static final int END_TAG_INDEX = CHECKSUM_INDEX + Integer.BYTES;

    enum State {
        VALID,
        UNWRITTEN,
        DAMAGED
    }

    private final CRC32C crc = new CRC32C();

    /** Frames the payload of the sector at {@code index}, for a group that starts at buffer index 0. */
    void seal(ByteBuffer buffer, int index, int tag, int groupOffset) {
        buffer.putInt(index, tag);
        buffer.putInt(index + GROUP_OFFSET_INDEX, groupOffset);
        buffer.putInt(index + CHECKSUM_INDEX, computeChecksum(buffer, index, tag, groupOffset + index));
        buffer.putInt(index + END_TAG_INDEX, tag);
    }

    /** Classifies the sector at {@code offset} of a whole segment. */
    State classify(ByteBuffer segment, int offset, int tag) {
        boolean startsWithTag = segment.getInt(offset) == tag;
        boolean endsWithTag = segment.getInt(offset + END_TAG_INDEX) == tag;
        if (!startsWithTag && !endsWithTag) {
            return State.UNWRITTEN;
        }
        if (segment.getInt(offset + CHECKSUM_INDEX) == computeChecksum(segment, offset, tag, offset)) {
            return State.VALID;
        }
        return startsWithTag && endsWithTag ? State.DAMAGED : State.UNWRITTEN;
    }

    static int getGroupOffset(ByteBuffer segment, int offset) {
        return segment.getInt(offset + GROUP_OFFSET_INDEX);
    }

    // Mixing in the tag and the file offset rejects a sector from an earlier use of the file or from another offset.
    private int computeChecksum(ByteBuffer buffer, int index, int tag, int fileOffset) {
        crc.reset();
        crc.update(
                buffer.array(), buffer.arrayOffset() + index + GROUP_OFFSET_INDEX, CHECKSUM_INDEX - GROUP_OFFSET_INDEX);
        return (int) crc.getValue() ^ tag ^ Integer.reverse(fileOffset);
    }
}
