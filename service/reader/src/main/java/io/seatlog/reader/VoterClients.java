package io.seatlog.reader;

import io.grpc.Status.Code;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Operation;
import io.seatlog.api.Seat;
import io.seatlog.api.Status;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.client.BatchClient;
import io.seatlog.client.CatalogBatchClient;
import io.seatlog.client.CatalogResultHandler;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.SeatClient;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import io.seatlog.seats.SeatState;
import io.seatlog.seats.SeatStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends encoded commands through the client library, and encodes its answers as a log would. One thread submits. */
final class VoterClients implements AutoCloseable {
    /** Gets exactly one call per command, on any thread. */
    interface Listener {
        void onOutcome(long tag, Outcome outcome, byte[] result);

        /** A voter rejects the command or the reader's credentials. */
        void onInvalid(long tag, String message, int attemptCount);
    }

    static final byte[] NO_RESULT = {};

    private final Listener listener;
    private final BatchClient seatCommands;
    private final CatalogBatchClient catalogCommands;

    /** A stream carries no reads of numbered seats. */
    private final SeatClient seatReads;

    private final List<Long> readTags = new ArrayList<>();
    private final List<Integer> readSeats = new ArrayList<>();
    private final SeatPayload payload = new SeatPayload();
    private final int[] seats = new int[BatchClient.MAX_SEATS_PER_COMMAND];

    VoterClients(ClientOptions options, Listener listener) {
        this.listener = listener;
        var handler = new Handler();
        seatCommands = BatchClient.connectNearest(options, handler);
        catalogCommands = CatalogBatchClient.connectNearest(options, handler);
        seatReads = new SeatClient(options);
    }

    /** The front end has validated {@code command}. It keeps its request ID, so a retry at any other address is safe. */
    void submitCommand(long tag, Command command) {
        long idHigh = command.getRequestIdHigh();
        long idLow = command.getRequestIdLow();
        if (CommandCodec.isCatalogCommand(command)) {
            catalogCommands.submit(
                    tag, idHigh, idLow, RequestMapper.toRequest(CommandCodec.readPayload(command.readPayload())));
        } else if (!payload.decode(command.readPayload())) {
            throw new IllegalArgumentException("the payload of a validated command is malformed");
        } else if (payload.getOperation() == SeatOperation.READ) {
            readTags.add(tag);
            readSeats.add((int) command.getKey(0));
            if (readSeats.size() == SeatClient.MAX_SEATS_PER_READ) {
                flushReads();
            }
        } else {
            for (int index = 0; index < command.getKeyCount(); index++) {
                seats[index] = (int) command.getKey(index);
            }
            Operation operation = Operation.valueOf(payload.getOperation().name());
            seatCommands.submit(
                    tag,
                    idHigh,
                    idLow,
                    operation,
                    seats,
                    command.getKeyCount(),
                    payload.getOwner(),
                    payload.getTtlMillis());
        }
    }

    void flushCommands() {
        seatCommands.flush();
        catalogCommands.flush();
        if (!readSeats.isEmpty()) {
            flushReads();
        }
    }

    private void flushReads() {
        List<Long> tags = List.copyOf(readTags);
        var _ = seatReads.getSeats(readSeats).whenComplete((results, failure) -> {
            for (int index = 0; index < tags.size(); index++) {
                if (failure == null) {
                    completeRead(tags.get(index), results.get(index));
                } else {
                    failRead(tags.get(index), failure);
                }
            }
        });
        readTags.clear();
        readSeats.clear();
    }

    private void completeRead(long tag, Seat seat) {
        SeatState state = SeatState.valueOf(seat.getState().name());
        reportStatus(
                tag, Status.OK, result -> SeatResult.writeSeat(result, state, seat.getOwner(), seat.getExpiresAtMs()));
    }

    private void failRead(long tag, Throwable failure) {
        io.grpc.Status status = io.grpc.Status.fromThrowable(failure);
        if (ClientCredentials.isCredentialFailure(status) || status.getCode() == Code.PERMISSION_DENIED) {
            listener.onInvalid(tag, status.toString(), 0);
            return;
        }
        Outcome outcome = switch (status.getCode()) {
            case RESOURCE_EXHAUSTED -> Outcome.OVERLOADED;
            case UNAVAILABLE -> Outcome.NO_QUORUM;
            default -> Outcome.OUTCOME_UNKNOWN;
        };
        listener.onOutcome(tag, outcome, NO_RESULT);
    }

    private void reportStatus(long tag, Status status, Consumer<ByteWriter> resultEncoder) {
        Outcome outcome = switch (status) {
            case OVERLOADED -> Outcome.OVERLOADED;
            case NO_QUORUM -> Outcome.NO_QUORUM;
            case REQUEST_EXPIRED -> Outcome.REQUEST_EXPIRED;
            case REQUEST_ID_CONFLICT -> Outcome.REQUEST_ID_CONFLICT;
            case OUTCOME_UNKNOWN, INVALID, STATUS_UNSPECIFIED, UNRECOGNIZED -> Outcome.OUTCOME_UNKNOWN;
            default -> Outcome.EXECUTED;
        };
        byte[] bytes = NO_RESULT;
        if (outcome == Outcome.EXECUTED) {
            var result = new ByteWriter(32);
            resultEncoder.accept(result);
            bytes = result.toByteArray();
        }
        listener.onOutcome(tag, outcome, bytes);
    }

    private final class Handler implements ResultHandler, CatalogResultHandler {
        @Override
        public void onResult(long tag, Status status, long detail, int attemptCount) {
            reportStatus(
                    tag, status, result -> SeatResult.writeStatus(result, SeatStatus.valueOf(status.name()), detail));
        }

        @Override
        public void onResult(long tag, CatalogResponse response, int attemptCount) {
            reportStatus(
                    tag,
                    response.getStatus(),
                    result -> ResultCodec.writeResult(result, ResponseMapper.toResult(response)));
        }

        @Override
        public void onGroupStart() {}

        @Override
        public void onInvalid(long tag, String message, int attemptCount) {
            listener.onInvalid(tag, message, attemptCount);
        }

        @Override
        public void onAccessDenied(long tag, String message) {
            listener.onInvalid(tag, message, 0);
        }
    }

    /** Each incomplete command ends as unknown if it may execute, and as refused otherwise. */
    @Override
    public void close() {
        seatCommands.close();
        catalogCommands.close();
        seatReads.close();
    }
}
