package io.seatlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.Channel;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.ResultBatch;
import io.seatlog.command.Results;
import io.seatlog.server.connection.ClientConnection;
import io.seatlog.server.connection.ClientConnections;
import io.seatlog.server.submission.CommandEncoder;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.RequestIds;
import io.seatlog.server.submission.ResultDecoder;
import io.seatlog.server.submission.StreamCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One SubmitStream call, confined to its event loop. It reads no commands while unsent results are queued. */
final class CommandStream extends ServerCall.Listener<InputStream> {
    // The index of a command in its message, and its result until the event loop has encoded it.
    private static final long PENDING_COMMAND_BYTES = 24;

    private final ServerCall<InputStream, InputStream> call;
    private final Dispatcher dispatcher;
    private final ClientConnections connections;
    private final ClientConnection connection;
    private final Set<CommandStream> openStreams;
    private final CommandEncoder encoder;
    private final StreamCodec codec;
    private final ResultDecoder decoder = new ResultDecoder();
    private long pendingCommandCount;
    private boolean readingPaused;
    private boolean closed;
    // Set once the stream reads no more commands; sent after the last pending result.
    private @Nullable Status finalStatus;

    CommandStream(
            ServerCall<InputStream, InputStream> call,
            Dispatcher dispatcher,
            ClientConnections connections,
            Channel channel,
            Set<CommandStream> openStreams) {
        this.call = call;
        this.dispatcher = dispatcher;
        this.connections = connections;
        connection = ClientConnection.getConnection(channel);
        this.openStreams = openStreams;
        encoder = dispatcher.streamEncoder;
        codec = dispatcher.streamCodec;
    }

    void startStream() {
        openStreams.add(this);
        call.sendHeaders(new Metadata());
        call.request(1);
    }

    /** Ends the stream after its pending results. Thread-safe. */
    void drainStream() {
        dispatcher
                .getEventLoop()
                .execute(() -> finishStream(Status.UNAVAILABLE.withDescription("the replica is stopping")));
    }

    @Override
    public void onMessage(InputStream message) {
        if (finalStatus != null || connection.isEvicted()) {
            return;
        }
        try {
            StreamCodec.BatchHeader header = codec.readBatch(message);
            if (header.commandCount() > 0
                    && dispatcher.refuseIfOverloaded(header.commandCount(), header.firstRequestMillis())) {
                sendRefusals(header);
            } else {
                submitBatch(codec.decodeBatch());
            }
        } catch (IOException exception) {
            finishStream(Status.INVALID_ARGUMENT.withDescription(
                    "a message is not a CommandBatch: " + exception.getMessage()));
        } catch (StatusRuntimeException exception) {
            // The uncompressed message exceeds the size limit.
            finishStream(exception.getStatus());
        }
        readingPaused = finalStatus == null;
        if (call.isReady()) {
            onReady();
        }
    }

    private void sendRefusals(StreamCodec.BatchHeader header) {
        for (int start = 0; start < header.commandCount(); start += StreamCodec.MAX_SUBMISSION_COMMANDS) {
            int end = Math.min(header.commandCount(), start + StreamCodec.MAX_SUBMISSION_COMMANDS);
            for (int index = start; index < end; index++) {
                codec.addResult(
                        header.firstSequence() + index,
                        io.seatlog.api.Status.OVERLOADED,
                        ResultDecoder.OVERLOADED_RETRY_MILLIS);
            }
            sendMessage(codec.takeResults());
        }
    }

    private void submitBatch(CommandBatch batch) {
        try {
            checkColumns(batch);
        } catch (InvalidInputException exception) {
            finishStream(Status.INVALID_ARGUMENT.withDescription("in the batch with first_sequence "
                    + batch.getFirstSequence() + ", " + exception.getProtoMessage()));
            return;
        }
        int commandCount = batch.getOperationsCount();
        int seatOffset = 0;
        for (int start = 0;
                start < commandCount && !connection.isEvicted();
                start += StreamCodec.MAX_SUBMISSION_COMMANDS) {
            int end = Math.min(commandCount, start + StreamCodec.MAX_SUBMISSION_COMMANDS);
            seatOffset = submitCommands(batch, start, end, seatOffset);
        }
    }

