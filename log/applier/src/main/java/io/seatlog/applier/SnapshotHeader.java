package io.seatlog.applier;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckValues;
import java.util.List;

/**
 * The first part of an applier's snapshot.
 *
 * @param isUnchecked whether the snapshot is from a release without check values
 * @param firstChunkIndex the index of the table's first part; those of the state machine precede it
 * @param replayedEndNumber see {@link DeduplicationTable#isReplayed}; encoded only if it is not 0
 */
record SnapshotHeader(
        boolean isUnchecked,
        long retryWindowMicros,
        long firstRetainedNumber,
        int firstChunkIndex,
        BucketRanges expiredBuckets,
        BucketRanges rewoundBuckets,
        long replayedEndNumber) {
    /**
     * Versions 1 and 2 have no check values, and version 1 no record of the buckets that have expired. There is no
     * version 3, which one flipped bit would turn into either.
     */
    private static final int FORMAT_VERSION = 4;

    SnapshotHeader withFirstChunkIndex(int index) {
        return new SnapshotHeader(
                isUnchecked,
                retryWindowMicros,
                firstRetainedNumber,
                index,
                expiredBuckets,
                rewoundBuckets,
                replayedEndNumber);
    }

    byte[] encodeHeader() {
        var header = new ByteWriter(32);
        header.writeByte(FORMAT_VERSION);
        header.writeVarint(retryWindowMicros);
        header.writeVarint(firstRetainedNumber);
        header.writeVarint(firstChunkIndex - 1);
        expiredBuckets.encodeRanges(header);
        rewoundBuckets.encodeRanges(header);
        if (replayedEndNumber != 0) {
            header.writeVarint(replayedEndNumber);
        }
        return CheckValues.appendCheck(header.toByteArray());
    }

    static void verifyHeader(byte[] part) {
        CheckValues.removeCheck(part, "the header of a snapshot");
    }

    static SnapshotHeader decodeHeader(List<byte[]> parts) {
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("applier snapshot has no header");
        }
        ByteReader header = ByteReader.wrap(parts.getFirst());
        int version = header.readByte();
        if (version == FORMAT_VERSION) {
            verifyHeader(parts.getFirst());
        } else if (version != 1 && version != 2) {
            throw new IllegalArgumentException(
                    "applier snapshot format version is " + version + "; expected 1, 2 or " + FORMAT_VERSION);
        }
        long retryWindowMicros = header.readVarint();
        long firstRetainedNumber = header.readVarint();
        long stateMachinePartCount = header.readVarint();
        if (stateMachinePartCount < 0 || stateMachinePartCount >= parts.size()) {
            throw new IllegalArgumentException("applier snapshot has " + parts.size() + " parts, but its header lists "
                    + stateMachinePartCount + " more for the state machine");
        }
        return new SnapshotHeader(
                version != FORMAT_VERSION,
                retryWindowMicros,
                firstRetainedNumber,
                1 + (int) stateMachinePartCount,
                version == 1 ? BucketRanges.createPrefix(firstRetainedNumber) : BucketRanges.decodeRanges(header),
                version == 1 ? BucketRanges.EMPTY : BucketRanges.decodeRanges(header),
                header.getRemaining() > Integer.BYTES ? header.readVarint() : 0);
    }
}
