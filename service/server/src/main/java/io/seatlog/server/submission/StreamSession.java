package io.seatlog.server.submission;

import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.server.access.Caller;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The protocol of one SubmitStream call: commands, results, pings and credits. It has no transport or clock of its own, so
 * the simulator runs it too. Confined to one event loop.
 */
public final class StreamSession {
    public interface Transport {
        /** @param results an encoded {@link ResultBatch}, which is valid only during the call */
        void sendMessage(InputStream results);

        boolean isOpen();

        default Caller getCaller() {
            return Caller.UNRESTRICTED;
        }

        /** Follows each change of {@link #getPendingCommandCount}, and the message that caused it. */
        default void onPendingCountChanged(int delta) {}
    }

    /** What the sessions of one event loop share. Each leaves {@code codec} empty. */
    public record Resources(
            BatchSubmitter log,
            StreamFormat format,
            StreamCodec codec,
            CommitLatencyEstimator commitLatency,
            LongSupplier clockNanos) {}

    /**
     * A stream may have this many pending commands per credit that the replica has left. Busy streams then get equal shares
     * without a common counter, and leave credits for light ones. See journal/hedging.md.
     */
    private static final long PENDING_COMMANDS_PER_CREDIT = 16;

    /**
     * The most that an idle stream is granted: 300 ms of a region's peak load. Its grant is up to 1 s old when its client
     * uses it, which all clients do at once in a sudden overload. See journal/late-answers-in-overload.md.
     */
    private static final long MAX_IDLE_GRANT = 24_000;

    private final BatchSubmitter log;
    private final StreamFormat format;
    private final StreamCodec codec;
    private final CommitLatencyEstimator commitLatency;
    private final LongSupplier clockNanos;
    private final Transport transport;
    private final OutcomeDecoder decoder;
    private long pendingCommandCount;
    private int unsentResultCount;
    private long usedCredits;
    private boolean reportsState;

    public StreamSession(Resources resources, Transport transport) {
        log = resources.log;
        format = resources.format;
        decoder = format.getDecoder();
        codec = resources.codec;
        commitLatency = resources.commitLatency;
        clockNanos = resources.clockNanos;
        this.transport = transport;
    }

    public long getPendingCommandCount() {
        return pendingCommandCount;
    }

    /** @throws MalformedBatchException if no command of {@code message} was submitted, and the stream has to end */
    public void receiveMessage(InputStream message) throws MalformedBatchException {
        try {
            StreamCodec.BatchHeader header = codec.readBatch(message);
            reportsState |= header.ping() != 0;
            if (header.refusedCount() > 0) {
                log.recordRefusals(header.refusedCount());
            }
            if (!header.mayHaveExecuted()
                    && header.commandCount() > 0
                    && log.refuseIfOverloaded(header.commandCount(), header.oldestRequestMillis())) {
                refuseBatch(header);
            } else {
                submitBatch(header);
            }
            // On a slow link, a ping waits behind a whole burst of hedges, so each of them is acknowledged.
            if (header.ping() != 0 || (reportsState && header.mayHaveExecuted())) {
                sendMessage(header.ping());
            }
        } catch (IOException exception) {
            throw new MalformedBatchException("a message is not a CommandBatch: " + exception.getMessage(), exception);
        }
    }

    private void refuseBatch(StreamCodec.BatchHeader header) {
        usedCredits += header.commandCount();
        for (int start = 0; start < header.commandCount(); start += StreamCodec.MAX_SUBMISSION_COMMANDS) {
            int end = Math.min(header.commandCount(), start + StreamCodec.MAX_SUBMISSION_COMMANDS);
            for (int index = start; index < end; index++) {
                addFailure(header.firstSequence() + index, Status.OVERLOADED, OutcomeDecoder.OVERLOADED_RETRY_MILLIS);
            }
            sendMessage(0);
        }
    }

    private void submitBatch(StreamCodec.BatchHeader header) throws IOException, MalformedBatchException {
        int commandCount;
        try {
            commandCount = codec.openBatch(header, format);
        } catch (InvalidInputException exception) {
            throw new MalformedBatchException(
                    "in the batch with first_sequence " + header.firstSequence() + ", " + exception.getProtoMessage(),
                    exception);
        }
        usedCredits += header.mayHaveExecuted() ? 0 : commandCount;
        for (int start = 0; start < commandCount && transport.isOpen(); start += StreamCodec.MAX_SUBMISSION_COMMANDS) {
            submitCommands(header, start, Math.min(commandCount, start + StreamCodec.MAX_SUBMISSION_COMMANDS));
        }
    }

