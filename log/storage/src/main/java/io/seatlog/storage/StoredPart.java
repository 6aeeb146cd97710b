package io.seatlog.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The location of one snapshot part in the data file, and its checksum. */
record StoredPart(int checksum, List<Extent> extents) {
    record Extent(long offset, int length) {
        long getEnd() {
            return offset + length;
        }
    }

    static int computeChecksum(byte[] part) {
        var crc = new CRC32C();
        crc.update(part);
        return (int) crc.getValue();
    }

    /** Reads a snapshot manifest of format 1 or 2. */
    static List<StoredPart> decodeAll(ByteBuffer source) {
        List<StoredPart> parts = new ArrayList<>();
        for (int partCount = source.getInt(); partCount > 0; partCount--) {
            int checksum = source.getInt();
            List<Extent> extents = new ArrayList<>();
            for (int extentCount = source.getInt(); extentCount > 0; extentCount--) {
                extents.add(new Extent(source.getLong(), source.getInt()));
            }
            parts.add(new StoredPart(checksum, extents));
        }
        return parts;
    }

    int getLength() {
        return extents.stream().mapToInt(Extent::length).sum();
    }

    /** Returns the smallest file size that contains this part. */
    long getEnd() {
        return extents.stream().mapToLong(Extent::getEnd).max().orElse(0);
    }
}
