package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;
import java.util.Arrays;

/**
 * The held and the bought seats of each (owner, limit group), under the owner's key. A record has the bought seats, since
 * they outlive transfers and archiving; the held ones follow from the carts.
 *
 * <p>Each partition is a hash table with linear probing. An entry is two words with parity bits: the owner, and then the
 * group's slot, both counts and a change mark.
 */
final class LimitCounts implements RecordTable {
    private static final int COUNT_BITS = 19;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
    private static final long MARK = 1L << (2 * COUNT_BITS);
    private static final int GROUP_SHIFT = 2 * COUNT_BITS + 1;
    private static final long[] EMPTY_SEGMENT = new long[2];

    private final LimitGroups groups;
    private final long[][] segments;

    /** With parity bits, since a probe of a full segment would not end. */
    private final long[] sizes;

    /** The owner and the group's slot of each marked entry. */
    private final LongStack changedKeys = new LongStack();

    private final BlockWriter blocks = new BlockWriter();
    private long allocatedBytes;

    LimitCounts(LimitGroups groups, int partitionCount) {
        this.groups = groups;
        segments = new long[partitionCount][];
        sizes = new long[partitionCount];
        Arrays.fill(segments, EMPTY_SEGMENT);
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the bought and the held seats, including expired holds that were not credited yet. */
    int getTotalCount(long owner, int groupSlot) {
        long[] segment = segments[getPartition(owner)];
        long value = Parity.getLong(segment, findPosition(segment, owner, groupSlot) + 1);
        return getBoughtCount(value) + getHeldCount(value);
    }

    /** @param ownerHash see {@link CatalogKeys#hashId} */
    long prefetchEntry(int ownerHash, int groupSlot) {
        long[] segment = segments[getHashPartition(ownerHash)];
        return segment[combineHashes(ownerHash, groupSlot) & (segment.length - 1)];
    }

    void addCounts(long owner, int groupSlot, int heldDifference, int boughtDifference) {
        if (!groups.isRetired(groupSlot)) {
            changeEntry(owner, groupSlot, heldDifference, boughtDifference, boughtDifference != 0);
        }
    }

    private void changeEntry(long owner, int groupSlot, int heldDifference, int boughtDifference, boolean marks) {
        int partition = getPartition(owner);
        if (8 * (Parity.getLong(sizes, partition) + 1) > 3L * segments[partition].length) {
            rebuildSegment(partition, Math.max(16, 2 * segments[partition].length), false);
        }
        long[] segment = segments[partition];
        int position = findPosition(segment, owner, groupSlot);
        long value = Parity.getLong(segment, position + 1);
        long heldCount = getHeldCount(value) + (long) heldDifference;
        long boughtCount = getBoughtCount(value) + (long) boughtDifference;
        if (((heldCount | boughtCount) & ~COUNT_MASK) != 0) {
            throw new IllegalStateException("owner %d would have %d held and %d bought seats in limit group %d"
                    .formatted(owner, heldCount, boughtCount, groups.getId(groupSlot)));
        }
        if (marks && (value & MARK) == 0) {
            changedKeys.pushValue(owner);
            changedKeys.pushValue(groupSlot);
        }
        Parity.addLong(sizes, partition, value == 0 ? 1 : 0);
        Parity.setLong(segment, position, owner);
        long mark = marks ? MARK : value & MARK;
        setValue(partition, position, (long) groupSlot << GROUP_SHIFT | mark | heldCount << COUNT_BITS | boughtCount);
    }

    /** Removes the entry if it has no count and no mark. */
    private void setValue(int partition, int position, long value) {
        long[] segment = segments[partition];
        if ((value & ((1L << GROUP_SHIFT) - 1)) != 0) {
            Parity.setLong(segment, position + 1, value);
            return;
        }
        Parity.addLong(sizes, partition, -1);
        int mask = segment.length - 1;
        int gap = position;
        for (int next = (gap + 2) & mask; segment[next] != 0; next = (next + 2) & mask) {
            int home = hashKey(Parity.getLong(segment, next), getGroupSlot(Parity.getLong(segment, next + 1)));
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

    private static int getHeldCount(long value) {
        return (int) (value >>> COUNT_BITS) & COUNT_MASK;
    }

    private static int getGroupSlot(long value) {
        return (int) (value >>> GROUP_SHIFT);
    }

    private int getPartition(long owner) {
        return getHashPartition(CatalogKeys.hashId(owner));
    }

    private int getHashPartition(int ownerHash) {
        return (int) (((long) ownerHash * segments.length) >>> CatalogKeys.ID_HASH_BITS);
    }

    private static int hashKey(long owner, int groupSlot) {
        return combineHashes(CatalogKeys.hashId(owner), groupSlot);
    }

    private static int combineHashes(int ownerHash, int groupSlot) {
        return 2 * (ownerHash + CatalogKeys.hashId(groupSlot));
    }

    private static int findPosition(long[] segment, long owner, int groupSlot) {
        int mask = segment.length - 1;
        for (int position = hashKey(owner, groupSlot) & mask; ; position = (position + 2) & mask) {
            long storedOwner = Parity.getLong(segment, position);
            if (storedOwner == 0
                    || (storedOwner == owner && getGroupSlot(Parity.getLong(segment, position + 1)) == groupSlot)) {
                return position;
            }
        }
    }

    /** Drops the counts of retired groups. They need no tombstones: after a restore, they are dropped again. */
    void removeRetiredCounts(int partition) {
        if (Parity.getLong(sizes, partition) > 0) {
            rebuildSegment(partition, segments[partition].length, true);
        }
    }

    private void rebuildSegment(int partition, int wordCount, boolean dropsRetiredGroups) {
        long[] oldSegment = segments[partition];
        long[] segment = new long[wordCount];
        sizes[partition] = 0;
        for (int oldPosition = 0; oldPosition < oldSegment.length; oldPosition += 2) {
            long owner = Parity.getLong(oldSegment, oldPosition);
            int groupSlot = getGroupSlot(Parity.getLong(oldSegment, oldPosition + 1));
            if (owner != 0 && !(dropsRetiredGroups && groups.isRetired(groupSlot))) {
                System.arraycopy(oldSegment, oldPosition, segment, findPosition(segment, owner, groupSlot), 2);
                Parity.addLong(sizes, partition, 1);
            }
        }
        segments[partition] = segment;
        allocatedBytes += (long) Long.BYTES * (segment.length - oldSegment.length);
    }

    @Override
    public int getPartitionCount() {
        return segments.length;
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        long[] segment = segments[partition];
        for (int position = 0; position < segment.length; position += 2) {
            long value = Parity.getLong(segment, position + 1);
            if (getBoughtCount(value) > 0 && !groups.isRetired(getGroupSlot(value))) {
                writeRecord(blocks.startRecord(sink), Parity.getLong(segment, position), value);
            }
        }
        blocks.flushBlock(sink);
    }

    private void writeRecord(ByteWriter output, long owner, long value) {
        output.writeVarint(owner);
        output.writeSignedVarint(groups.getId(getGroupSlot(value)));
        output.writeVarint(getBoughtCount(value));
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        while (!changedKeys.isEmpty() && !blocks.isFull()) {
            int groupSlot = (int) changedKeys.popValue();
            long owner = changedKeys.popValue();
            long value = clearMark(owner, groupSlot);
            if (value != 0) {
                writeRecord(blocks.startRecord(sink), owner, value);
            }
        }
        blocks.flushBlock(sink);
        return changedKeys.isEmpty();
    }

    /** Returns the entry's value, or 0 if it was dropped with its group. */
    private long clearMark(long owner, int groupSlot) {
        int partition = getPartition(owner);
        int position = findPosition(segments[partition], owner, groupSlot);
        long value = Parity.getLong(segments[partition], position + 1);
        if (value != 0) {
            setValue(partition, position, value & ~MARK);
        }
        return value;
    }

    @Override
    public void discardChanges() {
        while (!changedKeys.isEmpty()) {
            int groupSlot = (int) changedKeys.popValue();
            clearMark(changedKeys.popValue(), groupSlot);
        }
    }

    @Override
    public void clearRecords() {
        changedKeys.clearValues();
        Arrays.fill(segments, EMPTY_SEGMENT);
        Arrays.fill(sizes, 0);
        allocatedBytes = 0;
    }

    @Override
    public void restoreBlock(ByteReader block) {
        while (block.getRemaining() > 0) {
            long owner = block.readVarint();
            int groupSlot = groups.getOrCreateSlot(block.readSignedVarint());
            changeEntry(owner, groupSlot, 0, (int) block.readVarint() - getTotalCount(owner, groupSlot), false);
        }
    }
}
