package io.seatlog.storage;

import static io.seatlog.storage.StorageFiles.SNAPSHOT_DATA;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.storage.StoredPart.Extent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Writes parts into the lowest free blocks of the data file. */
final class PartWriter {
    // A log write that arrives during a snapshot waits for one step, but each step costs a sync. Large saves take
    // larger steps, so that they finish before the next one is due.
    private static final int MIN_STEP_BYTES = 128 << 10;
    private static final int MAX_STEP_BYTES = 1 << 20;
    private static final int TARGET_STEP_COUNT = 2048;
    private static final int URGENT_STEP_BYTES = 8 << 20;

    private final Disk disk;
    private final int blockBytes;
    private final BitSet usedBlocks = new BitSet();
    private byte[] buffer = new byte[0];
    private int bufferedBytes;
    private long bufferOffset;
    private long unsyncedBytes;
    private long bytesSinceCommit;
    private int nextBlock;

    PartWriter(Disk disk) {
        this.disk = disk;
        this.blockBytes = disk.getBlockBytes();
    }

    /** Frees all blocks except those of {@code parts}. No manifest may name any other. */
    void retainParts(Collection<StoredPart> parts) {
        usedBlocks.clear();
        for (StoredPart part : parts) {
            for (Extent extent : part.extents()) {
                usedBlocks.set((int) (extent.offset() / blockBytes), (int) Math.ceilDiv(extent.getEnd(), blockBytes));
            }
        }
        nextBlock = 0;
        bytesSinceCommit = 0;
    }

    /** The parts are readable on return, and durable after {@link #syncParts}. */
    List<StoredPart> writeParts(List<byte[]> parts, WritePace pace) {
        long newBytes = parts.stream()
                .mapToLong(part -> Blocks.roundUp(part.length, blockBytes))
                .sum();
        bytesSinceCommit += newBytes;
        int stepBytes = pace.isUrgent()
                ? URGENT_STEP_BYTES
                : Blocks.roundUp(
                        Math.clamp(bytesSinceCommit / TARGET_STEP_COUNT, MIN_STEP_BYTES, MAX_STEP_BYTES), blockBytes);
        int maxBufferedBytes = (int) Math.min(Math.min(stepBytes, MAX_STEP_BYTES), newBytes);
        if (buffer.length < maxBufferedBytes) {
            buffer = new byte[maxBufferedBytes];
        }
        Runnable flushBuffer = () -> writeBuffer(stepBytes, pace.throttle());
        List<StoredPart> locations = parts.stream()
                .map(part -> bufferPart(part, maxBufferedBytes, flushBuffer))
                .toList();
        flushBuffer.run();
        return locations;
    }

    void syncParts() {
        if (unsyncedBytes > 0) {
            disk.sync(SNAPSHOT_DATA);
            unsyncedBytes = 0;
        }
    }

    private StoredPart bufferPart(byte[] part, int maxBufferedBytes, Runnable flushBuffer) {
        List<Extent> extents = new ArrayList<>(1);
        for (int done = 0; done < part.length; ) {
            nextBlock = usedBlocks.nextClearBit(nextBlock);
            long offset = (long) nextBlock * blockBytes;
            if (offset != bufferOffset + bufferedBytes || bufferedBytes == maxBufferedBytes) {
                flushBuffer.run();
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

    private void writeBuffer(int stepBytes, Runnable throttle) {
        if (bufferedBytes == 0) {
            return;
        }
        if (unsyncedBytes >= stepBytes) {
            syncParts();
        }
        throttle.run();
        disk.write(SNAPSHOT_DATA, bufferOffset, buffer, bufferedBytes);
        unsyncedBytes += bufferedBytes;
        bufferedBytes = 0;
    }
}
