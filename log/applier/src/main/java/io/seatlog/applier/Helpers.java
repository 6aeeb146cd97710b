package io.seatlog.applier;

import io.seatlog.command.Batch;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The threads that decode, deduplicate and encode a backlog while a {@link CommandApplier}'s caller executes it. They affect
 * no outcome.
 *
 * @param executor gets at most {@link #MAX_COUNT} tasks at a time, and one that prepares later batches
 * @param handoffCommands how many commands take as long as handing a batch to another thread
 */
public record Helpers(Executor executor, int handoffCommands) {
    /** The second one starts only once the first has fallen behind. */
    public static final int MAX_COUNT = 2;

    public static final Helpers NONE = new Helpers(Runnable::run, Integer.MAX_VALUE);

    /** Overlaps the steps of every backlog, deterministically and on the calling thread. For simulators. */
    public static final Helpers INLINE = new Helpers(Runnable::run, 0);

    /** A thread that has time to spare wakes another only for this many times the cost. */
    private static final int IDLE_COST_FACTOR = 60;

    private static final int BUSY_COST_FACTOR = 4;

    boolean isWorthPreparing(Batch batch, boolean isBusy) {
        return batch.commandCount() >= (long) handoffCommands * (isBusy ? 1 : IDLE_COST_FACTOR);
    }

    boolean isWorthHandoff(List<OrderedBatch> batches, boolean isBusy) {
        long commandCount = 0;
        for (OrderedBatch batch : batches) {
            commandCount += batch.countCommands();
        }
        long costFactor = Math.max(batches.size(), isBusy ? BUSY_COST_FACTOR : IDLE_COST_FACTOR);
        return batches.size() > 1 && commandCount >= costFactor * handoffCommands;
    }
}
