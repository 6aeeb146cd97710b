package io.seatlog.catalog.state;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * The bought seats of each (owner, limit group), under the owner's key. They outlive transfers and archiving, unlike the {@link HeldCharges}.
 *
 * <p>Each of the {@link Segments} starts with its size. An entry is two words with parity bits: the owner, and then the
 * group's slot and the count.
 */
final class LimitCounts implements RecordTable {
    /** What one more entry takes while the segments double, and its mark for the next checkpoint. */
    static final int MAX_BYTES_PER_COUNT = 80;

    private static final int COUNT_BITS = 19;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

    private static final int GROUP_SHIFT = COUNT_BITS;
    private static final int HEADER_WORDS = 2;
    private static final int MIN_CAPACITY = 4;

    private final LimitGroups groups;

    /** Stands for all unused segments, and is too small for an entry. */
    private final long[] emptySegment = new long[HEADER_WORDS + 2];

    private long[][] segments;
    private int partitionCount;

    /** The owner and the group's slot of each change of a bought count. A repetition only repeats the record. */
    private final LongStack changedKeys = new LongStack();

    private final BlockWriter blocks = new BlockWriter(Segments.SHARD_COUNT);
    private final Prefetching prefetching = new Prefetching();
    private final LongAdder allocatedBytes = new LongAdder();

    LimitCounts(LimitGroups groups, TableSizes sizes) {
        this.groups = groups;
        segments = new long[sizes.segmentCount()][];
        partitionCount = sizes.countPartitionCount();
        clearRecords();
    }

    long getAllocatedBytes() {
        return allocatedBytes.sum() + changedKeys.getAllocatedBytes();
    }

    int getBoughtCount(long owner, int groupSlot) {
        long[] segment = segments[getSegmentIndex(owner)];
        return getBoughtCount(Parity.getLong(segment, findPosition(segment, owner, groupSlot) + 1));
    }

