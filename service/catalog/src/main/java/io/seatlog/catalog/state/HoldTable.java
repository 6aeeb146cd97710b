package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The holds that take seats in one event, in a bare array: its size, a binary tree of minima, and a hash table of (cart, deadline)
 * with linear probing. Each leaf of the tree is a lower bound on the deadlines of a block of entries. A hold that ends leaves its bound too
 * low until the event's time reaches it, so most holds never change the tree.
 */
final class HoldTable {
    static final long[] EMPTY = {};
    static final int MIN_CAPACITY = 4;

    /** At the lowest load that {@link #shrinkTable} leaves. */
    static final int MAX_BYTES_PER_HOLD = 72;

    /** A smaller table would change its size too often. */
    private static final int MIN_SHRINKING_CAPACITY = 64;

    private static final int BLOCK_SHIFT = 3;

    private static final int ROOT = 1;
    private static final long NO_DEADLINE = Long.MAX_VALUE >>> 1;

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

    /** Returns the index of the first entry's key. */
    private static int getTreeEnd(long[] table) {
        return table.length - Integer.highestOneBit(table.length);
    }

    private static long createKey(Cart cart) {
        return CartIndex.createEntry(CatalogKeys.hashId(cart.cartId), cart.slot);
    }

    /** Returns the position of {@code key}, or the free one at which it belongs. */
    private static int findPosition(long[] table, long key) {
        int mask = getCapacity(table) - 1;
        int treeEnd = getTreeEnd(table);
        for (int position = CartIndex.getHash(key) & mask; ; position = (position + 1) & mask) {
            long storedKey = Parity.getLong(table, treeEnd + 2 * position);
            if (storedKey == key || storedKey == 0) {
                return position;
            }
        }
    }

    private static int findCart(long[] table, Cart cart) {
        int position = findPosition(table, createKey(cart));
        if (table[getTreeEnd(table) + 2 * position] == 0) {
            throw new IllegalStateException("cart " + cart.cartId + " is not among the holds of its event");
        }
        return position;
    }

    /** Returns {@code table}, or a larger one. */
    static long[] addHold(long[] table, Cart cart) {
        int capacity = getCapacity(table);
        if (capacity == 0 || Parity.getLong(table, 0) >= capacity - 3 * capacity / 8) {
            table = copyEntries(table, createTable(Math.max(MIN_CAPACITY, 2 * capacity)));
        }
        addEntry(table, createKey(cart), cart.deadlineMs);
        return table;
    }

    /** Returns {@code table}, or a smaller one if less than a quarter of it is used. */
    static long[] shrinkTable(long[] table) {
        int capacity = getCapacity(table);
        long holdCount = Parity.getLong(table, 0);
        if (holdCount == 0 && capacity > MIN_CAPACITY) {
            return EMPTY;
        }
        return capacity >= MIN_SHRINKING_CAPACITY && holdCount < capacity / 4
                ? copyEntries(table, createTable(capacity / 2))
                : table;
    }

    private static long[] copyEntries(long[] source, long[] target) {
        for (int index = getTreeEnd(source); index < source.length; index += 2) {
            if (source[index] != 0) {
                addEntry(target, Parity.getLong(source, index), Parity.getLong(source, index + 1));
            }
        }
        return target;
    }

    private static void addEntry(long[] table, long key, long deadlineMs) {
        Parity.addLong(table, 0, 1);
        setEntry(table, findPosition(table, key), key, deadlineMs);
    }

    private static void setEntry(long[] table, int position, long key, long deadlineMs) {
        int treeEnd = getTreeEnd(table);
        Parity.setLong(table, treeEnd + 2 * position, key);
        Parity.setLong(table, treeEnd + 2 * position + 1, deadlineMs);
        for (int node = treeEnd / 2 + (position >>> BLOCK_SHIFT);
                node >= ROOT && Parity.getLong(table, node) > deadlineMs;
                node /= 2) {
            Parity.setLong(table, node, deadlineMs);
        }
    }

    static void updateDeadline(long[] table, Cart cart) {
        setEntry(table, findCart(table, cart), createKey(cart), cart.deadlineMs);
    }

    static void removeHold(long[] table, Cart cart) {
        int mask = getCapacity(table) - 1;
        int treeEnd = getTreeEnd(table);
        int gap = findCart(table, cart);
        for (int next = (gap + 1) & mask; table[treeEnd + 2 * next] != 0; next = (next + 1) & mask) {
            long key = Parity.getLong(table, treeEnd + 2 * next);
            if (((next - CartIndex.getHash(key)) & mask) >= ((next - gap) & mask)) {
                setEntry(table, gap, key, Parity.getLong(table, treeEnd + 2 * next + 1));
                gap = next;
            }
        }
        table[treeEnd + 2 * gap] = 0;
        Parity.addLong(table, 0, -1);
    }

