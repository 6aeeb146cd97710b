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
 */
public record OrderedBatch(
        Batch batch, long timestampMicros, @Nullable BitSet selection) {
    public OrderedBatch {
        if (selection != null && selection.length() > batch.commandCount()) {
            throw new IllegalArgumentException("selection has the index " + (selection.length() - 1)
                    + ", but commandCount is " + batch.commandCount());
        }
    }

    static long computeAgeMicros(long idHigh, long timestampMicros) {
        return timestampMicros - Command.decodeRequestMillis(idHigh) * 1000;
    }

    int countCommands() {
        return selection == null ? batch.commandCount() : selection.cardinality();
    }

    /** The array is valid up to {@link #countCommands}, and must not be modified. */
    int[] listCommandIndexes() {
        if (selection == null) {
            return SharedArrays.getAllIndexes(batch.commandCount());
        }
        int[] indexes = new int[selection.cardinality()];
        for (int entry = 0, index = -1; entry < indexes.length; entry++) {
            index = selection.nextSetBit(index + 1);
            indexes[entry] = index;
        }
        return indexes;
    }
}
