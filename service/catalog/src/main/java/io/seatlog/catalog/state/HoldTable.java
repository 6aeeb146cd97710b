package io.seatlog.catalog.state;

import io.seatlog.catalog.ReadBudget;
import java.util.Arrays;

/**
 * The held seats of one of an event's {@link HoldPartitions}, in a bare array: its size, a binary tree of minima, and a hash table with linear probing. An entry is a run of
 * one cart's adjacent seats with its deadline, so neither an expiry nor a read loads a cart. Equal entries are interchangeable.
 *
 * <p>Each leaf of the tree is a lower bound on the deadlines of a block of entries. A hold that ends leaves its bound too low until the time
 * reaches it, so most holds never change the tree.
 */
final class HoldTable {
    static final long[] EMPTY = {};
    static final int MIN_CAPACITY = 4;
    static final long NO_DEADLINE = Long.MAX_VALUE >>> 1;

    /** Per entry, at the lowest load that {@link #shrinkTable} leaves. */
    static final int MAX_BYTES_PER_HOLD = 72;

    private static final int BLOCK_SHIFT = 3;

    /** A smaller table would change its size too often. */
    private static final int MIN_SHRINKING_CAPACITY = 64;

    private static final int ROOT = 1;

    // A key is a hash, an offset and a count, which is never 0. A value is a deadline, a pool and one flag.
    private static final int COUNT_BITS = 9;
    private static final int HASH_SHIFT = 24 + COUNT_BITS;
    private static final int HASH_MASK = (1 << (Long.SIZE - 1 - HASH_SHIFT)) - 1;
    private static final int DEADLINE_SHIFT = 7;
    private static final long IS_FIRST_RUN = 1;

    /** Receives an entry, for the getters of this class. */
    interface EntryVisitor {
        void visitEntry(long key, long value);
    }

    private HoldTable() {}

    private static long[] createTable(int capacity) {
        int treeEnd = 2 * Math.max(1, capacity >>> BLOCK_SHIFT);
        long[] table = new long[treeEnd + 2 * capacity];
        Arrays.fill(table, ROOT, treeEnd, Parity.encodeLong(NO_DEADLINE));
        return table;
    }

    static int getCapacity(long[] table) {
        return Integer.highestOneBit(table.length) >>> 1;
    }

    static int getSize(long[] table) {
        return table.length == 0 ? 0 : (int) Parity.getLong(table, 0);
    }

    /** Returns the index of the first entry's key. */
    private static int getTreeEnd(long[] table) {
        return table.length - Integer.highestOneBit(table.length);
    }

    /**
     * @param run a {@link PackedItem}
     * @param runIndex among the cart's runs in this event
     */
    static long createKey(long cartId, long run, int runIndex) {
        long hash = (IdHashes.hashId(cartId) + runIndex * 0x9E3779B9L) & HASH_MASK;
        return hash << HASH_SHIFT | (long) PackedItem.getOffset(run) << COUNT_BITS | PackedItem.getCount(run);
    }

    static long createValue(long deadlineMs, long run, int runIndex) {
        return deadlineMs << DEADLINE_SHIFT | (long) PackedItem.getPool(run) << 1 | (runIndex == 0 ? IS_FIRST_RUN : 0);
    }

    /** For a cart's first run in the event, that is the hash of its ID. */
    static int getHash(long key) {
        return (int) (key >>> HASH_SHIFT);
    }

    /** Returns a {@link PackedItem} without an event and flags. */
    static long getRun(long key, long value) {
        return PackedItem.packItem(
                0,
                (int) (key >>> COUNT_BITS) & 0xFFFFFF,
                (int) key & ((1 << COUNT_BITS) - 1),
                (int) value >>> 1 & 0x3F);
    }

    static long getDeadlineMs(long value) {
        return value >>> DEADLINE_SHIFT;
    }

    static boolean isFirstRun(long value) {
        return (value & IS_FIRST_RUN) != 0;
    }

