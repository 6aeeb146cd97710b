package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;

/** A map from positive IDs to positive slots, with parity bits and without removal. */
final class IdIndex {
    /** Pairs of an ID and its slot. */
    private long[] entries = new long[2 * 16];

    private int size;

    /** Returns the slot of {@code id}, or 0. */
    int findSlot(long id) {
        return (int) Parity.getLong(entries, findPosition(id) + 1);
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
        int position = findPosition(id);
        Parity.setLong(entries, position, id);
        Parity.setLong(entries, position + 1, slot);
    }

    private int findPosition(long id) {
        int mask = entries.length - 1;
        for (int position = (2 * CatalogKeys.hashId(id)) & mask; ; position = (position + 2) & mask) {
            long storedId = Parity.getLong(entries, position);
            if (storedId == id || storedId == 0) {
                return position;
            }
        }
    }
}