    private static void checkColumns(CommandBatch batch) throws InvalidInputException {
        int commandCount = batch.getOperationsCount();
        String basis = commandCount + " operations";
        checkLength("request_ids", batch.getRequestIds().size(), (long) RequestIds.BYTES * commandCount, basis);
        checkLength("seat_counts", batch.getSeatCountsCount(), commandCount, basis);
        checkLength("owners", batch.getOwnersCount(), commandCount, basis);
        checkLength("ttls_ms", batch.getTtlsMsCount(), commandCount, basis);
        long totalSeatCount = 0;
        for (int index = 0; index < commandCount; index++) {
            totalSeatCount += Math.max(0, batch.getSeatCounts(index));
        }
        checkLength("seats", batch.getSeatsCount(), totalSeatCount, "these seat_counts");
    }

    private static void checkLength(String column, int length, long expectedLength, String basis)
            throws InvalidInputException {
        if (length != expectedLength) {
            throw new InvalidInputException(
                    column, "has length " + length + "; expected " + expectedLength + " for " + basis);
        }
    }

    /** Submits the valid commands from {@code start} to {@code end}, and returns the offset of the next one's seats. */
    private int submitCommands(CommandBatch batch, int start, int end, int firstSeatOffset) {
        ByteBuffer requestIds = batch.getRequestIds().asReadOnlyByteBuffer().slice();
        IntUnaryOperator seats = batch::getSeats;
        long firstSequence = batch.getFirstSequence();
        int[] messageIndexes = new int[end - start];
        ResultBatch.Builder rejections = ResultBatch.newBuilder();
        int seatOffset = firstSeatOffset;
        for (int index = start; index < end; index++) {
            int seatCount = batch.getSeatCounts(index);
            messageIndexes[encoder.getCommandCount()] = index;
            try {
                encoder.addCommand(
                        requestIds.getLong(RequestIds.BYTES * index),
                        requestIds.getLong(RequestIds.BYTES * index + Long.BYTES),
                        batch.getOperationsValue(index),
                        seats,
                        seatOffset,
                        seatCount,
                        batch.getOwners(index),
                        batch.getTtlsMs(index));
            } catch (InvalidInputException exception) {
                rejections
                        .addSequences(firstSequence + index)
                        .addStatuses(io.seatlog.api.Status.INVALID)
                        .addDetails(0)
                        .addErrors(exception.getProtoMessage());
            }
            seatOffset += Math.max(0, seatCount);
        }
        if (encoder.getCommandCount() > 0) {
            pendingCommandCount += encoder.getCommandCount();
            connection.requestMemory.addBytes(PENDING_COMMAND_BYTES * encoder.getCommandCount());
            dispatcher.submitBatch(
                    encoder.buildBatch(),
                    /* isRetry= */ false,
                    results -> sendResults(results, firstSequence, messageIndexes));
        }
        if (rejections.getSequencesCount() > 0) {
            sendMessage(new ByteArrayInputStream(rejections.build().toByteArray()));
        }
        return seatOffset;
    }

    private void sendResults(Results results, long firstSequence, int[] messageIndexes) {
        connection.requestMemory.addBytes(-PENDING_COMMAND_BYTES * results.getCount());
        if (closed || results.getCount() == 0) {
            return;
        }
        for (int entry = 0; entry < results.getCount(); entry++) {
            decoder.decodeEntry(results, entry);
            codec.addResult(
                    firstSequence + messageIndexes[results.getCommandIndex(entry)],
                    decoder.getStatus(),
                    decoder.getDetail());
            InvalidInputException error = decoder.createError();
            if (error != null) {
                codec.addError(error.getProtoMessage());
            }
        }
        sendMessage(codec.takeResults());
        pendingCommandCount -= results.getCount();
        closeIfFinished();
    }

    private void sendMessage(InputStream message) {
        call.sendMessage(message);
        if (!call.isReady()) {
            connections.addSlowReader(this, connection.channel);
        }
    }

    @Override
    public void onReady() {
        // The notification can be stale.
        if (call.isReady()) {
            connections.removeSlowReader(this);
            if (readingPaused) {
                readingPaused = false;
                call.request(1);
            }
        }
    }

    @Override
    public void onHalfClose() {
        finishStream(Status.OK);
    }

    private void finishStream(Status status) {
        if (finalStatus == null) {
            finalStatus = status;
            closeIfFinished();
        }
    }

    private void closeIfFinished() {
        if (finalStatus != null && pendingCommandCount == 0 && !closed) {
            closed = true;
            call.close(finalStatus, new Metadata());
        }
    }

    @Override
    public void onCancel() {
        onComplete();
    }

    @Override
    public void onComplete() {
        closed = true;
        connections.removeSlowReader(this);
        openStreams.remove(this);
    }
}
