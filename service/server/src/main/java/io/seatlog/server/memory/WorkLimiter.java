package io.seatlog.server.memory;

import io.seatlog.catalog.CatalogCommand.ChannelCommand;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.Command;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the executors' work for one kind of expensive command that one replica has in flight. The log's admission counts commands, but a few
 * bytes can name all seats of an event, or all items of a cart. Thread-safe.
 */
final class WorkLimiter {
    /** In seats. About 30 ms, and up to ten times that for the searches that follow. */
    static final long MAX_BLOCK_WORK = 100_000_000;

    /** In items of large carts. About 50 ms of holds. */
    static final long MAX_CART_WORK = 1 << 16;

    private static final int WORK_PER_BLOCK_ITEM = 5_000;

    private final long maxWork;
    private final AtomicLong reservedWork = new AtomicLong();

    WorkLimiter(long maxWork) {
        this.maxWork = maxWork;
    }

    /** Returns 0 for a malformed block or unblock. */
    static long computeBlockWork(Command command) {
        try {
            return ((ChannelCommand) CommandCodec.readPayload(command.readPayload()))
                    .items().stream()
                            .mapToLong(item -> WORK_PER_BLOCK_ITEM + (item.hasSeats() ? item.count() : 0))
                            .sum();
        } catch (IllegalArgumentException _) {
            return 0;
        }
    }

    /**
     * The last command may exceed the limit, so that small ones cannot starve it.
     *
     * @param isRetry whether it may have executed; the limit is then doubled, for the work that a failed replica had in flight
     */
    boolean tryReserveWork(long work, boolean isRetry) {
        long limit = isRetry ? 2 * maxWork : maxWork;
        return reservedWork.getAndUpdate(reserved -> reserved < limit ? reserved + work : reserved) < limit;
    }

    void releaseWork(long work) {
        if (work > 0) {
            reservedWork.addAndGet(-work);
        }
    }
}
