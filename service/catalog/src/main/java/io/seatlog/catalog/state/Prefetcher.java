package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;

/** Loads the memory that the keys of a batch lead to, so that the cache misses of its commands overlap. It changes nothing. */
final class Prefetcher {
    /** A whole batch would not fit the caches and the TLB until its commands execute. */
    private static final int WINDOW_KEYS = 64;

    private final CatalogTables tables;
    private long[] keys = {};
    private int keyCount;
    private int usedCount;
    private int prefetchedCount;

    @SuppressWarnings("UnusedVariable") // Java has no prefetch instruction; this store keeps the loads alive.
    private long sink;

    Prefetcher(CatalogTables tables) {
        this.tables = tables;
    }

    /** Keeps {@code batchKeys}, whose content affects only the speed. */
    void startBatch(long[] batchKeys, int batchKeyCount) {
        keys = batchKeys;
        keyCount = batchKeyCount;
        usedCount = 0;
        prefetchedCount = 0;
    }

    /** Called before each command of the batch. */
    void prefetchCommand(int commandKeyCount) {
        usedCount = Math.min(keyCount, usedCount + commandKeyCount);
        while (prefetchedCount < usedCount) {
            int start = prefetchedCount;
            prefetchedCount = Math.min(keyCount, start + WINDOW_KEYS);
            sink = tables.carts.store.prefetchKeys(keys, start, prefetchedCount)
                    + prefetchEvents(start, prefetchedCount);
        }
    }

    /** An owner's key follows those of its command's events, which give the limit group. */
    private long prefetchEvents(int start, int end) {
        long sum = 0;
        int groupSlot = 0;
        for (int index = start; index < end; index++) {
            int ownerHash = CatalogKeys.getOwnerHash(keys[index]);
            if (ownerHash >= 0 && groupSlot != 0) {
                sum += tables.counts.prefetchEntry(ownerHash, groupSlot);
            } else if (CatalogKeys.isEventKey(keys[index])) {
                Event event = tables.events.findEvent(CatalogKeys.guessEventId(keys[index]));
                groupSlot = event == null ? 0 : event.getGroupSlot();
                if (event != null && event.seats != null) {
                    sum += event.getField(Event.Field.VERSION) + event.seats.prefetchArrays();
                    sum += event.holds == null ? 0 : event.holds.getDeadline(0);
                }
            }
        }
        return sum;
    }
}
