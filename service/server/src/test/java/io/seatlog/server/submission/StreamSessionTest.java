package io.seatlog.server.submission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatInventory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamSessionTest {
    private static final long REQUEST_MILLIS = 1_800_000_000_000L;
    private static final int WINDOW = 1_000;

    private final FakeLog log = new FakeLog();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;
    private final StreamSession.Resources resources = new StreamSession.Resources(
            log,
            new SeatStreamFormat(1),
            new StreamCodec(),
            new CommitLatencyEstimator(),
            () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
    private final Caller caller = new Caller();

    @Test
    void callerThatSendsNoPingGetsOnlyResults() throws Exception {
        caller.sendBatch(createBatch(2));
        caller.sendBatch(createBatch(1).setMayHaveExecuted(true));
        caller.sendBatch(createBatch(0));
        log.executeOldestBatch();
        log.executeOldestBatch();

        assertThat(caller.messages).noneMatch(ResultBatch::hasState);
        assertThat(caller.messages).extracting(ResultBatch::getSequencesCount).containsExactly(2, 1);
    }

    @ParameterizedTest(name = "ping {0}")
    @ValueSource(longs = {0, 1})
    void futureRequestIdIsInvalidWithTheClusterTime(long ping) throws Exception {
        caller.sendBatch(createBatchAt(REQUEST_MILLIS + 15_000).setPing(ping));
        log.executeOldestBatch();

        assertThat(caller.messages.getLast().getStatusesList()).containsExactly(Status.INVALID);
        assertThat(caller.messages.getLast().getDetailsList()).containsExactly(REQUEST_MILLIS);
        assertThat(caller.messages.getLast().getErrorsList())
                .singleElement()
                .asString()
                .contains("request_id");
    }

    @Test
    void everyMessageAfterAPingHasTheCurrentAdvice() throws Exception {
        caller.sendBatch(createBatch(1).setPing(-7));
        log.isHedgingAdvised = true;
        log.executeOldestBatch();

        assertThat(caller.messages)
                .extracting(message -> message.getState().getPong())
                .containsExactly(-7L, 0L);
        assertThat(caller.messages)
                .extracting(message -> message.getState().getHedgingAdvised())
                .containsExactly(false, true);
    }

    @Test
    void consecutiveResultsOfOneStreamShareAMessage() throws Exception {
        var otherCaller = new Caller();
        caller.sendBatch(createBatch(2));
        caller.sendBatch(createBatch(3));
        otherCaller.sendBatch(createBatch(4));
        caller.sendBatch(createBatch(1));

        log.executeAllBatches();

        assertThat(caller.messages).extracting(ResultBatch::getSequencesCount).containsExactly(5, 1);
        assertThat(otherCaller.messages)
                .extracting(ResultBatch::getSequencesCount)
                .containsExactly(4);
    }

    @Test
    void sharedMessageKeepsTheLimitOnResults() throws Exception {
        log.capacity = 1_000_000;
        caller.sendBatch(createBatch(3_000));
        caller.sendBatch(createBatch(3_000));

        log.executeAllBatches();

        assertThat(caller.messages).extracting(ResultBatch::getSequencesCount).containsExactly(4_096, 1_904);
    }

    @Test
    void onlyNewCommandsUseCredits() throws Exception {
        assertThat(caller.requestState().getCreditLimit()).isEqualTo(WINDOW / 2);
        caller.sendBatch(createBatch(100));
        caller.sendBatch(createBatch(200).setMayHaveExecuted(true));

        assertThat(caller.messages.getLast().getState().getCreditLimit()).isEqualTo(100 + (WINDOW - 300) / 2);
    }

    @Test
    void largeGrantNeedsPendingCommands() throws Exception {
        log.capacity = 1_000_000;
        assertThat(caller.requestState().getCreditLimit()).isEqualTo(24_000);

        caller.sendBatch(createBatch(100).setMayHaveExecuted(true));

        assertThat(caller.requestState().getCreditLimit()).isEqualTo(24_200);
    }

    @Test
    void fullReplicaRefusesOnlyNewCommands() throws Exception {
        caller.sendBatch(createBatch(WINDOW));
        caller.sendBatch(createBatch(3).setMayHaveExecuted(true));
        assertThat(log.retriedCount).isEqualTo(3);

        caller.sendBatch(createBatchAt(REQUEST_MILLIS, REQUEST_MILLIS - 5_000, REQUEST_MILLIS));
        assertThat(caller.messages.getLast().getStatusesList()).hasSize(3).containsOnly(Status.OVERLOADED);
        assertThat(log.checkedRequestMillis).isEqualTo(REQUEST_MILLIS - 5_000);
        assertThat(caller.requestState().getCreditLimit()).isEqualTo(WINDOW + 3);
    }

    @Test
    void countsTheRefusalsOfTheCaller() throws Exception {
        caller.sendBatch(createBatch(0).setRefusedCount(7));
        caller.sendBatch(createBatch(0).setRefusedCount(-1));

        assertThat(log.reportedRefusalCount).isEqualTo(7 + 0xFFFF_FFFFL);
    }

    @Test
    void busyStreamsGetEqualSharesAndLeaveCreditsForAnother() throws Exception {
        var laterCaller = new Caller();
        caller.useAllCredits();
        for (int round = 0; round < 3 * WINDOW; round++) {
            log.executeOldestBatch();
            caller.useAllCredits();
            laterCaller.useAllCredits();
        }

        assertThat(List.of(caller, laterCaller))
                .allSatisfy(busy ->
                        assertThat(busy.session.getPendingCommandCount()).isBetween(460L, 500L));
        assertThat(new Caller().requestState().getCreditLimit()).isPositive();
    }

    @Test
    void commitLatencyIgnoresAStallAndExpires() throws Exception {
        for (long latencyMillis : new long[] {210, 190, 700}) {
            caller.sendBatch(createBatch(1));
            nowMillis += latencyMillis;
            log.executeOldestBatch();
        }
        assertThat(new Caller().requestState().getCommitLatencyUs()).isEqualTo(190_000);

        nowMillis += 2_000;
        assertThat(caller.requestState().getCommitLatencyUs()).isZero();
    }

    private CommandBatch.Builder createBatch(int commandCount) {
        return createBatchAt(
                LongStream.generate(() -> REQUEST_MILLIS).limit(commandCount).toArray());
    }

    private CommandBatch.Builder createBatchAt(long... requestMillis) {
        CommandBatch.Builder batch = CommandBatch.newBuilder();
        ByteBuffer requestIds = ByteBuffer.allocate(RequestIds.BYTES * requestMillis.length);
        for (long millis : requestMillis) {
            UUID requestId = RequestIds.createRequestId(millis, random);
            requestIds.putLong(requestId.getMostSignificantBits()).putLong(requestId.getLeastSignificantBits());
            batch.addOperations(Operation.RELEASE)
                    .addSeatCounts(1)
                    .addSeats(0)
                    .addOwners(1)
                    .addTtlsMs(0);
        }
        return batch.setRequestIds(ByteString.copyFrom(requestIds.flip()));
    }

    private final class Caller implements StreamSession.Transport {
        final List<ResultBatch> messages = new ArrayList<>();
        final StreamSession session = new StreamSession(resources, this);
        private long usedCredits;

        void sendBatch(CommandBatch.Builder batch) throws MalformedBatchException {
            session.receiveMessage(batch.build().toByteString().newInput());
        }

        StreamState requestState() throws MalformedBatchException {
            sendBatch(CommandBatch.newBuilder().setPing(1));
            return messages.getLast().getState();
        }

        void useAllCredits() throws MalformedBatchException {
            for (; usedCredits < requestState().getCreditLimit(); usedCredits++) {
                sendBatch(createBatch(1));
            }
        }

        @Override
        public void sendMessage(InputStream results) {
            try {
                messages.add(ResultBatch.parseFrom(results));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        @Override
        public boolean isOpen() {
            return true;
        }
    }

    private static final class FakeLog implements BatchSubmitter {
        boolean isHedgingAdvised;
        long capacity = WINDOW;
        long retriedCount;
        long reportedRefusalCount;
        long checkedRequestMillis;

        private final CommandApplier applier = new CommandApplier(new SeatInventory(1), 60_000_000);
        private final Queue<Runnable> executions = new ArrayDeque<>();
        private long inFlightCount;
        private boolean isExecutingAll;

        void executeOldestBatch() {
            executions.remove().run();
        }

        void executeAllBatches() {
            isExecutingAll = true;
            while (!executions.isEmpty()) {
                executeOldestBatch();
            }
        }

        @Override
        public boolean hasMoreResults() {
            return isExecutingAll && !executions.isEmpty();
        }

        @Override
        public void submitBatch(Batch batch, boolean isRetry, Consumer<Results> onResults) {
            inFlightCount += batch.commandCount();
            retriedCount += isRetry ? batch.commandCount() : 0;
            executions.add(() -> {
                inFlightCount -= batch.commandCount();
                onResults.accept(applier.applyBatch(batch, REQUEST_MILLIS * 1_000, null));
            });
        }

        @Override
        public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
            checkedRequestMillis = requestMillis;
            return getCredits() == 0;
        }

        @Override
        public void recordRefusals(long commandCount) {
            reportedRefusalCount += commandCount;
        }

        @Override
        public long getCredits() {
            return Math.max(0, capacity - inFlightCount);
        }

        @Override
        public boolean isHedgingAdvised() {
            return isHedgingAdvised;
        }
    }
}
