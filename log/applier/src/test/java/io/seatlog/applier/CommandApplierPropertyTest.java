package io.seatlog.applier;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class CommandApplierPropertyTest {
    private static final long WINDOW_MICROS = 3_000_000;

    /** The deduplication rule with a table that never drops an entry. */
    private static final class ReferenceApplier {
        private record Execution(Request request, String resultHex) {}

        private final Map<UUID, Execution> executions = new HashMap<>();

        Reply applyRequest(int commandIndex, Request request, long timestampMicros) {
            if (request.getIdMicros() < timestampMicros - WINDOW_MICROS) {
                return new Reply(commandIndex, Outcome.REQUEST_EXPIRED, "");
            }
            Execution first = executions.get(request.id());
            if (first == null && request.getIdMicros() > timestampMicros + 10_000_000) {
                String timesHex = "%016x%016x".formatted(request.getIdMicros() / 1000, timestampMicros / 1000);
                return new Reply(commandIndex, Outcome.REQUEST_ID_IN_FUTURE, timesHex);
            }
            if (first == null) {
                String resultHex = HexFormat.of()
                        .formatHex(SequenceStateMachine.createResult(executions.size() + 1, request.resultBytes()));
                executions.put(request.id(), new Execution(request, resultHex));
                return new Reply(commandIndex, Outcome.EXECUTED, resultHex);
            }
            return first.request.equals(request)
                    ? new Reply(commandIndex, Outcome.DUPLICATE, first.resultHex)
                    : new Reply(commandIndex, Outcome.REQUEST_ID_CONFLICT, "");
        }
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesReferenceAcrossExpiryAndRestores(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var applier = new CommandApplier(new SequenceStateMachine(), WINDOW_MICROS);
        var reference = new ReferenceApplier();
        List<Request> history = new ArrayList<>();
        var capturedParts = new IdentityHashMap<byte[], byte[]>();
        long watermarkMicros = 1_800_000_000_000_000L;
        for (int step = 0; step < 150; step++) {
            long timestampMicros = watermarkMicros + 1 + (random.nextBoolean() ? 0 : random.nextInt(2_000_000));
            List<Request> batch = Stream.generate(() -> generateRequest(random, history, timestampMicros))
                    .limit(random.nextInt(60))
                    .toList();
            BitSet selection = random.nextInt(4) == 0
                    ? BitSet.valueOf(new long[] {random.nextLong()}).get(0, batch.size())
                    : null;
            Set<UUID> executedIds = Set.copyOf(reference.executions.keySet());
            List<Reply> expected = new ArrayList<>();
            for (int index = 0; index < batch.size(); index++) {
                if (selection == null || selection.get(index)) {
                    expected.add(reference.applyRequest(index, batch.get(index), timestampMicros));
                }
            }

            var orderedBatch = new OrderedBatch(Request.createBatch(batch), timestampMicros, selection);
            assertThat(Reply.listReplies(
                            applier.findDuplicatesAndConflicts(orderedBatch).results()))
                    .isEqualTo(expected.stream()
                            .filter(reply -> (reply.outcome() == Outcome.DUPLICATE
                                            || reply.outcome() == Outcome.REQUEST_ID_CONFLICT)
                                    && executedIds.contains(
                                            batch.get(reply.commandIndex()).id()))
                            .toList());
            assertThat(Reply.listReplies(applier.applyBatch(Request.createBatch(batch), timestampMicros, selection)))
                    .isEqualTo(expected);

            watermarkMicros += random.nextInt(300_000);
            applier.expireResults(watermarkMicros);
            if (random.nextInt(10) == 0) {
                List<byte[]> parts = applier.captureSnapshot();
                parts.forEach(part -> capturedParts.computeIfAbsent(part, byte[]::clone));
                if (random.nextBoolean()) {
                    applier = new CommandApplier(
                            new SequenceStateMachine(), WINDOW_MICROS, random.nextLong(), Helpers.NONE);
                    applier.restoreSnapshot(parts);
                }
            }
        }
        capturedParts.forEach((part, copy) -> assertThat(part).isEqualTo(copy));
    }

    @Property(tries = 20, seed = "2", shrinking = ShrinkingMode.OFF)
    void matchesReferenceWithManyBatchesInFlightOnSeveralThreads(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var reference = new ReferenceApplier();
        List<Request> history = new ArrayList<>();
        var handoffCount = new AtomicInteger();
        try (var thread = Executors.newFixedThreadPool(Helpers.MAX_COUNT)) {
            var applier = new CommandApplier(
                    new SequenceStateMachine(),
                    WINDOW_MICROS,
                    seed,
                    new Helpers(
                            step -> {
                                handoffCount.incrementAndGet();
                                thread.execute(step);
                            },
                            0));
            for (int round = 0; round < 3; round++) {
                long timestampMicros = 1_800_000_000_000_000L + round * 5_000L;
                List<OrderedBatch> batches = new ArrayList<>();
                List<List<Reply>> expected = new ArrayList<>();
                for (int remaining = random.nextInt(3, 30); remaining > 0; remaining--) {
                    List<Request> batch = Stream.generate(() -> generateRequest(random, history, timestampMicros))
                            .limit(random.nextInt(800))
                            .toList();
                    batches.add(new OrderedBatch(Request.createBatch(batch), timestampMicros, null));
                    expected.add(IntStream.range(0, batch.size())
                            .mapToObj(index -> reference.applyRequest(index, batch.get(index), timestampMicros))
                            .toList());
                }
                List<List<Reply>> stored = new ArrayList<>();
                List<List<Reply>> applied = new ArrayList<>();
                applier.applyBatches(batches, true, new BatchObserver() {
                    @Override
                    public void onStored(int batchIndex, Results results, long[] requestHashes) {
                        stored.add(Reply.listReplies(results));
                    }

                    @Override
                    public void onApplied(int batchIndex, Results results, long resultSum) {
                        applied.add(Reply.listReplies(results));
                    }
                });
                assertThat(stored).isEqualTo(expected);
                assertThat(applied).isEqualTo(expected);
            }
        }
        assertThat(handoffCount).hasPositiveValue();
    }

    private static Request generateRequest(SplittableRandom random, List<Request> history, long timestampMicros) {
        Request request;
        if (history.isEmpty() || random.nextBoolean()) {
            long idMillis = timestampMicros / 1000 + (random.nextBoolean() ? 0 : random.nextInt(-4_000, 11_000));
            int resultBytes = random.nextInt(20) == 0 ? random.nextInt(250, 260) : random.nextInt(12);
            var id = new UUID(idMillis << 16 | random.nextInt(1 << 16), random.nextLong());
            request = new Request(id, resultBytes, "x".repeat(random.nextInt(80)));
        } else {
            Request earlier = history.get(history.size() - 1 - random.nextInt(Math.min(history.size(), 1500)));
            request = switch (random.nextInt(6)) {
                case 0 -> new Request(earlier.id(), earlier.resultBytes() + 1, earlier.payload());
                case 1 -> new Request(earlier.id(), earlier.resultBytes(), earlier.payload() + "x");
                default -> earlier;
            };
        }
        history.add(request);
        return request;
    }
}
