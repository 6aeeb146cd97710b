package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Separates the commands of a submission by the time in their request IDs, since it can hold those of different callers. */
final class SubmissionSplitter {
    enum Kind {
        MAY_HAVE_EXECUTED,
        OLD,
        NEW
    }

    /**
     * @param isCurrent whether the request IDs needed no verification of the clock at their arrival
     * @param listener takes indexes in {@code commands}
     */
    record Group(Kind kind, boolean isCurrent, Batch commands, Consumer<Results> listener) {}

    private static final Kind[] KINDS = Kind.values();

    private final BatchReader reader = new BatchReader();

    /**
     * Returns one group for each combination of kind and {@code isCurrent} that {@code commands} contains.
     *
     * @param unresolvedCutoffMillis a request with an earlier ID may have executed
     * @param oldCutoffMillis any other request with an earlier ID is old
     * @param isCurrent takes the time in a request ID
     */
    List<Group> splitSubmission(
            Batch commands,
            Consumer<Results> listener,
            long unresolvedCutoffMillis,
            long oldCutoffMillis,
            LongPredicate isCurrent) {
        reader.load(commands);
        int[] groupKeys = new int[commands.commandCount()];
        int[] countsByKey = new int[2 * KINDS.length];
        for (int index = 0; index < groupKeys.length; index++) {
            long requestMillis = Command.decodeRequestMillis(reader.getRequestIdHigh(index));
            Kind kind = requestMillis < unresolvedCutoffMillis
                    ? Kind.MAY_HAVE_EXECUTED
                    : requestMillis < oldCutoffMillis ? Kind.OLD : Kind.NEW;
            groupKeys[index] = 2 * kind.ordinal() + (isCurrent.test(requestMillis) ? 0 : 1);
            countsByKey[groupKeys[index]]++;
        }
        List<Group> groups = new ArrayList<>();
        for (int key = 0; key < countsByKey.length; key++) {
            if (countsByKey[key] == groupKeys.length) {
                groups.add(createGroup(key, commands, listener));
            } else if (countsByKey[key] > 0) {
                groups.add(selectGroup(key, countsByKey[key], groupKeys, listener));
            }
        }
        return groups;
    }

    private Group selectGroup(int key, int commandCount, int[] groupKeys, Consumer<Results> listener) {
        int[] indexes = new int[commandCount];
        int selectedCount = 0;
        List<Batch> ranges = new ArrayList<>();
        for (int index = 0; index < groupKeys.length; index++) {
            int start = index;
            while (index < groupKeys.length && groupKeys[index] == key) {
                indexes[selectedCount++] = index++;
            }
            if (start < index) {
                ranges.add(reader.copyCommands(start, index));
            }
        }
        return createGroup(
                key, Batch.concatenate(ranges), results -> listener.accept(results.renumberCommands(indexes)));
    }

    private static Group createGroup(int key, Batch commands, Consumer<Results> listener) {
        return new Group(KINDS[key / 2], key % 2 == 0, commands, listener);
    }
}
