package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.Item;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.LogStatus.State;
import io.seatlog.command.Results;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A node that knows only cluster version 1 may have missed the finalization. */
class CatalogCommandsTest {
    private static final Caller SHOP = new Caller("shop", Set.of(Scope.SELL));
    private static final Exchange EXCHANGE = new Exchange(9, 42, List.of(7L), 1, "", List.of(Item.ofCount(7, 0, 1)));

    private record FixedLog(int clusterVersion, State state) implements CommandLog {
        @Override
        public void submit(Batch commands, Consumer<Results> listener) {
            throw new AssertionError("unexpected submission");
        }

        @Override
        public int getClusterVersion() {
            return clusterVersion;
        }

        @Override
        public LogStatus getStatus() {
            return new LogStatus(state, List.of(), Map.of());
        }
    }

    @Test
    void outdatedNodeSubmitsNoUnrestrictedExchange() throws InvalidInputException {
        assertThat(CatalogCommands.applyScopes(EXCHANGE, SHOP, new FixedLog(1, State.SERVING)))
                .isEqualTo(EXCHANGE);
        assertThat(CatalogCommands.applyScopes(EXCHANGE, SHOP, new FixedLog(2, State.CATCHING_UP)))
                .isEqualTo(EXCHANGE.withKeepsSeatCount(true));
        assertThat(catchError(EXCHANGE, State.CATCHING_UP).needsRefusal(() -> true))
                .isTrue();
    }

    @Test
    void onlyACurrentNodeCallsAnExplicitRestrictionInvalid() {
        InvalidInputException error = catchError(EXCHANGE.withKeepsSeatCount(true), State.SERVING);

        assertThat(error.needsRefusal(() -> true)).isFalse();
        assertThat(error.needsRefusal(() -> false)).isTrue();
    }

    @Test
    void scopeCatalogReadsEventsButNoCarts() {
        var organizer = new Caller("organizer", Set.of(Scope.CATALOG));
        assertThat(CatalogCommands.selectScope(CatalogOperation.READ_EVENT, organizer))
                .isEqualTo(Scope.CATALOG);
        assertThat(CatalogCommands.selectScope(CatalogOperation.READ_CART, organizer))
                .isEqualTo(Scope.READ);
        assertThat(CatalogCommands.selectScope(CatalogOperation.READ_EVENT, SHOP))
                .isEqualTo(Scope.READ);
    }

    private static InvalidInputException catchError(Exchange exchange, State state) {
        return catchThrowableOfType(
                InvalidInputException.class, () -> CatalogCommands.applyScopes(exchange, SHOP, new FixedLog(1, state)));
    }
}