    /** Loads the segments' headers, and then their entries. A probe often continues in the next line. */
    long loadEntries(int[] ownerHashes, int[] groupSlots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += segments[ownerHashes[index] & (segments.length - 1)].length;
        }
        int[] homes = new int[count];
        for (int index = 0; index < count; index++) {
            long[] segment = segments[ownerHashes[index] & (segments.length - 1)];
            homes[index] = computeHome(segment, ownerHashes[index], groupSlots[index]);
        }
        for (int index = 0; index < count; index++) {
            long[] segment = segments[ownerHashes[index] & (segments.length - 1)];
            sum += segment[homes[index]]
                    + segment[Math.min(homes[index] + Prefetching.LINE_WORDS - 1, segment.length - 1)];
        }
        return sum;
    }

    /** Like {@link #loadEntries} for one owner. */
    long loadOwnerEntries(long owner, int[] groupSlots, int count) {
        long[] segment = segments[getSegmentIndex(owner)];
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += segment[computeHome(segment, IdHashes.hashId(owner), groupSlots[index])];
        }
        return sum;
    }

    /** The caller must also call {@link #markCount}. */
    void addBoughtSeats(long owner, int groupSlot, int difference) {
        if (!groups.isRetired(groupSlot)) {
            changeEntry(owner, groupSlot, difference);
        }
    }

    void markCount(long owner, int groupSlot) {
        changedKeys.pushValue(owner);
        changedKeys.pushValue(groupSlot);
    }

    private void changeEntry(long owner, int groupSlot, int difference) {
        long[] segment = ensureCapacity(getSegmentIndex(owner));
        int position = findPosition(segment, owner, groupSlot);
        long value = Parity.getLong(segment, position + 1);

        long boughtCount = getBoughtCount(value) + (long) difference;
        if ((boughtCount & ~COUNT_MASK) != 0) {
            throw new IllegalStateException("owner %d would have  %d bought seats in limit group %d"
                    .formatted(owner, boughtCount, groups.getId(groupSlot)));
        }
        Parity.addLong(segment, 0, value == 0 ? 1 : 0);
        Parity.setLong(segment, position, owner);

        setValue(segment, position, (long) groupSlot << GROUP_SHIFT | boughtCount);
        if (boughtCount == 0) {
            shrinkSegment(getSegmentIndex(owner));
        }
    }

    /** Removes the entry if it has no count. */
    private void setValue(long[] segment, int position, long value) {
        if ((value & ((1L << GROUP_SHIFT) - 1)) != 0) {
            Parity.setLong(segment, position + 1, value);
            return;
        }
        Parity.addLong(segment, 0, -1);
        int mask = 2 * getCapacity(segment) - 1;
        int gap = position;
        for (int next = getNextPosition(segment, gap); segment[next] != 0; next = getNextPosition(segment, next)) {
            int ownerHash = IdHashes.hashId(Parity.getLong(segment, next));
            int home = computeHome(segment, ownerHash, getGroupSlot(Parity.getLong(segment, next + 1)));
            if (((next - home) & mask) >= ((next - gap) & mask)) {
                segment[gap] = segment[next];
                segment[gap + 1] = segment[next + 1];
                gap = next;
            }
        }
        segment[gap] = 0;
        segment[gap + 1] = 0;
    }

    private static int getBoughtCount(long value) {
        return (int) value & COUNT_MASK;
    }

    private static int getGroupSlot(long value) {
        return (int) (value >>> GROUP_SHIFT);
    }

    private int getSegmentIndex(long owner) {
        return IdHashes.hashId(owner) & (segments.length - 1);
    }

    private static int getCapacity(long[] segment) {
        return (segment.length - HEADER_WORDS) >>> 1;
    }

    private static int computeHome(long[] segment, int ownerHash, int groupSlot) {
        return HEADER_WORDS
                + 2 * Segments.computeHome((long) groupSlot << Integer.SIZE | ownerHash, getCapacity(segment));
    }

    private static int getNextPosition(long[] segment, int position) {
        return position + 2 == segment.length ? HEADER_WORDS : position + 2;
    }

    private static int findPosition(long[] segment, long owner, int groupSlot) {
        int position = computeHome(segment, IdHashes.hashId(owner), groupSlot);
        for (; ; position = getNextPosition(segment, position)) {
            long storedOwner = Parity.getLong(segment, position);
            if (storedOwner == 0
                    || (storedOwner == owner && getGroupSlot(Parity.getLong(segment, position + 1)) == groupSlot)) {
                return position;
            }
        }
    }

    /** Drops the counts of retired groups. They need no tombstones: after a restore, they are dropped again. */
    void removeRetiredCounts(int partition) {
        for (int index = partition; index < segments.length; index += partitionCount) {
            removeCounts(segments[index], groups::isRetired);
            shrinkSegment(index);
        }
    }

    int getSegmentCount() {
        return segments.length;
    }

    /** Frees the counts that the restored deltas have for groups which have retired since. Threads may pass different segments. */
    void finishRestore(int segmentIndex) {
        removeObsoleteCounts(segments[segmentIndex]);
        shrinkSegment(segmentIndex);
    }

    private void removeObsoleteCounts(long[] segment) {
        if (groups.hasObsoleteGroups()) {
            removeCounts(segment, groups::isObsolete);
        }
    }

    private void removeCounts(long[] segment, IntPredicate isGroupRemoved) {
        for (int position = HEADER_WORDS; position < segment.length; position += 2) {
            while (segment[position + 1] != 0
                    && isGroupRemoved.test(getGroupSlot(Parity.getLong(segment, position + 1)))) {
                setValue(segment, position, 0);
            }
        }
    }

    void growSegments(TableSizes sizes) {
        partitionCount = sizes.countPartitionCount();
        int segmentCount = sizes.segmentCount();
        long[][] oldSegments = segments;
        if (segmentCount == oldSegments.length) {
            return;
        }
        segments = new long[segmentCount][];
        clearSegments();
        for (int index = 0; index < oldSegments.length; index++) {
            long[] oldSegment = oldSegments[index];
            // The heap need not hold both tables.
            oldSegments[index] = new long[0];
            for (int position = HEADER_WORDS; position < oldSegment.length; position += 2) {
                long owner = Parity.getLong(oldSegment, position);
                if (owner != 0) {
                    long[] segment = ensureCapacity(getSegmentIndex(owner));
                    copyEntry(oldSegment, position, segment);
                    Parity.addLong(segment, 0, 1);
                }
            }
        }
    }

    private static void copyEntry(long[] source, int position, long[] target) {
        int groupSlot = getGroupSlot(Parity.getLong(source, position + 1));
        System.arraycopy(
                source, position, target, findPosition(target, Parity.getLong(source, position), groupSlot), 2);
    }

    /** Returns a segment with a capacity for one more entry. */
    private long[] ensureCapacity(int segmentIndex) {
        long[] segment = segments[segmentIndex];
        return isFull(segmentIndex)
                ? resizeSegment(segmentIndex, Math.max(MIN_CAPACITY, 2 * getCapacity(segment)))
                : segment;
    }

    private boolean isFull(int segmentIndex) {
        long[] segment = segments[segmentIndex];
        return Segments.isFull(Parity.getLong(segment, 0), getCapacity(segment), segmentIndex);
    }

    private void shrinkSegment(int segmentIndex) {
        long[] segment = segments[segmentIndex];
        int capacity = getCapacity(segment);
        while (Segments.isSparse(Parity.getLong(segment, 0), capacity)) {
            capacity /= 2;
        }
        if (capacity < getCapacity(segment)) {
            resizeSegment(segmentIndex, capacity);
        }
    }

    private long[] resizeSegment(int segmentIndex, int capacity) {
        long[] oldSegment = segments[segmentIndex];
        long[] segment = new long[HEADER_WORDS + 2 * capacity];
        segment[0] = oldSegment[0];
        for (int oldPosition = HEADER_WORDS; oldPosition < oldSegment.length; oldPosition += 2) {
            if (oldSegment[oldPosition] != 0) {
                copyEntry(oldSegment, oldPosition, segment);
            }
        }
        segments[segmentIndex] = segment;
        allocatedBytes.add((long) Long.BYTES * (segment.length - oldSegment.length));
        return segment;
    }

    @Override
    public int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        for (int index = partition; index < segments.length; index += partitionCount) {
            writeSegment(segments[index], sink);
        }
        blocks.flushBlocks(sink);
    }

    /** Passes the group's ID and the count of each entry, except those of retired groups. */
    void visitCounts(ObjIntConsumer<Long> visitor) {
        for (long[] segment : segments) {
            for (int position = HEADER_WORDS; position < segment.length; position += 2) {
                long value = Parity.getLong(segment, position + 1);
                if (getBoughtCount(value) > 0 && !groups.isRetired(getGroupSlot(value))) {
                    visitor.accept(groups.getId(getGroupSlot(value)), getBoughtCount(value));
                }
            }
        }
    }

    private void writeSegment(long[] segment, BlockSink sink) {
        for (int position = HEADER_WORDS; position < segment.length; position += 2) {
            long value = Parity.getLong(segment, position + 1);
            if (getBoughtCount(value) > 0 && !groups.isRetired(getGroupSlot(value))) {
                writeRecord(sink, Parity.getLong(segment, position), getGroupSlot(value), getBoughtCount(value));
            }
        }
    }

    private void writeRecord(BlockSink sink, long owner, int groupSlot, int boughtCount) {
        ByteWriter output = blocks.startRecord(Segments.getShard(IdHashes.hashId(owner)), sink);
        output.writeVarint(owner);
        output.writeSignedVarint(groups.getId(groupSlot));
        output.writeVarint(boughtCount);
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        long[] owners = new long[Prefetching.WINDOW_SIZE];
        int[] ownerHashes = new int[owners.length];
        int[] groupSlots = new int[owners.length];
        while (!changedKeys.isEmpty() && !blocks.isFull()) {
            int count = Math.min(owners.length, changedKeys.getSize() / 2);
            for (int index = 0; index < count; index++) {
                groupSlots[index] = (int) changedKeys.popValue();
                owners[index] = changedKeys.popValue();
                ownerHashes[index] = IdHashes.hashId(owners[index]);
            }
            prefetching.consumeSum(loadEntries(ownerHashes, groupSlots, count));
            for (int index = 0; index < count; index++) {
                if (!groups.isRetired(groupSlots[index])) {
                    writeRecord(
                            sink, owners[index], groupSlots[index], getBoughtCount(owners[index], groupSlots[index]));
                }
            }
        }
        blocks.flushBlocks(sink);
        return changedKeys.isEmpty();
    }

    @Override
    public void discardChanges() {
        changedKeys.clearValues();
    }

    @Override
    public void clearRecords() {
        changedKeys.clearValues();
        clearSegments();
    }

    private void clearSegments() {
        Arrays.fill(segments, emptySegment);
        allocatedBytes.reset();
    }

    @Override
    public void restoreBlock(ByteReader block) {
        restoreBlock(0, block, _ -> true);
    }

    @Override
    public void restoreBlock(int shard, ByteReader block, IntPredicate isPartitionNeeded) {
        long[] owners = new long[Prefetching.WINDOW_SIZE];
        int[] ownerHashes = new int[owners.length];
        int[] groupSlots = new int[owners.length];
        int[] boughtCounts = new int[owners.length];

        while (block.getRemaining() > 0) {
            int count = 0;
            while (count < owners.length && block.getRemaining() > 0) {
                owners[count] = block.readVarint();
                ownerHashes[count] = IdHashes.hashId(owners[count]);
                if (isPartitionNeeded.test(ownerHashes[count] & (segments.length - 1) & (partitionCount - 1))) {
                    groupSlots[count] = groups.getOrCreateSlot(block.readSignedVarint());
                    boughtCounts[count++] = (int) block.readVarint();
                } else {
                    block.skipVarints(2);
                }
            }
            prefetching.consumeSum(loadEntries(ownerHashes, groupSlots, count));
            for (int index = 0; index < count; index++) {
                if (groups.isObsolete(groupSlots[index])) {
                    continue;
                }
                prepareSegment(getSegmentIndex(owners[index]));
                changeEntry(
                        owners[index],
                        groupSlots[index],
                        boughtCounts[index] - getBoughtCount(owners[index], groupSlots[index]));
            }
        }
    }

    /** Avoids a rehash in a restore; see {@link CartIndex#presizeSegment}. */
    private void prepareSegment(int segmentIndex) {
        if (segments[segmentIndex] == emptySegment) {
            long entryCount = Parity.getLong(segments[Segments.getPreviousSegment(segmentIndex, segments.length)], 0);
            resizeSegment(segmentIndex, Segments.computeCapacity(entryCount, MIN_CAPACITY, segmentIndex));
        } else if (isFull(segmentIndex)) {
            removeObsoleteCounts(segments[segmentIndex]);
        }
    }
}
