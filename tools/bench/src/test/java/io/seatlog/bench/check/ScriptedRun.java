package io.seatlog.bench.check;

import com.google.protobuf.ByteString;
import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.api.history.ExecutedInstance;
import io.seatlog.api.history.Gap;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.StatePage;
import io.seatlog.applier.CommandApplier;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.bench.workload.Workload;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A run that a test scripts step by step. Its replicas use the real applier and inventory. Times are in ms. */
final class ScriptedRun implements Workload {
    static final int SEAT_COUNT = 16;
    static final long TTL_MILLIS = 3_000;

    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long FINAL_MILLIS = 100_000;
    private static final Duration RETRY_WINDOW = Duration.ofSeconds(60);
    private static final RequestIds IDS = new RequestIds(42);

    record Request(long index, long submitMillis, Operation operation, long owner, int... seats) {}

    record Snapshot(long watermarkMillis, long horizonMillis, List<byte[]> parts) {}

    final List<Replica> replicas = List.of(new Replica(), new Replica(), new Replica());
    final HistoryChecker checker;

    private final List<Request> requests = new ArrayList<>();

    static final class Replica {
        final Deque<HistoryEvent> undelivered = new ArrayDeque<>();
        SeatInventory inventory = new SeatInventory(SEAT_COUNT);
        CommandApplier applier = new CommandApplier(inventory, RETRY_WINDOW.toNanos() / 1000);
        long watermarkMillis;
        long horizonMillis;

        /** Changes each batch before its execution, to plant a bug. */
        UnaryOperator<Batch> rewriteBatch = UnaryOperator.identity();

        /** Is added to the timestamp that the inventory sees, to plant a bug. */
        long timestampErrorMillis;

        /** Executes and reports one instance. */
        Results execute(long timestampMillis, Request... commands) {
            Batch batch = encodeBatch(commands);
            Results results = applier.applyBatch(
                    rewriteBatch.apply(batch), toMicros(timestampMillis + timestampErrorMillis), null);
            undelivered.add(encodeInstance(toMicros(timestampMillis), batch, results));
            horizonMillis = Math.max(horizonMillis, timestampMillis);
            return results;
        }

        void advanceWatermark(long millis) {
            watermarkMillis = millis;
            undelivered.add(HistoryEvent.newBuilder()
                    .setWatermarkMicros(toMicros(millis))
                    .build());
        }

        Snapshot captureSnapshot() {
            return new Snapshot(watermarkMillis, horizonMillis, applier.captureSnapshot());
        }

        void restoreSnapshot(Snapshot snapshot) {
            applier.restoreSnapshot(snapshot.parts);
            watermarkMillis = snapshot.watermarkMillis;
            horizonMillis = snapshot.horizonMillis;
            reportGap();
        }

        void forgetRequestIds() {
            applier = new CommandApplier(inventory, RETRY_WINDOW.toNanos() / 1000);
        }

        void reportGap() {
            undelivered.add(HistoryEvent.newBuilder()
                    .setGap(Gap.newBuilder()
                            .setWatermarkMicros(toMicros(watermarkMillis))
                            .setHorizonMicros(toMicros(horizonMillis)))
                    .build());
        }

        void reportState() {
            StatePage.Builder page = StatePage.newBuilder()
                    .setWatermarkMicros(toMicros(watermarkMillis))
                    .setHorizonMicros(toMicros(horizonMillis))
                    .setLast(true);
            IntStream.range(0, SEAT_COUNT)
                    .mapToObj(inventory::getStoredSeat)
                    .forEach(seat -> page.addOwners(seat.owner()).addExpiriesMs(seat.expiresAtMillis()));
            undelivered.add(HistoryEvent.newBuilder().setStatePage(page).build());
        }
    }

    ScriptedRun(boolean isExclusive) {
        checker = new HistoryChecker(new CheckedRun(
                this, IDS, List.of("a", "b", "c"), SEAT_COUNT, RETRY_WINDOW, isExclusive, true, _ -> false));
        checker.replay.setStartUnixMillis(START_MILLIS);
        checker.histories.getFirst().expectInitialState();
        replicas.forEach(Replica::reportGap);
        replicas.getFirst().reportState();
        deliverEvents();
    }

    static HistoryEvent encodeInstance(long timestampMicros, Batch batch, Results results) {
        var encoded = new ByteWriter(64);
        for (int entry = 0; entry < results.getCount(); entry++) {
            ByteReader result = results.readResult(entry, new ByteReader());
            byte[] bytes = result.readBytes(result.getRemaining());
            encoded.writeVarint(results.getCommandIndex(entry));
            encoded.writeByte(results.getOutcome(entry).ordinal());
            encoded.writeVarint(bytes.length);
            encoded.writeBytes(bytes, 0, bytes.length);
        }
        return HistoryEvent.newBuilder()
                .setInstance(ExecutedInstance.newBuilder()
                        .setTimestampMicros(timestampMicros)
                        .setBatch(ByteString.copyFrom(batch.data()))
                        .setCommandCount(batch.commandCount())
                        .setResults(ByteString.copyFrom(encoded.toByteArray())))
                .build();
    }

