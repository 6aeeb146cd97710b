package io.seatlog.server.submission;

import io.netty.util.concurrent.EventExecutor;
import io.seatlog.api.Command;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.Status;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Results;
import io.seatlog.server.connection.ReadTurn;
import io.seatlog.server.metrics.LatencyHistogram;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;

/**
 * Connects the requests of one event loop to the log. Single requests that arrive in the same turn of the loop share a
 * batch. Every method is called on that loop, and so is every callback.
 */
public final class Dispatcher implements BatchSubmitter {
    /** Validates one command and appends it to a batch. */
    @FunctionalInterface
    public interface RequestEncoder {
        void addCommand(BatchBuilder batch, long requestIdHigh, long requestIdLow) throws InvalidInputException;
    }

    private record Delivery(Results results, Consumer<Results> onResults, long startNanos) {}

    /** No attempt ends as OUTCOME_UNKNOWN sooner. */
    private static final long REQUEST_DEADLINE_MILLIS = 2_500;

    private static final int MAX_DELIVERIES_PER_TASK = 64;

    /** Shared by the streams of this loop. */
    public final SeatStreamFormat seatFormat;

    public final StreamCodec streamCodec = new StreamCodec();

    private final CommandLog log;
    private final EventExecutor eventLoop;
    private final LatencyHistogram latencies;
    private final CommandEncoder encoder;
    private final ResultDecoder decoder = new ResultDecoder();
    private final SecureRandom random = new SecureRandom();
    private final BatchBuilder requests = new BatchBuilder();
    private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDeliveryScheduled = new AtomicBoolean();
    private List<ObjIntConsumer<Results>> callbacks = new ArrayList<>();
    private long clusterTimeMillis;
    private boolean hasRetries;

    public Dispatcher(CommandLog log, EventExecutor eventLoop, IntSupplier getSeatCount, LatencyHistogram latencies) {
        this.log = log;
        this.eventLoop = eventLoop;
        this.latencies = latencies;
        encoder = new CommandEncoder(getSeatCount);
        seatFormat = new SeatStreamFormat(getSeatCount);
    }

    public EventExecutor getEventLoop() {
        return eventLoop;
    }

    /** @param onError receives an error that only the log can detect */
    public void submitCommand(Command command, Consumer<Result> onResult, Consumer<InvalidInputException> onError)
            throws InvalidInputException {
        String requestId = command.getRequestId();
        try {
            submitRequest(
                    requestId,
                    (batch, high, low) -> encoder.addCommand(
                            batch,
                            high,
                            low,
                            command.getOperationValue(),
                            command::getSeats,
                            command.getSeatsCount(),
                            command.getOwner(),
                            command.getTtlMs()),
                    decoder,
                    () -> onResult.accept(decoder.buildResult(requestId)),
                    onError);
        } catch (InvalidInputException exception) {
            onResult.accept(refuseIfOutdated(exception, requestId));
        }
    }

    /**
     * Submits a command of any type.
     *
     * @param onDecoded runs while {@code resultDecoder} holds the command's entry
     * @param onError receives an error that only the log can detect
     */
    public void submitRequest(
            String requestIdText,
            RequestEncoder requestEncoder,
            OutcomeDecoder resultDecoder,
            Runnable onDecoded,
            Consumer<InvalidInputException> onError)
            throws InvalidInputException {
        UUID requestId = RequestIds.parseRequestId(requestIdText);
        RequestIds.checkVersion(requestId.getMostSignificantBits(), requestId.getLeastSignificantBits());
        selectBatch(isOlderThanDeadline(requestId));
        requestEncoder.addCommand(requests, requestId.getMostSignificantBits(), requestId.getLeastSignificantBits());
        addCallback((results, entry) -> {
            InvalidInputException error =
                    resultDecoder.decodeEntry(results, entry).createError();
            if (error == null) {
                onDecoded.run();
            } else {
                onError.accept(error);
            }
        });
    }

    /** @param onFailure receives OVERLOADED, NO_QUORUM or OUTCOME_UNKNOWN */
    public void readSeat(int seat, Consumer<Seat> onSeat, Consumer<Result> onFailure) throws InvalidInputException {
        try {
            submitRead(
                    (batch, high, low) -> encoder.addRead(batch, high, low, seat),
                    decoder,
                    () -> onSeat.accept(decoder.buildSeat(seat)),
                    onFailure);
        } catch (InvalidInputException exception) {
            onFailure.accept(refuseIfOutdated(exception, ""));
        }
    }

    private Result refuseIfOutdated(InvalidInputException error, String requestId) throws InvalidInputException {
        if (!error.needsRefusal(this::hasLatestEpoch)) {
            throw error;
        }
        return ResultDecoder.createOverloadedResult(requestId).toBuilder()
                .setStatus(Status.NO_QUORUM)
                .build();
    }

    @Override
    public boolean hasLatestEpoch() {
        return log.getStatus().hasLatestEpoch();
    }