    /** Returns whether {@link #findExpiredSlot} could find a hold. */
    static boolean mayHaveExpired(long[] table, long nowMs) {
        return table.length > 0 && Parity.getLong(table, ROOT) <= nowMs;
    }

    /** Returns the slot of any cart whose deadline is not after {@code nowMs}, or 0. Raises the bounds that it finds too low. */
    static int findExpiredSlot(long[] table, long nowMs) {
        int treeEnd = getTreeEnd(table);
        while (mayHaveExpired(table, nowMs)) {
            int node = ROOT;
            while (2 * node < treeEnd) {
                node = 2 * node + (Parity.getLong(table, 2 * node) <= nowMs ? 0 : 1);
            }
            long boundMs = NO_DEADLINE;
            for (int index = getBlockStart(table, node); index < getBlockStart(table, node + 1); index += 2) {
                long key = Parity.getLong(table, index);
                long deadlineMs = key == 0 ? NO_DEADLINE : Parity.getLong(table, index + 1);
                if (deadlineMs <= nowMs) {
                    return CartIndex.getSlot(key);
                }
                boundMs = Math.min(boundMs, deadlineMs);
            }
            for (; node > ROOT; node /= 2) {
                Parity.setLong(table, node, boundMs);
                boundMs = Math.min(boundMs, Parity.getLong(table, node ^ 1));
            }
            Parity.setLong(table, ROOT, boundMs);
        }
        return 0;
    }

    private static int getBlockStart(long[] table, int leaf) {
        int treeEnd = getTreeEnd(table);
        return Math.min(table.length, treeEnd + ((2 * leaf - treeEnd) << BLOCK_SHIFT));
    }

    /**
     * Visits the slots of all carts whose deadline is not after {@code nowMs}, and changes nothing. Returns a later time before which no other
     * hold expires, or {@link Long#MAX_VALUE}.
     */
    static long visitExpiredSlots(long[] table, long nowMs, IntConsumer visitor) {
        long nextMs = table.length == 0 || Parity.getLong(table, 0) == 0
                ? NO_DEADLINE
                : visitSubtree(table, ROOT, Math.min(nowMs, NO_DEADLINE - 1), visitor);
        return nextMs == NO_DEADLINE ? Long.MAX_VALUE : nextMs;
    }

    private static long visitSubtree(long[] table, int node, long nowMs, IntConsumer visitor) {
        long boundMs = Parity.getLong(table, node);
        if (boundMs > nowMs) {
            return boundMs;
        }
        if (2 * node < getTreeEnd(table)) {
            return Math.min(
                    visitSubtree(table, 2 * node, nowMs, visitor), visitSubtree(table, 2 * node + 1, nowMs, visitor));
        }
        long nextMs = NO_DEADLINE;
        for (int index = getBlockStart(table, node); index < getBlockStart(table, node + 1); index += 2) {
            long key = Parity.getLong(table, index);
            long deadlineMs = key == 0 ? NO_DEADLINE : Parity.getLong(table, index + 1);
            if (deadlineMs <= nowMs) {
                visitor.accept(CartIndex.getSlot(key));
            } else {
                nextMs = Math.min(nextMs, deadlineMs);
            }
        }
        return nextMs;
    }

    /** Lists 3 words. A probe often continues in the next line. */
    static void listEntry(long[] table, int cartHash, LoadList loads) {
        int treeEnd = getTreeEnd(table);
        int position = cartHash & (getCapacity(table) - 1);
        loads.addWord(table, treeEnd / 2 + (position >>> BLOCK_SHIFT));
        loads.addWord(table, treeEnd + 2 * position);
        loads.addWord(table, treeEnd + 2 * position + Prefetching.LINE_WORDS / 2);
    }

    /** Like {@link #listEntry} for many holds of one event, and loads at once. */
    static long loadEntries(long[] table, int[] cartHashes, int count) {
        int treeEnd = getTreeEnd(table);
        int mask = getCapacity(table) - 1;
        long sum = 0;
        for (int index = 0; index < count && mask > 0; index++) {
            int hash = cartHashes[index];
            sum += table[treeEnd / 2 + ((hash & mask) >>> BLOCK_SHIFT)]
                    + table[treeEnd + 2 * (hash & mask)]
                    + table[treeEnd + 2 * ((hash + 2) & mask)];
        }
        return sum;
    }
}
