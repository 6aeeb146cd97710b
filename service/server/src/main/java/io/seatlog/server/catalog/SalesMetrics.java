package io.seatlog.server.catalog;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the catalog commands that this replica has coordinated since its start. A sum over all replicas counts each
 * command once, and each executor decodes only its share.
 */
public final class SalesMetrics implements ExecutionListener, MultiCollector {
    private static final List<CatalogOperation> OPERATIONS = List.of(CatalogOperation.values());
    private static final List<CatalogStatus> STATUSES = List.of(CatalogStatus.values());
    private static final Set<CatalogOperation> SEAT_OPERATIONS =
            EnumSet.range(CatalogOperation.HOLD, CatalogOperation.SCAN);

    private final int memberId;
    private final long startMicros;
    private final BatchReader commands = new BatchReader();
    private final ByteReader resultReader = new ByteReader();
    private final AtomicLongArray commandCounts = new AtomicLongArray(OPERATIONS.size() * STATUSES.size());
    private final AtomicLongArray seatCounts = new AtomicLongArray(OPERATIONS.size());

    /** The index of this replica in the current epoch. In the first one, it equals the member ID. */
    private int replicaIndex;

    /** @param startMicros earlier commands are replayed, and were counted before the restart */
    public SalesMetrics(int memberId, long startMicros) {
        this.memberId = memberId;
        this.startMicros = startMicros;
        replicaIndex = memberId;
    }

    @Override
    public void onEpochStarted(Epoch epoch) {
        replicaIndex = epoch.findIndex(memberId);
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        if (coordinator != replicaIndex || timestampMicros < startMicros) {
            return;
        }
        commands.load(batch);
        for (int entry = 0; entry < results.getCount(); entry++) {
            commands.moveTo(results.getCommandIndex(entry));
            CatalogOperation operation = CommandCodec.findOperation(commands);
            if (operation != null && results.getOutcome(entry) == Outcome.EXECUTED) {
                countResult(operation, results.readResult(entry, resultReader));
            }
        }
    }

    private void countResult(CatalogOperation operation, ByteReader result) {
        int firstByte = result.readByte();
        addCount(commandCounts, getIndex(operation, ResultCodec.getStatus(firstByte)), 1);
        addCount(seatCounts, operation.ordinal(), ResultCodec.countSeats(firstByte, result));
    }

    /** Only the executor writes. */
    private static void addCount(AtomicLongArray counts, int index, int increment) {
        counts.setRelease(index, counts.getPlain(index) + increment);
    }

    private static int getIndex(CatalogOperation operation, CatalogStatus status) {
        return operation.ordinal() * STATUSES.size() + status.ordinal();
    }

    @Override
    public MetricSnapshots collect() {
        CounterSnapshot.Builder commandCounter = CounterSnapshot.builder()
                .name("seatlog_catalog_commands")
                .help("Executed commands on events and carts that this replica coordinated, without retries");
        CounterSnapshot.Builder seatCounter = CounterSnapshot.builder()
                .name("seatlog_catalog_seats")
                .help("Seats in the successful commands on carts that this replica coordinated");
        for (CatalogOperation operation : OPERATIONS) {
            Labels labels = Labels.of("operation", operation.name().toLowerCase(Locale.ROOT));
            for (CatalogStatus status : STATUSES) {
                long count = commandCounts.get(getIndex(operation, status));
                if (count > 0 || status == CatalogStatus.OK) {
                    commandCounter.dataPoint(createPoint(labels.add("status", status.name()), count));
                }
            }
            if (SEAT_OPERATIONS.contains(operation)) {
                seatCounter.dataPoint(createPoint(labels, seatCounts.get(operation.ordinal())));
            }
        }
        return MetricSnapshots.of(commandCounter.build(), seatCounter.build());
    }

    private static CounterDataPointSnapshot createPoint(Labels labels, long count) {
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) count)
                .build();
    }
}
