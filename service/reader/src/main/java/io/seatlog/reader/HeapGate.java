package io.seatlog.reader;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.server.connection.MemoryBudget;
import java.io.IOException;
import java.util.Map;

/**
 * Keeps a reader's state within its heap. A reader that ran out of memory would drop its forwarded commands, and download a backup
 * again after each restart. For the follower's thread.
 */
final class HeapGate implements AutoCloseable {
    private static final long FIXED_BYTES = 64 << 20;

    /** The collector needs 4/32 of the heap, the forwarded commands 2/32, and the cached answers 1/32. */
    private static final double STATE_SHARE = 25 / 32.0;

    private final Inventory inventory;
    private final long limitBytes;

    /** @param feedBytes what the reader's copy of the feed may keep in memory */
    HeapGate(Inventory inventory, long heapBytes, long feedBytes) {
        this.inventory = inventory;
        limitBytes = Math.max(0, (long) (heapBytes * STATE_SHARE) - FIXED_BYTES - feedBytes);
    }

    /** Fails unless the voters' reserve for this capacity fits, and as much as a backup of {@code backupBytes} takes at least. */
    void checkCapacity(long catalogSeats, long backupBytes) throws IOException {
        long reserveBytes = inventory
                .computeMaxStateBytes(Map.of(Inventory.CAPACITY_KEY, catalogSeats))
                .orElseThrow();
        checkBytes("catalog_seats = " + catalogSeats + " and the numbered seats need", reserveBytes);
        checkBytes("the backup has", backupBytes);
    }

    /** Fails if the state has outgrown its share. Otherwise the clients' open requests may use the rest. */
    void checkState() throws IOException {
        long stateBytes = inventory.getSeats().getMaxStateBytes().orElseThrow()
                + inventory.getCatalog().getAllocatedBytes();
        MemoryBudget.REQUESTS.setSpareHeapBytes(this, Math.max(0, limitBytes - stateBytes));
        checkBytes("the state takes", stateBytes);
    }

    private void checkBytes(String subject, long byteCount) throws IOException {
        if (byteCount > limitBytes) {
            throw new IOException("%s %d MiB; expected at most %d MiB, so the reader needs a larger heap (-Xmx)"
                    .formatted(subject, byteCount >> 20, limitBytes >> 20));
        }
    }

    @Override
    public void close() {
        MemoryBudget.REQUESTS.removeSpareHeapBytes(this);
    }
}
