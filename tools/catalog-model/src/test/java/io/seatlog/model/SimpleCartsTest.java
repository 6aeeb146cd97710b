package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.state.Catalog;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Histories in which most owners have no held cart, so that the catalog's fast path takes many holds. */
class SimpleCartsTest {
    private static final long MAX_TTL_MS = 100_000;

    @Test
    void resultsMatchTheModel() {
        for (long seed = 0; seed < 100; seed++) {
            var random = new SplittableRandom(seed);
            var commands = new RandomCommands(random, MAX_TTL_MS).withOwnerCount(seed % 2 == 0 ? 8 : 40);
            var model = new CatalogModel(RandomCommands.CATALOG_SEATS);
            var catalog = new Catalog(RandomCommands.CATALOG_SEATS);
            long clockMs = 1_800_000_000_000L;
            for (int index = 0; index < 1_000; index++) {
                clockMs += random.nextLong(MAX_TTL_MS / 20);
                long timestampMs = clockMs + 1 + random.nextLong(MAX_TTL_MS / 4);
                long startMs = timestampMs + random.nextLong(2);
                CatalogCommand command = commands.drawCommand(timestampMs);
                CatalogResult expected = model.executeCommand(command, timestampMs, startMs);
                commands.recordResult(command, expected);
                assertThat(catalog.executeCommand(command, timestampMs, startMs))
                        .as("seed %d, command %d: %s", seed, index, command)
                        .isEqualTo(expected);
                catalog.onWatermarkAdvanced(clockMs * 1000);
            }
        }
    }
}
