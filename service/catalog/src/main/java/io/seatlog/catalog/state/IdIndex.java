package io.seatlog.catalog.state;

/**
 * A map from positive IDs to positive slots, with parity bits and without removal. While one thread adds, a lookup by another may
 * miss an entry, but returns no wrong slot.
 */
final class IdIndex {
    /** Pairs of an ID and its slot. */
    private long[] entries = new long[2 * 16];

    private int size;

    /** Returns the slot of {@code id}, or 0. */
    int findSlot(long id) {
        long[] table = entries;
        int position = findPosition(table, id);
        return Parity.getLong(table, position) == id ? (int) Parity.getLong(table, position + 1) : 0;
    }

    long loadEntry(long id) {
        long[] table = entries;
        return table[computeHome(table, id)];
    }

    void addSlot(long id, int slot) {
        if (4 * ++size > entries.length) {
            long[] oldEntries = entries;
            entries = new long[2 * oldEntries.length];
            for (int position = 0; position < oldEntries.length; position += 2) {
                if (oldEntries[position] != 0) {
                    putEntry(Parity.getLong(oldEntries, position), Parity.getLong(oldEntries, position + 1));
                }
            }
        }
        putEntry(id, slot);
    }

    private void putEntry(long id, long slot) {
        int position = findPosition(entries, id);
        Parity.setLong(entries, position, id);
        Parity.setLong(entries, position + 1, slot);
    }

    private static int computeHome(long[] table, long id) {
        return (2 * IdHashes.hashWithSeed(id)) & (table.length - 1);
    }

    private static int findPosition(long[] table, long id) {
        for (int position = computeHome(table, id); ; position = (position + 2) & (table.length - 1)) {
            long storedId = Parity.getLong(table, position);
            if (storedId == id || storedId == 0) {
                return position;
            }
        }
    }
}