    /** Submits the valid commands from {@code start} to {@code end}. */
    private void submitCommands(StreamCodec.BatchHeader header, int start, int end) {
        ByteBuffer requestIds = codec.getRequestIds(header);
        BatchBuilder batch = codec.batchBuilder;
        long firstSequence = header.firstSequence();
        int[] messageIndexes = new int[end - start];
        for (int index = start; index < end; index++) {
            messageIndexes[batch.getCommandCount()] = index;
            try {
                format.encodeNextCommand(
                        batch,
                        requestIds.getLong(RequestIds.BYTES * index),
                        requestIds.getLong(RequestIds.BYTES * index + Long.BYTES),
                        transport.getCaller());
            } catch (InvalidInputException exception) {
                if (exception.needsRefusal(log::hasLatestEpoch)) {
                    addFailure(firstSequence + index, Status.NO_QUORUM, OutcomeDecoder.OVERLOADED_RETRY_MILLIS);
                } else {
                    addFailure(firstSequence + index, Status.INVALID, 0);
                    codec.addError(exception.getProtoMessage());
                }
            }
        }
        int validCount = batch.getCommandCount();
        if (validCount > 0) {
            pendingCommandCount += validCount;
            transport.onPendingCountChanged(validCount);
            long startNanos = clockNanos.getAsLong();
            log.submitBatch(
                    batch.build(),
                    header.mayHaveExecuted(),
                    results -> sendResults(results, firstSequence, messageIndexes, startNanos));
        }
        if (validCount < end - start) {
            sendMessage(0);
        }
    }

    private void sendResults(Results results, long firstSequence, int[] messageIndexes, long startNanos) {
        if (results.getCount() == 0) {
            return;
        }
        codec.claimResults(this);
        pendingCommandCount -= results.getCount();
        unsentResultCount += results.getCount();
        if (results.getOutcome(0) == Outcome.EXECUTED) {
            long nowNanos = clockNanos.getAsLong();
            commitLatency.recordSample(nowNanos - startNanos, nowNanos);
        }
        if (transport.isOpen()) {
            for (int entry = 0; entry < results.getCount(); entry++) {
                if (codec.isFull()) {
                    sendMessage(0);
                }
                decoder.decodeEntry(results, entry);
                addDecodedResult(firstSequence + messageIndexes[results.getCommandIndex(entry)]);
            }
        }
        if (!log.hasMoreResults()) {
            codec.flushResults();
        }
    }

    /** The submissions of one batch of the log are answered together, and share a message. */
    void flushResults() {
        if (transport.isOpen()) {
            sendMessage(0);
        } else {
            codec.discardResults();
        }
        int resultCount = unsentResultCount;
        unsentResultCount = 0;
        transport.onPendingCountChanged(-resultCount);
    }

    private void addDecodedResult(long sequence) {
        InvalidInputException futureRequestIdError = decoder.createError();
        if (futureRequestIdError == null) {
            codec.addResult(sequence, decoder.getStatus(), decoder.getDetail());
            if (format.hasResultBodies()) {
                codec.addBody(decoder);
            }
        } else {
            addFailure(sequence, Status.INVALID, decoder.getDetail());
            codec.addError(futureRequestIdError.getProtoMessage());
        }
    }

    private void addFailure(long sequence, Status status, long detail) {
        codec.addResult(sequence, status, detail);
        if (format.hasResultBodies()) {
            codec.addEmptyBody();
        }
    }

    private void sendMessage(long pong) {
        if (reportsState) {
            codec.setState(StreamState.newBuilder()
                    .setPong(pong)
                    .setCreditLimit(usedCredits + computeGrant())
                    .setHedgingAdvised(log.isHedgingAdvised())
                    .setCommitLatencyUs(
                            TimeUnit.NANOSECONDS.toMicros(commitLatency.getLatencyNanos(clockNanos.getAsLong())))
                    .build());
        }
        transport.sendMessage(codec.takeResults());
    }

    /** Credits are not reserved, because most streams are idle. Half is offered, so that one burst leaves the rest. */
    private long computeGrant() {
        long credits = Math.min(log.getCredits(), Integer.MAX_VALUE);
        long maxGrant = Math.min(Math.ceilDiv(credits, 2), MAX_IDLE_GRANT + 2 * pendingCommandCount);
        return Math.clamp(PENDING_COMMANDS_PER_CREDIT * credits - pendingCommandCount, 0, maxGrant);
    }
}
