package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Results;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Separates the commands of a submission by the time in their request IDs, since it can hold those of different callers. */
final class SubmissionSplitter {
    enum Kind {
        MAY_HAVE_EXECUTED,
        OLD,
        NEW
    }

    /** @param listener takes indexes in {@code commands} */
    record Group(Kind kind, Batch commands, Consumer<Results> listener) {}

    private final BatchReader reader = new BatchReader();

    /**
     * Returns one group for each kind that {@code commands} contains.
     *
     * @param unresolvedCutoffMillis a request with an earlier ID may have executed
     * @param oldCutoffMillis any other request with an earlier ID is old
     */
    List<Group> splitSubmission(
            Batch commands, Consumer<Results> listener, long unresolvedCutoffMillis, long oldCutoffMillis) {
        reader.load(commands);
        var kinds = new Kind[commands.commandCount()];
        boolean isUniform = true;
        for (int index = 0; index < kinds.length; index++) {
            long requestMillis = Command.decodeRequestMillis(reader.getRequestIdHigh(index));
            kinds[index] = requestMillis < unresolvedCutoffMillis
                    ? Kind.MAY_HAVE_EXECUTED
                    : requestMillis < oldCutoffMillis ? Kind.OLD : Kind.NEW;
            isUniform &= kinds[index] == kinds[0];
        }
        return isUniform
                ? List.of(new Group(kinds[0], commands, listener))
                : Arrays.stream(kinds)
                        .distinct()
                        .map(kind -> selectGroup(kind, kinds, listener))
                        .toList();
    }

    private Group selectGroup(Kind kind, Kind[] kinds, Consumer<Results> listener) {
        int[] indexes = IntStream.range(0, kinds.length)
                .filter(index -> kinds[index] == kind)
                .toArray();
        Batch commands = Batch.concatenate(Arrays.stream(indexes)
                .mapToObj(index -> reader.copyCommands(index, index + 1))
                .toList());
        return new Group(kind, commands, results -> listener.accept(results.renumberCommands(indexes)));
    }
}
