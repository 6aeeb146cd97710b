package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The stored state of a catalog, sized for its capacity. */
final class CatalogTables {
    /** A catalog that is half sold has about one cart per four seats. */
    private static final int SEATS_PER_BUCKET = 4;

    /** The released carts of a peak on-sale follow the command rate, however small the catalog is. */
    private static final int MIN_BUCKET_COUNT = 1 << 22;

    private static final int SEATS_PER_PARTITION = 1 << 15;
    private static final int MAX_PARTITION_COUNT = 1 << 14;

    final LimitGroups groups = new LimitGroups();
    final EventTable events;
    final CartTable carts;
    final LimitCounts counts;

    /** Receives the key of all state that a command uses. */
    @Nullable
    LongConsumer accessListener;

    CatalogTables(long capacity, Runnable onRestoreStarted) {
        int partitionCount = roundUpToPowerOfTwo(capacity / SEATS_PER_PARTITION, 1, MAX_PARTITION_COUNT);
        int bucketCount = roundUpToPowerOfTwo(
                capacity / SEATS_PER_BUCKET,
                capacity < SEATS_PER_PARTITION ? Buckets.PAGE_SIZE : MIN_BUCKET_COUNT,
                1 << CatalogKeys.ID_HASH_BITS);
        events = new EventTable(groups, Math.ceilDiv(partitionCount, 16));
        carts = new CartTable(new CartStore(bucketCount), events, partitionCount, onRestoreStarted);
        counts = new LimitCounts(groups, Math.ceilDiv(partitionCount, 2));
    }

    private static int roundUpToPowerOfTwo(long value, int min, int max) {
        return Integer.highestOneBit(2 * Math.clamp(value, min, max) - 1);
    }

    /** The carts come first, since their table reports the start of a restore. */
    List<RecordTable> listTables() {
        return List.of(carts, events, groups, counts);
    }

    long getAllocatedBytes() {
        return carts.store.getUsedBytes() + carts.store.getFreeBytes() + counts.getAllocatedBytes();
    }

    void reportEventAccess(Event event) {
        if (accessListener != null) {
            accessListener.accept(CatalogKeys.getEventKey(event.getId()));
        }
    }

    void reportCartAccess(long cartId) {
        if (accessListener != null) {
            accessListener.accept(CatalogKeys.getCartKey(cartId));
        }
    }

    void reportOwnerAccess(long owner) {
        if (accessListener != null) {
            accessListener.accept(CatalogKeys.getOwnerKey(owner));
        }
    }

    void reportCatalogAccess() {
        if (accessListener != null) {
            accessListener.accept(CatalogKeys.CATALOG_KEY);
        }
    }

    /** Returns an item's event, whose key the command must have. */
    Event accessEvent(long item) {
        Event event = events.getItemEvent(item);
        reportEventAccess(event);
        return event;
    }
}