    /** Mixes the seeded bits of {@code hash} into the low ones. */
    private static int computeHome(int hash) {
        return (int) ((hash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    /** A damaged entry equals no encoded one, so only a failed search verifies any. */
    private static int findEntry(long[] table, long key, long value) {
        int mask = getCapacity(table) - 1;
        int treeEnd = getTreeEnd(table);
        long encodedKey = Parity.encodeLong(key);
        long encodedValue = Parity.encodeLong(value);
        for (int position = computeHome(getHash(key)) & mask; ; position = (position + 1) & mask) {
            long storedKey = table[treeEnd + 2 * position];
            if (storedKey == encodedKey && table[treeEnd + 2 * position + 1] == encodedValue) {
                return position;
            }
            if (storedKey == 0) {
                throw describeAbsence(table, key, value);
            }
        }
    }

    private static IllegalStateException describeAbsence(long[] table, long key, long value) {
        for (long word : table) {
            var _ = Parity.decodeLong(word);
        }
        return new IllegalStateException("the seats from offset " + PackedItem.getOffset(getRun(key, value))
                + " with the deadline " + getDeadlineMs(value) + " are not among the holds of their event");
    }

    /** Returns {@code table}, or a larger one. */
    static long[] addHold(long[] table, int eventSlot, long key, long value) {
        int capacity = getCapacity(table);
        if (capacity == 0
                || Parity.getLong(table, 0) >= capacity - 3 * capacity / 8 + computeStagger(capacity, eventSlot)) {
            table = copyEntries(table, createTable(Math.max(MIN_CAPACITY, 2 * capacity)));
        }
        Parity.addLong(table, 0, 1);
        insertEntry(table, key, value);
        return table;
    }

    /** Up to 1/32 of the capacity. Otherwise the tables of events that share their carts would all be copied for the same command. */
    private static int computeStagger(int capacity, int eventSlot) {
        return (capacity >>> 11) * (eventSlot & 63);
    }

    /** Returns {@code table}, or a smaller one if about a quarter of it is used, or less. */
    static long[] shrinkTable(long[] table, int eventSlot) {
        int capacity = getCapacity(table);
        int size = getSize(table);
        if (size == 0 && capacity > MIN_CAPACITY) {
            return EMPTY;
        }
        if (capacity < MIN_SHRINKING_CAPACITY || size >= capacity / 4 + computeStagger(capacity, eventSlot)) {
            return table;
        }
        return copyEntries(
                table,
                createTable(Math.clamp(4L * Integer.highestOneBit(size), MIN_SHRINKING_CAPACITY / 2, capacity / 2)));
    }

    private static long[] copyEntries(long[] source, long[] target) {
        Parity.setLong(target, 0, getSize(source));
        for (int index = getTreeEnd(source); index < source.length; index += 2) {
            if (source[index] != 0) {
                insertEntry(target, Parity.getLong(source, index), Parity.getLong(source, index + 1));
            }
        }
        return target;
    }

    private static void insertEntry(long[] table, long key, long value) {
        int mask = getCapacity(table) - 1;
        int treeEnd = getTreeEnd(table);
        int position = computeHome(getHash(key)) & mask;
        while (Parity.getLong(table, treeEnd + 2 * position) != 0) {
            position = (position + 1) & mask;
        }
        setEntry(table, position, key, value);
    }

    private static void setEntry(long[] table, int position, long key, long value) {
        int treeEnd = getTreeEnd(table);
        Parity.setLong(table, treeEnd + 2 * position, key);
        Parity.setLong(table, treeEnd + 2 * position + 1, value);
        long deadlineMs = getDeadlineMs(value);
        for (int node = treeEnd / 2 + (position >>> BLOCK_SHIFT);
                node >= ROOT && Parity.getLong(table, node) > deadlineMs;
                node /= 2) {
            Parity.setLong(table, node, deadlineMs);
        }
    }

    static void replaceValue(long[] table, long key, long oldValue, long newValue) {
        setEntry(table, findEntry(table, key, oldValue), key, newValue);
    }

    static void removeHold(long[] table, long key, long value) {
        int mask = getCapacity(table) - 1;
        int treeEnd = getTreeEnd(table);
        int gap = findEntry(table, key, value);
        for (int next = (gap + 1) & mask; table[treeEnd + 2 * next] != 0; next = (next + 1) & mask) {
            long nextKey = Parity.getLong(table, treeEnd + 2 * next);
            if (((next - computeHome(getHash(nextKey))) & mask) >= ((next - gap) & mask)) {
                setEntry(table, gap, nextKey, Parity.getLong(table, treeEnd + 2 * next + 1));
                gap = next;
            }
        }
        table[treeEnd + 2 * gap] = 0;
        Parity.addLong(table, 0, -1);
    }

    /** Returns a lower bound. */
    static long getEarliestDeadlineMs(long[] table) {
        return table.length == 0 ? NO_DEADLINE : Parity.getLong(table, ROOT);
    }

    /**
     * Removes and visits the entries whose deadline is not after {@code nowMs}, in one pass, and raises the bounds that it finds too low.
     *
     * @return the number of blocks that it has scanned
     */
    static int removeExpiredEntries(long[] table, long nowMs, EntryVisitor visitor) {
        return table.length == 0 ? 0 : removeFromSubtree(table, ROOT, nowMs, visitor);
    }

    private static int removeFromSubtree(long[] table, int node, long nowMs, EntryVisitor visitor) {
        if (Parity.getLong(table, node) > nowMs) {
            return 0;
        }
        if (2 * node >= getTreeEnd(table)) {
            Parity.setLong(table, node, removeFromBlock(table, node, nowMs, visitor));
            return 1;
        }
        int blockCount = removeFromSubtree(table, 2 * node, nowMs, visitor);
        blockCount += removeFromSubtree(table, 2 * node + 1, nowMs, visitor);
        Parity.setLong(table, node, Math.min(Parity.getLong(table, 2 * node), Parity.getLong(table, 2 * node + 1)));
        return blockCount;
    }

    /** Returns the earliest deadline that remains in the block. */
    private static long removeFromBlock(long[] table, int leaf, long nowMs, EntryVisitor visitor) {
        long boundMs = NO_DEADLINE;
        int end = getBlockStart(table, leaf + 1);
        for (int index = getBlockStart(table, leaf); index < end; index += 2) {
            if (readDeadlineMs(table, index) <= nowMs) {
                removeFromCluster(table, index, nowMs, visitor);
            }
            boundMs = Math.min(boundMs, readDeadlineMs(table, index));
        }
        return boundMs;
    }

    private static long readDeadlineMs(long[] table, int index) {
        return Parity.getLong(table, index) == 0 ? NO_DEADLINE : getDeadlineMs(Parity.getLong(table, index + 1));
    }

    /** Empties the positions from {@code index} to the next free one, and inserts the unexpired entries again, none before {@code index}. */
    private static void removeFromCluster(long[] table, int index, long nowMs, EntryVisitor visitor) {
        int removedCount = 0;
        for (; table[index] != 0; index = index + 2 < table.length ? index + 2 : getTreeEnd(table)) {
            long key = Parity.getLong(table, index);
            long value = Parity.getLong(table, index + 1);
            table[index] = 0;
            if (getDeadlineMs(value) <= nowMs) {
                removedCount++;
                visitor.visitEntry(key, value);
            } else {
                insertEntry(table, key, value);
            }
        }
        Parity.addLong(table, 0, -removedCount);
    }

    private static int getBlockStart(long[] table, int leaf) {
        int treeEnd = getTreeEnd(table);
        return Math.min(table.length, treeEnd + ((2 * leaf - treeEnd) << BLOCK_SHIFT));
    }

    /**
     * Visits the entries whose deadline is not after {@code nowMs}, and changes nothing. Returns a later time before which no other
     * hold expires, or {@link Long#MAX_VALUE}.
     */
    static long visitExpiredEntries(long[] table, long nowMs, ReadBudget budget, EntryVisitor visitor) {
        long nextMs = getSize(table) == 0
                ? NO_DEADLINE
                : visitSubtree(table, ROOT, Math.min(nowMs, NO_DEADLINE - 1), budget, visitor);
        return nextMs == NO_DEADLINE ? Long.MAX_VALUE : nextMs;
    }

    private static long visitSubtree(long[] table, int node, long nowMs, ReadBudget budget, EntryVisitor visitor) {
        long boundMs = Parity.getLong(table, node);
        if (boundMs > nowMs) {
            return boundMs;
        }
        if (2 * node < getTreeEnd(table)) {
            return Math.min(
                    visitSubtree(table, 2 * node, nowMs, budget, visitor),
                    visitSubtree(table, 2 * node + 1, nowMs, budget, visitor));
        }
        budget.chargeWork(1);
        long nextMs = NO_DEADLINE;
        for (int index = getBlockStart(table, node); index < getBlockStart(table, node + 1); index += 2) {
            long deadlineMs = readDeadlineMs(table, index);
            if (deadlineMs <= nowMs) {
                visitor.visitEntry(Parity.getLong(table, index), Parity.getLong(table, index + 1));
            } else {
                nextMs = Math.min(nextMs, deadlineMs);
            }
        }
        return nextMs;
    }

    /** For a prefetch. A probe often continues in the next line. */
    static long loadEntry(long[] table, int cartHash) {
        if (table.length == 0) {
            return 0;
        }
        int entryWords = Integer.highestOneBit(table.length);
        int treeEnd = table.length - entryWords;
        int index = (2 * computeHome(cartHash)) & (entryWords - 1);
        return table[(treeEnd >>> 1) + (index >>> (BLOCK_SHIFT + 1))]
                + table[treeEnd + index]
                + table[treeEnd + ((index + 4) & (entryWords - 1))];
    }
}
