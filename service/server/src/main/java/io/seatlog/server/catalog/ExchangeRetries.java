package io.seatlog.server.catalog;

import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Passes on the results of one batch, but answers the retry of an exchange whose first attempt had the other {@link Exchange#keepsSeatCount}.
 * The front end derives that from the scopes and the cluster version, which can change between two identical requests.
 */
public final class ExchangeRetries implements Consumer<Results> {
    private final Batch commands;
    private final Function<Batch, CompletableFuture<Results>> findResults;
    private final Consumer<Results> listener;

    /** @param findResults looks up first results and conflicts, and proposes nothing */
    public ExchangeRetries(
            Batch commands, Function<Batch, CompletableFuture<Results>> findResults, Consumer<Results> listener) {
        this.commands = commands;
        this.findResults = findResults;
        this.listener = listener;
    }

    @Override
    public void accept(Results results) {
        int entry = 0;
        while (entry < results.getCount() && results.getOutcome(entry) != Outcome.REQUEST_ID_CONFLICT) {
            entry++;
        }
        if (entry == results.getCount()) {
            reportResults(results);
        } else {
            resolveConflicts(results);
        }
    }

    private synchronized void reportResults(Results results) {
        listener.accept(results);
    }

    private void resolveConflicts(Results results) {
        BatchReader reader = new BatchReader().load(commands);
        int[] entries = IntStream.range(0, results.getCount())
                .filter(entry -> results.getOutcome(entry) == Outcome.REQUEST_ID_CONFLICT
                        && CommandCodec.findOperation(reader.moveTo(results.getCommandIndex(entry)))
                                == CatalogOperation.EXCHANGE)
                .toArray();
        if (entries.length == 0) {
            reportResults(results);
            return;
        }
        var variants = new BatchBuilder();
        for (int entry : entries) {
            addVariant(variants, reader.moveTo(results.getCommandIndex(entry)));
        }
        var _ = findResults
                .apply(variants.build())
                .thenAccept(found -> reportResults(replaceEntries(results, entries, found.renumberCommands(entries))));
    }

    private static void addVariant(BatchBuilder variants, Command command) {
        var exchange = (Exchange) CommandCodec.readPayload(command.readPayload());
        var payload = new ByteWriter(64);
        CommandCodec.writePayload(payload, exchange.withKeepsSeatCount(!exchange.keepsSeatCount()));
        CatalogKeys keys = new CatalogKeys().load(exchange);
        variants.addCommand(
                command.getRequestIdHigh(), command.getRequestIdLow(), keys.getArray(), keys.getCount(), payload);
    }

    /** @param found has some of the sorted {@code entries} of {@code results} as its command indexes */
    private static Results replaceEntries(Results results, int[] entries, Results found) {
        Map<Integer, Integer> replacements = new HashMap<>();
        IntStream.range(0, found.getCount()).forEach(entry -> replacements.put(found.getCommandIndex(entry), entry));
        var merged = new ResultsBuilder();
        for (int entry = 0; entry < results.getCount(); entry++) {
            if (!replacements.containsKey(entry) && Arrays.binarySearch(entries, entry) >= 0) {
                // The lookup has failed, so the conflict may be false.
                merged.addEntry(results.getCommandIndex(entry), Outcome.OUTCOME_UNKNOWN);
                continue;
            }
            Results source = replacements.containsKey(entry) ? found : results;
            int sourceEntry = replacements.getOrDefault(entry, entry);
            source.readResult(sourceEntry, new ByteReader())
                    .copyRemainingTo(merged.addEntry(results.getCommandIndex(entry), source.getOutcome(sourceEntry)));
        }
        return merged.buildResults();
    }
}
