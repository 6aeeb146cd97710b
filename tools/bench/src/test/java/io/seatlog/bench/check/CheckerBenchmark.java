package io.seatlog.bench.check;

import com.google.common.collect.Lists;
import io.seatlog.api.history.Gap;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.StatePage;
import io.seatlog.applier.CommandApplier;
import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.bench.workload.Workload;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Prints how fast the checker takes five histories of the reference workload. It takes no arguments. */
final class CheckerBenchmark {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
    private static final int SEAT_COUNT = 3_000_000;
    private static final int RATE = 4_000_000;
    private static final int INSTANCE_COMMANDS = 1_600;
    private static final int CHUNK_EVENTS = 16;
    private static final int COMMAND_COUNT = 12_000_000;
    private static final int ROUND_COUNT = 4;
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final Duration RETRY_WINDOW = Duration.ofSeconds(60);
    private static final RequestIds IDS = new RequestIds(1);

    private final Workload workload = new GeneratedWorkload(
            WorkloadProfile.ONSALE, 1, RATE, Duration.ZERO, RETRY_WINDOW, Duration.ZERO, NAMES.size(), SEAT_COUNT);
    private final List<HistoryEvent> events = new ArrayList<>();
    private final long[] indexes = new long[COMMAND_COUNT];

    public static void main(String[] unusedArguments) throws InterruptedException {
        var benchmark = new CheckerBenchmark();
        benchmark.executeCommands();
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.checkHistories();
        }
    }

    private void executeCommands() {
        var applier = new CommandApplier(new SeatInventory(SEAT_COUNT), RETRY_WINDOW.toNanos() / 1_000);
        List<Workload.Arrivals> arrivals = IntStream.range(0, NAMES.size())
                .mapToObj(workload::openArrivals)
                .toList();
        for (int start = 0; start < COMMAND_COUNT; start += INSTANCE_COMMANDS) {
            long timestampMicros = START_MICROS + 1_000_000 + start * 1_000_000L / RATE;
            Batch batch = createBatch(arrivals.get(events.size() % NAMES.size()), start, timestampMicros / 1_000);
            events.add(ScriptedRun.encodeInstance(
                    timestampMicros, batch, applier.applyBatch(batch, timestampMicros, null)));
        }
    }

    private Batch createBatch(Workload.Arrivals arrivals, int start, long unixMillis) {
        var builder = new BatchBuilder();
        var payload = new ByteWriter(32);
        var request = new SeatRequest();
        for (int position = start; position < start + INSTANCE_COMMANDS && arrivals.advanceCursor(); position++) {
            long index = arrivals.getIndex();
            indexes[position] = index;
            workload.loadRequest(index, request);
            SeatCommands.writePayload(
                    payload, SeatOperation.valueOf(request.operation.name()), request.owner, request.ttlMillis);
            long[] keys = Arrays.stream(request.seats, 0, request.seatCount)
                    .asLongStream()
                    .toArray();
            builder.addCommand(
                    IDS.encodeHigh(index, unixMillis), IDS.encodeLow(index, unixMillis), keys, keys.length, payload);
        }
        return builder.build();
    }

    private void checkHistories() throws InterruptedException {
        var checker = new HistoryChecker(
                new CheckedRun(workload, IDS, NAMES, SEAT_COUNT, RETRY_WINDOW, true, true, _ -> false));
        checker.replay.setStartUnixMillis(START_MICROS / 1_000);
        Arrays.stream(indexes).forEach(checker.ledger::recordSubmission);
        checker.histories.getFirst().expectInitialState();
        ScriptedRun.processEvent(
                checker.histories.getFirst(),
                HistoryEvent.newBuilder()
                        .setStatePage(StatePage.newBuilder().setLast(true))
                        .build());
        checker.histories.forEach(history -> ScriptedRun.processEvent(
                history,
                HistoryEvent.newBuilder().setGap(Gap.getDefaultInstance()).build()));
        List<HistoryPipeline> pipelines = checker.histories.stream()
                .map(history -> new HistoryPipeline(history, checker.findings))
                .toList();
        System.gc();

        long startNanos = System.nanoTime();
        for (List<HistoryEvent> chunkEvents : Lists.partition(events, CHUNK_EVENTS)) {
            for (HistoryPipeline pipeline : pipelines) {
                pipeline.addChunk(
                        HistoryChunk.newBuilder().addAllEvents(chunkEvents).build());
            }
        }
        while (pipelines.stream().anyMatch(HistoryPipeline::hasQueuedChunks)) {
            Thread.sleep(1);
        }
        pipelines.forEach(HistoryPipeline::close);
        System.out.printf(
                "%,.0f commands/s, %d violations%n",
                checker.replay.getCommandCount() * 1e9 / (System.nanoTime() - startNanos),
                checker.findings.countViolations());
    }
}
