package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.Results;
import io.seatlog.server.InProcessLog;
import io.seatlog.server.submission.RequestIds;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SalesMetricsTest {
    private static final long START_MICROS = 1_800_000_000_000_000L;

    @Test
    void countsOnlyOwnFirstExecutionsSinceTheStart() throws Exception {
        var builder = new BatchBuilder();
        var random = new SplittableRandom(1);
        for (CatalogCommand command : List.of(
                new CatalogCommand.CreateEvent(7, List.of(Section.createGeneral(4))),
                new CatalogCommand.Hold(9, 42, 1_000, List.of(Item.ofCount(7, 0, 3))),
                new CatalogCommand.Hold(10, 43, 1_000, List.of(Item.ofCount(7, 0, 2))),
                new CatalogCommand.Release(9, 42, List.of(7L), 0))) {
            UUID id = RequestIds.createRequestId(START_MICROS / 1000, random);
            new CatalogStreamFormat(new InProcessLog())
                    .encodeCommand(builder, id.getMostSignificantBits(), id.getLeastSignificantBits(), command);
        }
        Batch batch = builder.build();
        var applier = new CommandApplier(new Inventory(1, 100_000), 60_000_000);
        Results results = applier.applyBatch(batch, START_MICROS, null);
        var metrics = new SalesMetrics(1, START_MICROS);

        metrics.onExecuted(1, START_MICROS, batch, results);
        metrics.onExecuted(0, START_MICROS, batch, results);
        metrics.onExecuted(1, START_MICROS - 1, batch, results);
        metrics.onExecuted(1, START_MICROS + 1, batch, applier.applyBatch(batch, START_MICROS + 1, null));

        assertThat(metrics.collect().stream()
                        .flatMap(metric -> metric.getDataPoints().stream())
                        .map(CounterDataPointSnapshot.class::cast)
                        .filter(point -> point.getValue() > 0)
                        .map(point -> point.getLabels().get("operation") + " "
                                + point.getLabels().get("status") + " " + (long) point.getValue()))
                .containsExactlyInAnyOrder(
                        "create_event OK 1",
                        "hold OK 1",
                        "hold SEAT_UNAVAILABLE 1",
                        "release OK 1",
                        "hold null 3",
                        "release null 3");
    }
}