    private static long toMicros(long millis) {
        return (START_MILLIS + millis) * 1000;
    }

    Request submit(long millis, Operation operation, long owner, int... seats) {
        requests.add(new Request(requests.size(), millis, operation, owner, seats));
        checker.ledger.recordSubmission(requests.getLast().index);
        return requests.getLast();
    }

    /** Returns a request of another client. */
    static Request createForeignRequest(long millis, Operation operation, long owner, int... seats) {
        return new Request(NO_INDEX, millis, operation, owner, seats);
    }

    void reply(Request request, long millis, Status status, long detail) {
        checker.ledger.recordReply(request.index, status, detail, millis * 1000);
    }

    /** Replies with what a replica computed. */
    void reply(Request request, long millis, Results results, int entry) {
        SeatResult result = new SeatResult().decode(results.readResult(entry, new ByteReader()));
        long detail = result.getFailedSeat() >= 0 ? result.getFailedSeat() : result.getExpiresAtMillis();
        reply(request, millis, Status.valueOf(result.getStatus().name()), detail);
    }

    Results executeEverywhere(long timestampMillis, Request... commands) {
        replicas.subList(1, replicas.size()).forEach(replica -> replica.execute(timestampMillis, commands));
        return replicas.getFirst().execute(timestampMillis, commands);
    }

    /** Offers the next event of one replica; returns false if there is none, or if it has to wait. */
    boolean deliverEvent(int replicaIndex) {
        Deque<HistoryEvent> events = replicas.get(replicaIndex).undelivered;
        checker.histories.get(replicaIndex).setDelivering(true);
        return !events.isEmpty()
                && processEvent(checker.histories.get(replicaIndex), events.getFirst())
                && events.poll() != null;
    }

    static boolean processEvent(ReplicaHistory history, HistoryEvent event) {
        var instance = new DecodedInstance();
        history.decodeEvent(event, instance);
        boolean isReplayed = history.replayEvent(event, instance);
        history.verifyEvent(instance);
        return isReplayed;
    }

    /** Delivers all events that can be; a history then counts as silent once it has no more. */
    void deliverEvents() {
        for (boolean hasProgress = true; hasProgress; ) {
            hasProgress = false;
            for (int index = 0; index < replicas.size(); index++) {
                while (deliverEvent(index)) {
                    hasProgress = true;
                }
                checker.histories
                        .get(index)
                        .setDelivering(!replicas.get(index).undelivered.isEmpty());
            }
        }
    }

    CheckReport finishRun() {
        return finishRun(replicas);
    }

    CheckReport finishRun(List<Replica> liveReplicas) {
        for (Replica replica : liveReplicas) {
            replica.advanceWatermark(FINAL_MILLIS);
            replica.reportState();
        }
        deliverEvents();
        deliverEvents();
        return checker.createReport();
    }

    private static Batch encodeBatch(Request... commands) {
        var builder = new BatchBuilder();
        var payload = new ByteWriter(32);
        for (Request request : commands) {
            RequestIds ids = request.index == NO_INDEX ? new RequestIds(7) : IDS;
            long index = Math.max(0, request.index);
            long unixMillis = START_MILLIS + request.submitMillis;
            SeatCommands.writePayload(
                    payload, SeatOperation.valueOf(request.operation.name()), request.owner, TTL_MILLIS);
            long[] keys = Arrays.stream(request.seats).asLongStream().toArray();
            builder.addCommand(
                    ids.encodeHigh(index, unixMillis), ids.encodeLow(index, unixMillis), keys, keys.length, payload);
        }
        return builder.build();
    }

    @Override
    public void loadRequest(long index, SeatRequest output) {
        Request request = requests.get((int) index);
        output.operation = request.operation;
        output.owner = request.owner;
        output.ttlMillis =
                request.operation == Operation.HOLD || request.operation == Operation.EXTEND ? TTL_MILLIS : 0;
        output.seatCount = request.seats.length;
        System.arraycopy(request.seats, 0, output.seats, 0, request.seats.length);
    }

    @Override
    public long getDurationMicros() {
        return FINAL_MILLIS * 1000;
    }

    @Override
    public Arrivals openArrivals(int region) {
        throw new UnsupportedOperationException("the test submits the requests");
    }
}
