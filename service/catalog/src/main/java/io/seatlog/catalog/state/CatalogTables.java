package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.Epoch;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored state of a catalog, sized for its capacity. */
final class CatalogTables {
    final LimitGroups groups = new LimitGroups();
    final EventTable events;
    final CartTable carts;
    final LimitCounts counts;

    /** The latest deadline of each owner's credited carts, with a parity bit. An entry goes with its cart, below the watermark. */
    final SparseOwnerMap<Long> ownerTimes = new SparseOwnerMap<>();

    final SparseOwnerMap<HeldCharges.Index> chargeIndexes = new SparseOwnerMap<>();
    final LongAdder chargeIndexBytes = new LongAdder();
    final Reservations reservations = new Reservations();
    LaneRunner laneRunner = (laneCount, lane) -> IntStream.range(0, laneCount).forEach(lane);
    volatile int clusterVersion = Epoch.FIRST_CLUSTER_VERSION;
    long epochStartMs;

    /** The current commands have succeeded on a voter, under any cluster version. So the most permissive rules apply. */
    boolean isReplaying;

    /** The state follows a feed instead of the log. */
    boolean hasReplayed;

    private TableSizes sizes;
    private volatile int shardMask;

    @Nullable
    Function<CatalogCommand, LongConsumer> accessListeners;

    /** Receives the key of all state that the current command uses. */
    private @Nullable LongConsumer accessListener;

    CatalogTables(long capacity, Runnable onRestoreStarted) {
        sizes = TableSizes.computeSizes(capacity);
        events = new EventTable(groups, sizes.getEventPartitionCount());
        carts = new CartTable(
                new CartStore(sizes),
                events,
                sizes.partitionCount(),
                (laneCount, lane) -> laneRunner.runLanes(laneCount, lane),
                onRestoreStarted);
        counts = new LimitCounts(groups, sizes);
        reservations.setCapacity(capacity);
        updateShardMask();
    }

    /**
     * Two carts, or two owners, whose hashes differ under this mask share no word of any table. It never loses a bit, so any thread may use an old
     * value.
     */
    int getShardMask() {
        return shardMask;
    }

    void updateShardMask() {
        shardMask = Math.min(sizes.segmentCount(), carts.store.getOwnerShardCount()) - 1;
    }

    /** Rehashes all carts and counts if {@code capacity} needs more partitions. The next checkpoint is then a full one. */
    void growTables(long capacity) {
        TableSizes newSizes = TableSizes.computeSizes(capacity);
        if (newSizes.partitionCount() > sizes.partitionCount()) {
            sizes = newSizes;
            events.setPartitionCount(sizes.getEventPartitionCount());
            carts.growTables(sizes);
            counts.growSegments(sizes);
            updateShardMask();
        }
    }

    /** The carts come first, since their table reports the start of a restore. */
    List<RecordTable> listTables() {
        return List.of(carts, events, groups, counts);
    }

    /** No lane uses the marks, so this may run beside them. */
    void markPendingSlots() {
        carts.marks.markPendingSlots();
        events.statusMarks.markPendingSlots();
        events.definitionMarks.markPendingSlots();
    }

    /** Clears what follows from the owners' held carts. */
    void clearOwners() {
        ownerTimes.clearValues();
        chargeIndexes.clearValues();
        chargeIndexBytes.reset();
    }

    /** @param command null after its end */
    void reportCommand(@Nullable CatalogCommand command) {
        if (accessListeners != null) {
            accessListener = command == null ? null : accessListeners.apply(command);
        }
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

    /** Returns an item's event, which the command must have named, and so verified. */
    Event accessEvent(long item) {
        Event event = events.peekItemEvent(item);
        reportEventAccess(event);
        return event;
    }
}
