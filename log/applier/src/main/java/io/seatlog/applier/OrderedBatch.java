package io.seatlog.applier;

import io.seatlog.command.Batch;
import io.seatlog.command.Command;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Commands whose position in the execution order is fixed.
 *
 * @param timestampMicros Unix time of the commands; it can decrease from one batch to the next
 * @param selection the indexes of the commands to apply, or null for all
 * @param needsRequestHashes whether {@link AppliedBatch#requestHashes} is filled, which costs time
 */
public record OrderedBatch(
        Batch batch, long timestampMicros, @Nullable BitSet selection, boolean needsRequestHashes) {
    public OrderedBatch {
        if (selection != null && selection.length() > batch.commandCount()) {
            throw new IllegalArgumentException("selection has the index " + (selection.length() - 1)
                    + ", but commandCount is " + batch.commandCount());
        }
    }

    public OrderedBatch(Batch batch, long timestampMicros, @Nullable BitSet selection) {
        this(batch, timestampMicros, selection, false);
    }

    static long computeAgeMicros(long idHigh, long timestampMicros) {
        return timestampMicros - Command.decodeRequestMillis(idHigh) * 1000;
    }

    int[] listCommandIndexes() {
        int[] indexes = new int[selection == null ? batch.commandCount() : selection.cardinality()];
        int index = -1;
        for (int entry = 0; entry < indexes.length; entry++) {
            index = selection == null ? entry : selection.nextSetBit(index + 1);
            indexes[entry] = index;
        }
        return indexes;
    }
}
