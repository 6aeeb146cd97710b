package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.server.connection.ClientConnections;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.submission.RequestIds;
import io.seatlog.server.submission.StreamCodec;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class GrpcStreamTest extends FrontEndFixture {
    private record StreamResult(Status status, long detail, String error) {}

    /** Returns holds in which the command with sequence number s takes seat s. */
    private static CommandBatch.Builder createHolds(int firstSequence, int count) {
        var batch = CommandBatch.newBuilder().setFirstSequence(firstSequence);
        ByteBuffer requestIds = ByteBuffer.allocate(RequestIds.BYTES * count);
        for (int index = 0; index < count; index++) {
            UUID requestId = RequestIds.createRequestId(System.currentTimeMillis(), ThreadLocalRandom.current());
            requestIds.putLong(requestId.getMostSignificantBits()).putLong(requestId.getLeastSignificantBits());
            batch.addOperations(Operation.HOLD)
                    .addSeatCounts(1)
                    .addSeats(firstSequence + index)
                    .addOwners(42)
                    .addTtlsMs(600_000);
        }
        return batch.setRequestIds(ByteString.copyFrom(requestIds.flip()));
    }

    private BlockingClientCall<CommandBatch, ResultBatch> openStream() {
        return SeatLogGrpc.newBlockingV2Stub(channel).submitStream();
    }

    private static Map<Long, StreamResult> readResults(BlockingClientCall<CommandBatch, ResultBatch> call, int count)
            throws InterruptedException, StatusException {
        var results = new TreeMap<Long, StreamResult>();
        while (results.size() < count) {
            ResultBatch batch = call.read();
            var errors = batch.getErrorsList().iterator();
            for (int index = 0; index < batch.getSequencesCount(); index++) {
                Status status = batch.getStatuses(index);
                var result = new StreamResult(
                        status, batch.getDetails(index), status == Status.INVALID ? errors.next() : "");
                assertThat(results.put(batch.getSequences(index), result)).isNull();
            }
        }
        return results;
    }

    @Test
    void matchesResultsToSequencesAcrossSubmissions() throws Exception {
        int count = 2 * StreamCodec.MAX_SUBMISSION_COMMANDS + 10;
        CommandBatch.Builder batch = createHolds(100, count);
        for (int index = 0; index < count - 2; index += 3) {
            batch.setOwners(index + 1, -index).setSeats(index + 2, 100 + index);
        }
        var call = openStream();
        call.write(CommandBatch.getDefaultInstance());
        call.write(batch.build());
        call.halfClose();
        Map<Long, StreamResult> results = readResults(call, count);
        for (int index = 0; index < count - 2; index += 3) {
            assertThat(results.get(100L + index).status()).isEqualTo(Status.OK);
            assertThat(results.get(101L + index))
                    .isEqualTo(new StreamResult(
                            Status.INVALID, 0, "owner is " + -index + "; expected a positive integer"));
            assertThat(results.get(102L + index)).isEqualTo(new StreamResult(Status.SEAT_UNAVAILABLE, 100 + index, ""));
        }
        assertThat(call.read()).isNull();
    }

    @Test
    void refusesWithoutSubmittingWhileOverloaded() throws Exception {
        int count = StreamCodec.MAX_SUBMISSION_COMMANDS + 10;
        log.state = LogStatus.State.OVERLOADED;
        var call = openStream();
        CommandBatch batch = createHolds(0, count).setFirstSequence(-5).build();
        call.write(batch);
        Map<Long, StreamResult> results = readResults(call, count);
        assertThat(log.checkedRequestMillis)
                .isPositive()
                .isEqualTo(batch.getRequestIds().asReadOnlyByteBuffer().getLong() >>> 16);
        assertThat(List.copyOf(results.keySet()))
                .isEqualTo(LongStream.range(-5, count - 5).boxed().toList());
        assertThat(results.values()).containsOnly(new StreamResult(Status.OVERLOADED, 100, ""));
        assertThat(log.getSubmittedCount()).isZero();

        log.state = LogStatus.State.SERVING;
        call.write(createHolds(0, 1).build());
        assertThat(readResults(call, 1).get(0L).status()).isEqualTo(Status.OK);

        log.state = LogStatus.State.OVERLOADED;
        call.write(createHolds(0, 2).clearRequestIds().build());
        assertThatThrownBy(call::read).hasMessageContainingAll("INVALID_ARGUMENT", "request_ids has length 0");
    }

    @Test
    void failsStreamOnATruncatedMessage() throws Exception {
        var method = SeatLogGrpc.getSubmitStreamMethod().toBuilder(
                        StreamCodec.RAW_MARSHALLER, StreamCodec.RAW_MARSHALLER)
                .build();
        var call = ClientCalls.blockingBidiStreamingCall(channel, method, CallOptions.DEFAULT);
        call.write(new ByteArrayInputStream(createHolds(0, 3).build().toByteArray(), 0, 20));
        assertThatThrownBy(call::read).hasMessageContainingAll("INVALID_ARGUMENT", "not a CommandBatch", "truncated");
    }

    @Test
    void limitsTheUncompressedSizeOfABatch() throws Exception {
        var call =
                SeatLogGrpc.newBlockingV2Stub(channel).withCompression("gzip").submitStream();
        call.write(CommandBatch.newBuilder()
                .setRequestIds(ByteString.copyFrom(new byte[5 << 20]))
                .build());
        assertThatThrownBy(call::read).hasMessageContainingAll("RESOURCE_EXHAUSTED", "4194304");
    }

    @Test
    void countsTheCommandsWhoseResultsArePending() throws Exception {
        log.deferResults();
        var call = openStream();
        call.write(createHolds(0, 4096).build());
        // The batch is submitted in slices.
        waitUntil(() -> log.getSubmittedCount() == 4096);
        assertThat(MemoryBudget.REQUESTS.getUsedBytes()).isGreaterThanOrEqualTo(24 * 4096);
        log.releaseResults();
        assertThat(readResults(call, 4096)).hasSize(4096);
        waitUntilNoMemoryIsCounted();
    }

    @Test
    void keepsSeatColumnAlignedAfterInvalidSeatCounts() throws Exception {
        CommandBatch.Builder batch = createHolds(0, 5).clearSeats();
        batch.setSeatCounts(1, -1).setSeatCounts(2, 0).setSeatCounts(3, 65).addSeats(9);
        Stream.iterate(100, seat -> seat + 1).limit(65).forEach(batch::addSeats);
        var call = openStream();
        call.write(batch.addSeats(9).build());
        Map<Long, StreamResult> results = readResults(call, 5);
        assertThat(results.values())
                .extracting(StreamResult::status)
                .containsExactly(Status.OK, Status.INVALID, Status.INVALID, Status.INVALID, Status.SEAT_UNAVAILABLE);
        assertThat(results.get(4L).detail()).isEqualTo(9);
    }

    static Stream<Arguments> createColumnErrors() {
        Map<String, UnaryOperator<CommandBatch.Builder>> errors = new TreeMap<>(Map.of(
                "request_ids has length 0; expected 32", CommandBatch.Builder::clearRequestIds,
                "seat_counts has length 3; expected 2", batch -> batch.addSeatCounts(1),
                "owners has length 0; expected 2", CommandBatch.Builder::clearOwners,
                "ttls_ms has length 0; expected 2", CommandBatch.Builder::clearTtlsMs,
                "seats has length 2; expected 2147483648", batch -> batch.setSeatCounts(0, Integer.MAX_VALUE)));
        return errors.entrySet().stream().map(error -> Arguments.of(error.getKey(), error.getValue()));
    }

    @ParameterizedTest
    @MethodSource("createColumnErrors")
    void failsStreamOnUnequalColumnsAfterEarlierResults(
            String expectedMessage, UnaryOperator<CommandBatch.Builder> change) throws Exception {
        log.deferResults();
        var call = openStream();
        call.write(createHolds(0, 3).build());
        call.write(change.apply(createHolds(3, 2)).build());
        waitUntil(() -> log.getSubmittedCount() > 0);
        log.releaseResults();
        assertThat(readResults(call, 3).values())
                .extracting(StreamResult::status)
                .containsOnly(Status.OK);
        assertThatThrownBy(call::read).hasMessageContainingAll("INVALID_ARGUMENT", "first_sequence 3", expectedMessage);
        assertThat(log.getSubmittedCount()).isEqualTo(3);
    }

    @Test
    void sendsPendingResultsBeforeShutdown() throws Exception {
        log.deferResults();
        var call = openStream();
        call.write(createHolds(0, 3).build());
        waitUntil(() -> log.getSubmittedCount() == 3);
        log.releaseResults();
        frontEnd.close();
        assertThat(readResults(call, 3)).hasSize(3);
        assertThatThrownBy(call::read).hasMessage("UNAVAILABLE: the replica is stopping");
    }

    /** A client that writes {@code batchCount} batches and reads only on request. */
    private static final class SlowReader extends ClientCall.Listener<ResultBatch> {
        private static final int BATCH_COMMANDS = 4000;
        private final ClientCall<CommandBatch, ResultBatch> call;
        private final AtomicLong refusedCount = new AtomicLong();
        private final CompletableFuture<io.grpc.Status> finalStatus = new CompletableFuture<>();

        SlowReader(ManagedChannel channel, int batchCount) {
            call = channel.newCall(SeatLogGrpc.getSubmitStreamMethod(), CallOptions.DEFAULT);
            call.start(this, new Metadata());
            CommandBatch batch = createHolds(0, BATCH_COMMANDS).build();
            for (int index = 0; index < batchCount; index++) {
                call.sendMessage(batch);
            }
            call.halfClose();
        }

        @Override
        public void onMessage(ResultBatch batch) {
            refusedCount.addAndGet(batch.getStatusesList().stream()
                    .filter(Status.OVERLOADED::equals)
                    .count());
        }

        @Override
        public void onClose(io.grpc.Status status, Metadata trailers) {
            finalStatus.complete(status);
        }
    }

    @Test
    void stopsReadingUntilClientReads() throws Exception {
        log.forcedOutcome = Outcome.OVERLOADED;
        int commandCount = 200 * SlowReader.BATCH_COMMANDS;
        var reader = new SlowReader(channel, 200);
        assertThat(waitForStableSubmittedCount()).isLessThan(commandCount / 4);
        reader.call.request(Integer.MAX_VALUE);
        assertThat(reader.finalStatus.get().isOk()).isTrue();
        assertThat(reader.refusedCount).hasValue(commandCount);
        waitUntilNoMemoryIsCounted();
    }

    @Test
    void endsSlowReadersBeyondLimit() throws Exception {
        log.forcedOutcome = Outcome.OVERLOADED;
        int excessCount = 3;
        List<ManagedChannel> channels = new ArrayList<>();
        List<SlowReader> readers = new ArrayList<>();
        try {
            for (int index = 0; index < ClientConnections.MAX_SLOW_READERS + excessCount; index++) {
                channels.add(openChannel(frontEnd.getGrpcPort()));
                readers.add(new SlowReader(channels.getLast(), 10));
            }
            waitForStableSubmittedCount();
            String expectedLine = "seatlog_command_streams " + ClientConnections.MAX_SLOW_READERS + ".0";
            waitUntil(() -> new String(frontEnd.getMetrics().scrapeMetrics().join(), StandardCharsets.UTF_8)
                    .contains(expectedLine));
            assertThat(channels).allMatch(client -> client.getState(false) == ConnectivityState.READY);
            readers.forEach(reader -> reader.call.request(Integer.MAX_VALUE));
            assertThat(readers)
                    .filteredOn(reader -> reader.finalStatus.join().isOk())
                    .hasSize(ClientConnections.MAX_SLOW_READERS);
        } finally {
            channels.forEach(ManagedChannel::shutdownNow);
        }
    }
}
