package io.seatlog.bench.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.netty.channel.EventLoop;
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Result;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.client.ResultHandler;
import java.util.List;
import java.util.concurrent.Future;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** A gRPC connection with one unary call per command, or with one stream. */
final class GrpcConnection implements DirectConnection {
    private static final long NO_TAG = -1;

    private final ManagedChannel channel;
    private final boolean isStream;
    private final ResultHandler handler;
    private final Future<?> connectFuture;
    private final Long2LongHashMap tagsBySequence = new Long2LongHashMap(NO_TAG);
    private @Nullable ClientCall<CommandBatch, ResultBatch> stream;
    private long nextSequence;

    GrpcConnection(Connector connector, EventLoop loop, boolean isStream, ResultHandler handler) {
        this.isStream = isStream;
        this.handler = handler;
        channel = connector.createGrpcBuilder(loop).build();
        connectFuture = SeatLogGrpc.newFutureStub(channel).getStatus(GetStatusRequest.getDefaultInstance());
    }

    @Override
    public Future<?> getConnectFuture() {
        return connectFuture;
    }

    @Override
    public boolean isOpen() {
        return channel.getState(false) == ConnectivityState.READY;
    }

    @Override
    public void sendCommands(List<DirectCommand> commands) {
        if (!isStream) {
            commands.forEach(this::callUnary);
            return;
        }
        CommandBatch batch = DirectCommand.buildBatch(nextSequence, commands);
        for (DirectCommand command : commands) {
            tagsBySequence.put(nextSequence++, command.tag);
        }
        if (stream == null) {
            stream = openStream();
        }
        stream.sendMessage(batch);
    }

    private void callUnary(DirectCommand command) {
        long tag = command.tag;
        ClientCall<Command, Result> call = channel.newCall(SeatLogGrpc.getSubmitMethod(), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    private @Nullable Result result;

                    @Override
                    public void onMessage(Result message) {
                        result = message;
                    }

                    @Override
                    public void onClose(io.grpc.Status status, Metadata trailers) {
                        if (result != null) {
                            // At most one of the three is set.
                            long detail = result.getExpiresAtMs() + result.getFailedSeat() + result.getRetryAfterMs();
                            handler.onResult(tag, result.getStatus(), detail, 1);
                        } else {
                            boolean isInvalid = status.getCode() == io.grpc.Status.Code.INVALID_ARGUMENT;
                            handler.onResult(tag, isInvalid ? Status.INVALID : Status.OUTCOME_UNKNOWN, 0, 1);
                        }
                    }
                },
                new Metadata());
        call.request(1);
        call.sendMessage(command.buildMessage());
        call.halfClose();
    }

    private ClientCall<CommandBatch, ResultBatch> openStream() {
        ClientCall<CommandBatch, ResultBatch> call =
                channel.newCall(SeatLogGrpc.getSubmitStreamMethod(), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(ResultBatch results) {
                        for (int index = 0; index < results.getSequencesCount(); index++) {
                            long tag = tagsBySequence.remove(results.getSequences(index));
                            if (tag != NO_TAG) {
                                handler.onResult(tag, results.getStatuses(index), results.getDetails(index), 1);
                            }
                        }
                    }

                    @Override
                    public void onClose(io.grpc.Status status, Metadata trailers) {
                        tagsBySequence.forEachLong((_, tag) -> handler.onResult(tag, Status.OUTCOME_UNKNOWN, 0, 1));
                        tagsBySequence.clear();
                        stream = null;
                    }
                },
                new Metadata());
        call.request(Integer.MAX_VALUE);
        return call;
    }

    @Override
    public void closeConnection() {
        channel.shutdownNow();
    }
}
