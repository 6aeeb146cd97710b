package io.seatlog.storage;

import static io.seatlog.storage.StorageFiles.SNAPSHOT_DATA;

import io.seatlog.storage.StoredPart.Extent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Writes the new parts of one snapshot into the lowest blocks of the data file that the previous one does not use. */
final class PartWriter {
    // A log write that arrives during a snapshot waits for one step, but each step costs a sync. Large saves take
    // larger steps, so that they finish before the next one is due.
    private static final int MIN_STEP_BYTES = 128 << 10;
    private static final int MAX_STEP_BYTES = 1 << 20;
    private static final int TARGET_STEP_COUNT = 2048;
    private static final int URGENT_STEP_BYTES = 8 << 20;

    private final Disk disk;
    private final Runnable throttle;
    private final int blockBytes;
    private final BitSet usedBlocks = new BitSet();
    private final byte[] buffer;
    private int bufferedBytes;
    private int unsyncedBytes;
    private long bufferOffset;
    private int nextBlock;

    PartWriter(Disk disk, List<StoredPart> previousParts, long newBytes, boolean isUrgent, Runnable throttle) {
        this.throttle = throttle;
        this.disk = disk;
        this.blockBytes = disk.getBlockBytes();
        int stepBytes =
                isUrgent ? URGENT_STEP_BYTES : Math.clamp(newBytes / TARGET_STEP_COUNT, MIN_STEP_BYTES, MAX_STEP_BYTES);
        this.buffer = new byte[(int) Math.min(Blocks.roundUp(stepBytes, blockBytes), newBytes)];
        for (StoredPart part : previousParts) {
            for (Extent extent : part.extents()) {
                usedBlocks.set((int) (extent.offset() / blockBytes), (int) Math.ceilDiv(extent.getEnd(), blockBytes));
            }
        }
    }

    StoredPart writePart(byte[] part) {
        List<Extent> extents = new ArrayList<>(1);
        for (int done = 0; done < part.length; ) {
            nextBlock = usedBlocks.nextClearBit(nextBlock);
            long offset = (long) nextBlock * blockBytes;
            if (offset != bufferOffset + bufferedBytes || bufferedBytes == buffer.length) {
                writeBuffer();
                bufferOffset = offset;
            }
            int length = Math.min(blockBytes, part.length - done);
            System.arraycopy(part, done, buffer, bufferedBytes, length);
            Arrays.fill(buffer, bufferedBytes + length, bufferedBytes + blockBytes, (byte) 0);
            bufferedBytes += blockBytes;
            nextBlock++;
            done += length;
            if (!extents.isEmpty() && extents.getLast().getEnd() == offset) {
                Extent last = extents.removeLast();
                extents.add(new Extent(last.offset(), last.length() + length));
            } else {
                extents.add(new Extent(offset, length));
            }
        }
        return new StoredPart(StoredPart.computeChecksum(part), extents);
    }

    /** Makes all parts written so far durable. */
    void flush() {
        writeBuffer();
        disk.sync(SNAPSHOT_DATA);
    }

    private void writeBuffer() {
        if (bufferedBytes == 0) {
            return;
        }
        if (unsyncedBytes >= buffer.length) {
            disk.sync(SNAPSHOT_DATA);
            unsyncedBytes = 0;
        }
        throttle.run();
        disk.write(SNAPSHOT_DATA, bufferOffset, buffer, bufferedBytes);
        unsyncedBytes += bufferedBytes;
        bufferedBytes = 0;
    }
}
