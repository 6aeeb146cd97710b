package io.seatlog.applier;

import io.seatlog.command.BatchReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.ResultsBuilder;

/** Reads the first results of commands from the table, without applying the commands. */
final class ResultFinder {
    private final PendingCommands pendingCommands;
    private final long retryWindowMicros;
    private final BatchReader commands = new BatchReader();
    private final LookupBatch lookups = new LookupBatch();

    ResultFinder(PendingCommands pendingCommands, long retryWindowMicros) {
        this.pendingCommands = pendingCommands;
        this.retryWindowMicros = retryWindowMicros;
    }

    FoundDuplicates findDuplicates(OrderedBatch batch, DeduplicationTable table) {
        table.verifyFields();
        commands.load(batch.batch());
        int[] commandIndexes = batch.listCommandIndexes();
        int count = batch.countCommands();
        for (int lookup = 0; lookup < count; lookup++) {
            int commandIndex = commandIndexes[lookup];
            long idHigh = commands.getRequestIdHigh(commandIndex);
            boolean isExpired = OrderedBatch.computeAgeMicros(idHigh, batch.timestampMicros()) > retryWindowMicros
                    || table.isExpiredByRewind(idHigh);
            lookups.addLookup(
                    isExpired ? null : table.findIndex(idHigh),
                    table.hashRequestId(idHigh, commands.getRequestIdLow(commandIndex)));
        }
        lookups.prefetchSlots();
        var duplicates = new ResultsBuilder();
        for (int lookup = 0; lookup < count; lookup++) {
            if (!lookups.isEmpty(lookup)) {
                addIfDuplicate(lookup, commandIndexes[lookup], duplicates);
            }
        }
        var found = new FoundDuplicates(duplicates.buildResults(), lookups.copyHashes());
        lookups.clearLookups();
        return found;
    }

    private void addIfDuplicate(int lookup, int commandIndex, ResultsBuilder duplicates) {
        int position = lookups.findPosition(
                lookup,
                commands.getRequestIdHigh(commandIndex),
                commands.getRequestIdLow(commandIndex),
                pendingCommands);
        IndexSegment segment = lookups.getSegment(lookup);
        long address = segment.getAddress(position);
        if (address != 0 && segment.arena.matchesCommand(address, commands, commandIndex)) {
            segment.arena.copyResult(address, duplicates.addEntry(commandIndex, Outcome.DUPLICATE));
        } else if (address != 0) {
            duplicates.addEntry(commandIndex, Outcome.REQUEST_ID_CONFLICT);
        }
    }
}
