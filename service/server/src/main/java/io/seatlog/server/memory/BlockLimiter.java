package io.seatlog.server.memory;

import io.seatlog.catalog.CatalogCommand.ChannelCommand;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.Command;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the executors' work for the blocks and unblocks that one replica has in flight. The log's admission counts commands, but a few bytes
 * can name all seats of an event. Thread-safe.
 */
final class BlockLimiter {
    /** In seats. About 30 ms, and up to ten times that for the searches that follow. */
    static final long MAX_WORK = 100_000_000;

    private static final int WORK_PER_ITEM = 5_000;

    private final AtomicLong reservedWork = new AtomicLong();

    /** Returns 0 for a malformed command. */
    static long computeWork(Command command) {
        try {
            return ((ChannelCommand) CommandCodec.readPayload(command.readPayload()))
                    .items().stream()
                            .mapToLong(item -> WORK_PER_ITEM + (item.hasSeats() ? item.count() : 0))
                            .sum();
        } catch (IllegalArgumentException _) {
            return 0;
        }
    }

    /** The last command may exceed the limit, so that small ones cannot starve it. */
    boolean tryReserveWork(long work) {
        return reservedWork.getAndUpdate(reserved -> reserved < MAX_WORK ? reserved + work : reserved) < MAX_WORK;
    }

    void releaseWork(long work) {
        reservedWork.addAndGet(-work);
    }
}
