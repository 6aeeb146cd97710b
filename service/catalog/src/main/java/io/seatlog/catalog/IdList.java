package io.seatlog.catalog;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list of IDs that holds no boxed value. The events of every command are one. */
public final class IdList extends AbstractList<Long> implements RandomAccess {
    private final long[] ids;

    private IdList(long[] ids) {
        this.ids = ids;
    }

    /** Takes over {@code ids}, which the caller must not change afterwards. */
    public static IdList wrap(long... ids) {
        return new IdList(ids);
    }

    /** Returns {@code ids} itself if it is an IdList. */
    public static IdList copyOf(List<Long> ids) {
        if (ids instanceof IdList list) {
            return list;
        }
        long[] values = new long[ids.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = ids.get(index);
        }
        return new IdList(values);
    }

    public long getLong(int index) {
        return ids[index];
    }

    /** Returns the index of the first {@code id}, or -1. */
    public int findIndex(long id) {
        return findIndex(ids, ids.length, id);
    }

    static int findIndex(long[] ids, int count, long id) {
        for (int index = 0; index < count; index++) {
            if (ids[index] == id) {
                return index;
            }
        }
        return -1;
    }

    @Override
    public Long get(int index) {
        return ids[index];
    }

    @Override
    public int size() {
        return ids.length;
    }

    @Override
    public boolean contains(@Nullable Object other) {
        return other instanceof Long id && findIndex(id) >= 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IdList list ? Arrays.equals(ids, list.ids) : super.equals(other);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ids);
    }
}
