package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The stored state of a catalog, sized for its capacity. */
final class CatalogTables {
    final LimitGroups groups = new LimitGroups();
    final EventTable events;
    final CartTable carts;
    final LimitCounts counts;
    private TableSizes sizes;

    /** Receives the key of all state that a command uses. */
    @Nullable
    LongConsumer accessListener;

    CatalogTables(long capacity, Runnable onRestoreStarted) {
        sizes = TableSizes.computeSizes(capacity);
        events = new EventTable(groups, sizes.getEventPartitionCount());
        carts = new CartTable(new CartStore(sizes), events, sizes.partitionCount(), onRestoreStarted);
        counts = new LimitCounts(groups, sizes.segmentCount());
    }

    /** Rehashes all carts and counts if {@code capacity} needs more partitions. The next checkpoint is then a full one. */
    void growTables(long capacity) {
        TableSizes newSizes = TableSizes.computeSizes(capacity);
        if (newSizes.partitionCount() > sizes.partitionCount()) {
            sizes = newSizes;
            events.setPartitionCount(sizes.getEventPartitionCount());
            carts.growTables(sizes);
            counts.splitSegments(sizes.segmentCount());
        }
    }

    /** The carts come first, since their table reports the start of a restore. */
    List<RecordTable> listTables() {
        return List.of(carts, events, groups, counts);
    }

    long getAllocatedBytes() {
        return carts.getAllocatedBytes() + events.getAllocatedBytes() + counts.getAllocatedBytes();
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
