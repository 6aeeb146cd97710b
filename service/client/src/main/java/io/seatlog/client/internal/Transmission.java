package io.seatlog.client.internal;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Commands of one batch that wait to be sent, for the first time or again. */
final class Transmission {
    private static final int[] ALL_INDEXES =
            IntStream.range(0, CommandBuffer.MAX_COMMANDS).toArray();

    final PendingBatch batch;
    final BitSet indexes = new BitSet();
    final boolean mayHaveExecuted;
    /** One bit per replica that these commands were sent to before. */
    final long triedReplicas;

    final long dueNanos;

    Transmission(PendingBatch batch, boolean mayHaveExecuted, long triedReplicas, long dueNanos) {
        this.batch = batch;
        this.mayHaveExecuted = mayHaveExecuted;
        this.triedReplicas = triedReplicas;
        this.dueNanos = dueNanos;
    }

    boolean isObsolete(long nowNanos) {
        return batch.isCompleted() || batch.isExpired(nowNanos);
    }

    /** Returns the ascending indexes of the commands that still have no final status. */
    int[] getIncompleteIndexes() {
        if (batch.hasNoCompletedCommand() && indexes.cardinality() == batch.getCommandCount()) {
            return Arrays.copyOf(ALL_INDEXES, batch.getCommandCount());
        }
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            if (batch.isCompleted(index)) {
                indexes.clear(index);
            }
        }
        int[] result = new int[indexes.cardinality()];
        int index = -1;
        for (int i = 0; i < result.length; i++) {
            index = indexes.nextSetBit(index + 1);
            result[i] = index;
        }
        return result;
    }
}
