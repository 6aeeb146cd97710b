package io.seatlog.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of a log segment. Each 512-byte sector holds: tag, offset of its group, payload, CRC32C, tag.
 *
 * <p>The tag is the lower half of the segment ID. A write that reached only part of a sector leaves an old tag at one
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
    void seal(ByteBuffer buffer, int index, long segmentId, int groupOffset) {
        int tag = (int) segmentId;
        buffer.putInt(index, tag);
        buffer.putInt(index + GROUP_OFFSET_INDEX, groupOffset);
        buffer.putInt(index + CHECKSUM_INDEX, computeChecksum(buffer, index, segmentId, groupOffset + index));
        buffer.putInt(index + END_TAG_INDEX, tag);
    }

    /** Classifies the sector at {@code offset} of {@code segment}, whose index 0 is at {@code startOffset} of the file. */
    State classify(ByteBuffer segment, int offset, long segmentId, int startOffset) {
        int tag = (int) segmentId;
        boolean startsWithTag = segment.getInt(offset) == tag;
        boolean endsWithTag = segment.getInt(offset + END_TAG_INDEX) == tag;
        if (!startsWithTag && !endsWithTag) {
            return State.UNWRITTEN;
        }
        if (segment.getInt(offset + CHECKSUM_INDEX)
                == computeChecksum(segment, offset, segmentId, startOffset + offset)) {
            return State.VALID;
        }
        return startsWithTag && endsWithTag ? State.DAMAGED : State.UNWRITTEN;
    }

    static int getGroupOffset(ByteBuffer segment, int offset) {
        return segment.getInt(offset + GROUP_OFFSET_INDEX);
    }

    // Mixing in the segment ID and the file offset rejects a sector from an earlier use of the file or from another
    // offset.
    private int computeChecksum(ByteBuffer buffer, int index, long segmentId, int fileOffset) {
        crc.reset();
        crc.update(
                buffer.array(), buffer.arrayOffset() + index + GROUP_OFFSET_INDEX, CHECKSUM_INDEX - GROUP_OFFSET_INDEX);
        return (int) crc.getValue()
                ^ (int) segmentId
                ^ (int) (segmentId >>> Integer.SIZE)
                ^ Integer.reverse(fileOffset);
    }
}