    /**
     * Submits a linearizable read of any type, under a new request ID.
     *
     * @param onDecoded runs while {@code resultDecoder} holds the result of the read
     * @param onFailure receives OVERLOADED, NO_QUORUM or OUTCOME_UNKNOWN
     */
    public void submitRead(
            RequestEncoder requestEncoder, OutcomeDecoder resultDecoder, Runnable onDecoded, Consumer<Result> onFailure)
            throws InvalidInputException {
        selectBatch(false);
        if (clusterTimeMillis == 0 || callbacks.isEmpty()) { // Once per batch.
            // The local clock may be wrong by more than the retry window, which would expire the request ID of every
            // read.
            clusterTimeMillis = log.readClusterMillis(System.currentTimeMillis());
        }
        UUID requestId = RequestIds.createRequestId(clusterTimeMillis, random);
        requestEncoder.addCommand(requests, requestId.getMostSignificantBits(), requestId.getLeastSignificantBits());
        addCallback((results, entry) -> {
            Status status = resultDecoder.decodeEntry(results, entry).getStatus();
            if (resultDecoder.hasResult()) {
                onDecoded.run();
            } else if (status == Status.OVERLOADED || status == Status.NO_QUORUM) {
                onFailure.accept(Result.newBuilder()
                        .setStatus(status)
                        .setRetryAfterMs((int) resultDecoder.getDetail())
                        .build());
            } else {
                // The request ID is not the client's, so its expiry after a stall is only a missing answer.
                onFailure.accept(
                        Result.newBuilder().setStatus(Status.OUTCOME_UNKNOWN).build());
            }
        });
    }

    /** A single request cannot say that an earlier attempt's outcome is unknown, so its age must. The local clock is only cheaper. */
    private boolean isOlderThanDeadline(UUID requestId) {
        long deadlineMillis = io.seatlog.command.Command.decodeRequestMillis(requestId.getMostSignificantBits())
                + REQUEST_DEADLINE_MILLIS;
        long localMillis = System.currentTimeMillis();
        return deadlineMillis < localMillis && deadlineMillis < log.readClusterMillis(localMillis);
    }

    private void selectBatch(boolean isRetry) {
        if (isRetry != hasRetries) {
            flushRequests();
            hasRetries = isRetry;
        }
    }

    private void addCallback(ObjIntConsumer<Results> callback) {
        callbacks.add(callback);
        if (callbacks.size() == 1) {
            eventLoop.execute(this::flushRequests);
        } else if (callbacks.size() == StreamCodec.MAX_SUBMISSION_COMMANDS) {
            flushRequests();
        }
    }

    private void flushRequests() {
        if (callbacks.isEmpty()) {
            return;
        }
        List<ObjIntConsumer<Results>> batchCallbacks = callbacks;
        callbacks = new ArrayList<>();
        clusterTimeMillis = 0;
        submitBatch(requests.build(), hasRetries, results -> {
            for (int entry = 0; entry < results.getCount(); entry++) {
                batchCallbacks.get(results.getCommandIndex(entry)).accept(results, entry);
            }
        });
    }

    /** Returns true, and records the refusals, if the {@link ReadTurn} admits no further request. */
    public boolean refuseIfSaturated(int commandCount) {
        ReadPacer.getCurrentPacer().recordMessage();
        if (ReadTurn.getCurrentTurn().admitCall()) {
            return false;
        }
        log.recordRefusals(commandCount);
        latencies.recordImmediateRefusals(commandCount);
        return true;
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        if (refuseIfSaturated(commandCount)) {
            return true;
        }
        boolean isRefused = log.refuseIfOverloaded(commandCount, requestMillis);
        if (isRefused) {
            latencies.recordImmediateRefusals(commandCount);
        }
        return isRefused;
    }

    @Override
    public long getCredits() {
        return log.getCredits();
    }

    @Override
    public void recordRefusals(long commandCount) {
        log.recordRefusals(commandCount);
    }

    @Override
    public boolean isHedgingAdvised() {
        return log.isHedgingAdvised();
    }

    /** Results move to the event loop undecoded, so the log's threads do no work per command. */
    @Override
    public void submitBatch(Batch batch, boolean isRetry, Consumer<Results> onResults) {
        long startNanos = System.nanoTime();
        Consumer<Results> listener = results -> addDelivery(new Delivery(results, onResults, startNanos));
        if (isRetry) {
            log.submitRetries(batch, listener);
        } else {
            log.submit(batch, listener);
        }
    }

    @Override
    public boolean hasMoreResults() {
        return !deliveries.isEmpty();
    }

    /** Thread-safe. */
    private void addDelivery(Delivery delivery) {
        deliveries.add(delivery);
        if (isDeliveryScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::deliverResults);
            } catch (RejectedExecutionException stopped) {
                // The front end has closed its connections, so no client waits for these results.
                deliveries.clear();
                isDeliveryScheduled.set(false);
            }
        }
    }

    /** It ends after a limited count, so that the loop's other tasks can write the results. */
    private void deliverResults() {
        try {
            for (int count = 0; count < MAX_DELIVERIES_PER_TASK && !deliveries.isEmpty(); count++) {
                Delivery delivery = deliveries.remove();
                delivery.onResults.accept(delivery.results);
                latencies.recordResults(delivery.results, System.nanoTime() - delivery.startNanos);
            }
        } finally {
            isDeliveryScheduled.set(false);
            if (!deliveries.isEmpty() && isDeliveryScheduled.compareAndSet(false, true)) {
                eventLoop.execute(this::deliverResults);
            }
            streamCodec.flushResults();
        }
    }
}
