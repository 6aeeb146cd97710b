package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Epoch;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import io.seatlog.server.InProcessLog;
import io.seatlog.server.access.Caller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExchangeRetriesTest {
    private static final Exchange EXCHANGE = new Exchange(9, 42, List.of(7L), 1, "", List.of(Item.ofCount(7, 0, 1)));

    private final CommandApplier applier = new CommandApplier(new Inventory(1, 100), 60_000_000);

    private static Batch createBatch(CatalogCommand... commands) throws Exception {
        var builder = new BatchBuilder();
        for (CatalogCommand command : commands) {
            new CatalogStreamFormat(new InProcessLog()).encodeCommand(builder, 0x7000, 1, command);
        }
        return builder.build();
    }

    private Results applyBatch(Batch batch) {
        return applier.applyBatch(batch, 1_000_000, null);
    }

    @Test
    void onlyAnotherRestrictionGetsTheFirstResult() throws Exception {
        Results first = applyBatch(createBatch(EXCHANGE));
        Batch retries = createBatch(
                new CatalogCommand.CloseEvent(7, 0),
                new Exchange(9, 42, List.of(7L), 2, "", EXCHANGE.items()),
                EXCHANGE.withKeepsSeatCount(true));
        var answer = new CompletableFuture<Results>();

        new ExchangeRetries(retries, batch -> CompletableFuture.completedFuture(applyBatch(batch)), answer::complete)
                .accept(applyBatch(retries));

        Results results = answer.join();
        assertThat(IntStream.range(0, 3).mapToObj(results::getOutcome))
                .containsExactly(Outcome.REQUEST_ID_CONFLICT, Outcome.REQUEST_ID_CONFLICT, Outcome.DUPLICATE);
        assertThat(results.countResultBytes()).isEqualTo(first.countResultBytes());
    }

    @Test
    void conflictIsUnknownIfTheLookupFails() throws Exception {
        applyBatch(createBatch(EXCHANGE));
        Batch retry = createBatch(EXCHANGE.withKeepsSeatCount(true));
        var answer = new CompletableFuture<Results>();

        new ExchangeRetries(
                        retry,
                        _ -> CompletableFuture.completedFuture(new ResultsBuilder().buildResults()),
                        answer::complete)
                .accept(applyBatch(retry));

        assertThat(answer.join().getOutcome(0)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    @Test
    void firstClusterVersionRejectsAnExplicitRestriction() {
        CommandLog log = Reflection.newProxy(CommandLog.class, (_, _, _) -> Epoch.FIRST_CLUSTER_VERSION);

        assertThatThrownBy(
                        () -> CatalogCommands.applyScopes(EXCHANGE.withKeepsSeatCount(true), Caller.UNRESTRICTED, log))
                .hasMessageContaining("needs cluster version 2");
    }
}
