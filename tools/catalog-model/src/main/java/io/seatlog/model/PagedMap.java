package io.seatlog.model;

import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A map by ID that keeps neighboring IDs in one array, so that a run through consecutive IDs rarely misses the cache. */
final class PagedMap<V> {
    private static final int PAGE_BITS = 5;
    private static final int INDEX_MASK = (1 << PAGE_BITS) - 1;

    private static final class Page {
        final @Nullable Object[] values = new Object[1 << PAGE_BITS];
        int count;
    }

    private final Long2ObjectHashMap<Page> pages = new Long2ObjectHashMap<>();

    @SuppressWarnings("unchecked") // Only put stores values.
    @Nullable
    V get(long id) {
        Page page = pages.get(id >> PAGE_BITS);
        return page == null ? null : (V) page.values[(int) id & INDEX_MASK];
    }

    /** Returns the previous value. A null {@code value} removes it. */
    @SuppressWarnings("unchecked") // Only this method stores values.
    @Nullable
    V put(long id, @Nullable V value) {
        Page page = pages.get(id >> PAGE_BITS);
        if (page == null) {
            page = new Page();
            pages.put(id >> PAGE_BITS, page);
        }
        Object previous = page.values[(int) id & INDEX_MASK];
        page.values[(int) id & INDEX_MASK] = value;
        page.count += (value == null ? 0 : 1) - (previous == null ? 0 : 1);
        if (page.count == 0) {
            pages.remove(id >> PAGE_BITS);
        }
        return (V) previous;
    }
}
