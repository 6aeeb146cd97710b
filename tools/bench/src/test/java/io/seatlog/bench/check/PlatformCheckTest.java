package io.seatlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seatlog.api.Status;
import io.seatlog.api.history.ExecutedInstance;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.StatePage;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.ResultHashes;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.model.CatalogBug;
import io.seatlog.model.CatalogBug.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the platform workload on the production catalog, without a cluster, and checks its history. */
@Tag("slow")
class PlatformCheckTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final RequestIds REQUEST_IDS = new RequestIds(7);

    private final List<CatalogCommand> successes = new ArrayList<>();
    private final List<CatalogCommand> commands = new ArrayList<>();

    @Test
    void everyOperationSucceedsAndTheCheckIsClean() {
        CheckReport report = runWorkload(100, 20_000, CatalogBug.NONE);
        assertThat(report.verdict()).as(report.toString()).isEqualTo(CheckReport.Verdict.CLEAN);
        assertThat(report.checkedCommands()).isEqualTo(commands.size());
        assertThat(successes.stream().map(CatalogCommand::getOperation).distinct())
                .containsExactlyInAnyOrder(CatalogOperation.values());
        assertThat(successes.size() / (double) commands.size()).isGreaterThan(0.8);
        long hotEventId = new PlatformCatalog(1, 1).getEventId(0);
        List<List<Long>> events = commands.stream()
                .filter(CartCommand.class::isInstance)
                .map(command -> ((CartCommand) command).events())
                .toList();
        assertThat(events.stream().filter(ids -> ids.contains(hotEventId)).count() / (double) commands.size())
                .isBetween(0.48, 0.52);
        assertThat(events.stream().filter(ids -> ids.size() > 1).count() / (double) commands.size())
                .isBetween(0.04, 0.06);
    }

    @Test
    void theCatalogHasTheDocumentedSize() {
        var catalog = new PlatformCatalog(25_000, 1);
        int[] capacities = IntStream.range(0, 25_000)
                .map(rank -> catalog.createEvent(rank).getCapacity())
                .sorted()
                .toArray();
        assertThat(capacities).startsWith(100).endsWith(150_000);
        assertThat(IntStream.of(capacities).asLongStream().sum())
                .isBetween(49_900_000L, PlatformCatalog.computeNeededSeats(25_000));
        assertThat(catalog.listSoldSeats(0).stream()
                        .mapToInt(item -> item.count())
                        .sum())
                .isEqualTo(67_500);
    }

    @ParameterizedTest
    @EnumSource
    void aFalseFailureOfAnyOperationIsAViolation(CatalogOperation operation) {
        assertThat(runWorkload(2, 500, new CatalogBug(Kind.FALSE_FAILURE, operation))
                        .violationCounts())
                .containsKey(ViolationKind.WRONG_RESULT);
    }

    @ParameterizedTest
    @EnumSource(
            names = {"CREATE_EVENT", "OPEN_EVENT", "CLOSE_EVENT", "CANCEL_EVENT", "ARCHIVE_EVENT", "BLOCK", "UNBLOCK"})
    void aLostChangeOfAnEventIsAViolation(CatalogOperation operation) {
        assertThat(runWorkload(1, 300, new CatalogBug(Kind.LOST_EFFECT, operation))
                        .violationCounts())
                .containsKey(ViolationKind.WRONG_RESULT);
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "EXTEND"})
    void aShortenedHoldIsAViolation(CatalogOperation operation) {
        assertThat(runWorkload(2, 500, new CatalogBug(Kind.SHORTENED_HOLD, operation))
                        .violationCounts())
                .containsKey(ViolationKind.WRONG_RESULT);
    }

    private CheckReport runWorkload(int eventCount, int rate, CatalogBug bug) {
        var platform = new PlatformCatalog(eventCount, 1);
        Catalog catalog = loadCatalog(platform);
        var workload = new PlatformWorkload(platform, 1, rate, Duration.ZERO, Duration.ofSeconds(3), 1);
        var checker = new HistoryChecker(new CheckedRun(
                workload, REQUEST_IDS, List.of("sydney"), 1, Duration.ofMinutes(1), true, true, _ -> false));
        checker.replay.setStartUnixMillis(START_MILLIS);
        ReplicaHistory history = checker.histories.getFirst();
        history.expectInitialState();
        offerEvent(history, createState(START_MILLIS * 1000 - 1));
        Workload.Arrivals arrival = workload.openArrivals(0);
        while (arrival.advanceCursor()) {
            long timestampMicros = START_MILLIS * 1000 + arrival.getOffsetMicros();
            CatalogCommand command = workload.createCommand(arrival.getIndex(), timestampMicros / 1000);
            checker.ledger.recordSubmission(arrival.getIndex());
            CatalogResult result = bug.executeCommand(catalog, command, timestampMicros / 1000, timestampMicros / 1000);
            commands.add(command);
            if (result.status() == CatalogStatus.OK) {
                successes.add(command);
            }
            checker.ledger.recordReply(
                    arrival.getIndex(),
                    Status.valueOf(result.status().name()),
                    ResultHashes.hashResult(result),
                    arrival.getOffsetMicros());
            offerEvent(history, createInstance(arrival.getIndex(), timestampMicros, command, result));
        }
        offerEvent(
                history,
                HistoryEvent.newBuilder()
                        .setWatermarkMicros((START_MILLIS + 4_000) * 1000)
                        .build());
        offerEvent(history, createState((START_MILLIS + 4_000) * 1000));
        return checker.createReport();
    }

    private static Catalog loadCatalog(PlatformCatalog platform) {
        var catalog = new Catalog(PlatformCatalog.computeNeededSeats(platform.getEventCount()));
        for (int rank = 0; rank < platform.getEventCount(); rank++) {
            catalog.executeCommand(platform.createEvent(rank), START_MILLIS - 1, 0);
            for (int index = 0; index < platform.countSoldCarts(rank); index++) {
                var command = new ImportCarts(List.of(platform.createSoldCart(rank, index)));
                if (!((ImportResult) catalog.executeCommand(command, START_MILLIS - 1, 0))
                        .statuses()
                        .contains(CatalogStatus.OK)) {
                    throw new AssertionError(command + " failed");
                }
            }
        }
        return catalog;
    }

    private static HistoryEvent createState(long watermarkMicros) {
        return HistoryEvent.newBuilder()
                .setStatePage(StatePage.newBuilder()
                        .setWatermarkMicros(watermarkMicros)
                        .setHorizonMicros(watermarkMicros)
                        .setLast(true))
                .build();
    }

    private static HistoryEvent createInstance(
            long index, long timestampMicros, CatalogCommand command, CatalogResult result) {
        var bytes = new ByteWriter(64);
        CommandCodec.writePayload(bytes, command);
        CatalogKeys keys = new CatalogKeys().load(command);
        long unixMillis = timestampMicros / 1000;
        byte[] batch = new BatchBuilder()
                .addCommand(
                        REQUEST_IDS.encodeHigh(index, unixMillis),
                        REQUEST_IDS.encodeLow(index, unixMillis),
                        keys.getArray(),
                        keys.getCount(),
                        bytes)
                .build()
                .data();
        bytes.truncate(0);
        ResultCodec.writeResult(bytes, result);
        var results = new ByteWriter(64);
        results.writeVarint(0);
        results.writeByte(Outcome.EXECUTED.ordinal());
        results.writeVarint(bytes.getLength());
        results.writeBytes(bytes.getArray(), 0, bytes.getLength());
        return HistoryEvent.newBuilder()
                .setInstance(ExecutedInstance.newBuilder()
                        .setTimestampMicros(timestampMicros)
                        .setBatch(ByteString.copyFrom(batch))
                        .setCommandCount(1)
                        .setResults(ByteString.copyFrom(results.toByteArray())))
                .build();
    }

    private static void offerEvent(ReplicaHistory history, HistoryEvent event) {
        var instance = new DecodedInstance();
        history.decodeEvent(event, instance);
        assertThat(history.replayEvent(event, instance)).isTrue();
        history.verifyEvent(instance);
    }
}
