package io.seatlog.catalog.state;

import io.seatlog.command.Command;

/**
 * Frees the expired holds that commands have left, in short steps, so that they do not accumulate for the next command or read. It
 * changes no result: a later command's time is not below the watermark, nor below its event's.
 */
final class HoldReclaimer {
    /** A block of a {@link HoldTable} takes about 200 ns, so a backlog takes about a tenth of the time. */
    static final int BLOCKS_PER_MILLI = 500;

    static final long MAX_STEP_MS = 50;

    /** Checking an idle event takes about as long as a block. */
    private static final int EVENTS_PER_MILLI = 10;

    /** A smaller backlog costs a command little, and the lanes free it in parallel. It waits for {@link Cart#GRACE_MS}. */
    private static final int MIN_URGENT_ENTRIES = 256;

    /** A replay can only estimate the watermark. */
    private static final long REPLAY_DELAY_MS = Command.MAX_REORDERING_MICROS / 1000;

    private final CatalogTables tables;
    private final Occupancy occupancy;
    private int completedSlot;

    /** What a step may still scan. It frees whole partitions, so it can leave a debt for the next steps. */
    private int blockCount;

    HoldReclaimer(CatalogTables tables, Occupancy occupancy) {
        this.tables = tables;
        this.occupancy = occupancy;
    }

    void runStep(long watermarkMs, long elapsedMs) {
        int eventCount = tables.events.getEventCount();
        blockCount = Math.min(0, blockCount) + BLOCKS_PER_MILLI * (int) Math.min(elapsedMs, MAX_STEP_MS);
        long urgentMs = watermarkMs - (tables.hasReplayed ? REPLAY_DELAY_MS : 0);
        for (long count = Math.min(eventCount, Math.min(BLOCKS_PER_MILLI * MAX_STEP_MS, EVENTS_PER_MILLI * elapsedMs));
                count > 0 && blockCount > 0;
                count--) {
            int slot = completedSlot % eventCount + 1;
            Event event = tables.events.getEvent(slot);
            boolean isUrgent =
                    event.mayHaveExpiredHolds(urgentMs) && HoldPartitions.countEntries(event) >= MIN_URGENT_ENTRIES;
            long timeMs = Math.max(event.getTimeMs(), isUrgent ? urgentMs : watermarkMs - Cart.GRACE_MS);
            if (event.mayHaveExpiredHolds(timeMs)) {
                tables.events.changes.markEvent(event);
                blockCount -= occupancy.reclaimExpiredHolds(event, timeMs, blockCount);
            }
            completedSlot = event.mayHaveExpiredHolds(timeMs) ? completedSlot : slot;
        }
    }
}
