package io.seatlog.server.submission;

import io.netty.util.concurrent.EventExecutor;
import io.seatlog.api.Command;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.Status;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.server.connection.ReadTurn;
import io.seatlog.server.metrics.LatencyHistogram;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Connects the requests of one event loop to the log. Single requests that arrive in the same turn of the loop share a
 * batch. Every method is called on that loop, and so is every callback.
 */
public final class Dispatcher implements BatchSubmitter {

    /** Shared by the streams of this loop, each of which leaves them empty. */
    public final CommandEncoder streamEncoder;

    public final StreamCodec streamCodec = new StreamCodec();

    private final CommandLog log;
    private final EventExecutor eventLoop;
    private final LatencyHistogram latencies;
    private final CommandEncoder encoder;
    private final ResultDecoder decoder = new ResultDecoder();
    private final SecureRandom random = new SecureRandom();
    private List<Consumer<ResultDecoder>> callbacks = new ArrayList<>();
    private long clusterTimeMillis;

    public Dispatcher(CommandLog log, EventExecutor eventLoop, int seatCount, LatencyHistogram latencies) {
        this.log = log;
        this.eventLoop = eventLoop;
        this.latencies = latencies;
        encoder = new CommandEncoder(seatCount);
        streamEncoder = new CommandEncoder(seatCount);
    }

    public EventExecutor getEventLoop() {
        return eventLoop;
    }

    /** @param onError receives an error that only the log can detect */
    public void submitCommand(Command command, Consumer<Result> onResult, Consumer<InvalidInputException> onError)
            throws InvalidInputException {
        String requestIdText = command.getRequestId();
        UUID requestId = RequestIds.parseRequestId(requestIdText);
        encoder.addCommand(
                requestId.getMostSignificantBits(),
                requestId.getLeastSignificantBits(),
                command.getOperationValue(),
                command::getSeats,
                0,
                command.getSeatsCount(),
                command.getOwner(),
                command.getTtlMs());
        addCallback(result -> {
            InvalidInputException error = result.createError();
            if (error == null) {
                onResult.accept(result.buildResult(requestIdText));
            } else {
                onError.accept(error);
            }
        });
    }

    /** @param onFailure receives OVERLOADED, NO_QUORUM or OUTCOME_UNKNOWN */
    public void readSeat(int seat, Consumer<Seat> onSeat, Consumer<Result> onFailure) throws InvalidInputException {
        if (clusterTimeMillis == 0 || callbacks.isEmpty()) { // Once per batch.
            clusterTimeMillis = readClusterTimeMillis();
        }
        encoder.addRead(RequestIds.createRequestId(clusterTimeMillis, random), seat);
        addCallback(result -> {
            switch (result.getStatus()) {
                case OK -> onSeat.accept(result.buildSeat(seat));
                case OVERLOADED, NO_QUORUM -> onFailure.accept(result.buildResult(""));
                // The request ID is not the client's, so its expiry after a stall is only a missing answer.
                default ->
                    onFailure.accept(Result.newBuilder()
                            .setStatus(Status.OUTCOME_UNKNOWN)
                            .build());
            }
        });
    }

    /** The local clock may be wrong by more than the retry window, which would expire the request ID of every read. */
    private long readClusterTimeMillis() {
        Map<Metric, Long> metrics = log.getStatus().metrics();
        Long watermarkMicros = metrics.get(Metric.EXECUTED_WATERMARK_MICROS);
        Long lagMicros = metrics.get(Metric.EXECUTION_LAG_MICROS);
        // Both are 0 until the executor has first reported.
        return watermarkMicros == null || watermarkMicros == 0 || lagMicros == null
                ? System.currentTimeMillis()
                : (watermarkMicros + lagMicros) / 1000;
    }

    private void addCallback(Consumer<ResultDecoder> callback) {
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
        List<Consumer<ResultDecoder>> batchCallbacks = callbacks;
        callbacks = new ArrayList<>();
        clusterTimeMillis = 0;
        submitBatch(
                encoder.buildBatch(),
                /* isRetry= */ false,
                results -> {
                    for (int entry = 0; entry < results.getCount(); entry++) {
                        batchCallbacks.get(results.getCommandIndex(entry)).accept(decoder.decodeEntry(results, entry));
                    }
                });
    }

    /** Returns true, and records the refusals, if the {@link ReadTurn} admits no further request. */
    public boolean refuseIfSaturated(int commandCount) {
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
        Consumer<Results> listener = results -> {
            try {
                eventLoop.execute(() -> {
                    onResults.accept(results);
                    latencies.recordResults(results, System.nanoTime() - startNanos);
                });
            } catch (RejectedExecutionException stopped) {
                // The front end has closed its connections, so no client waits for these results.
            }
        };
        if (isRetry) {
            log.submitRetries(batch, listener);
        } else {
            log.submit(batch, listener);
        }
    }
}
