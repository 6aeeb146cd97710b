package io.seatlog.bench.client;

import com.google.common.collect.Lists;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.client.ResultHandler;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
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
    private @Nullable ClientCall<CommandBatch, ResultBatch> seatStream;
    private @Nullable ClientCall<CatalogRequestBatch, CatalogResponseBatch> catalogStream;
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

    /** All commands of a connection have the same type. */
    @Override
    public void sendCommands(List<DirectCommand> commands) {
        if (!isStream) {
            commands.forEach(this::callUnary);
            return;
        }
        long firstSequence = nextSequence;
        for (DirectCommand command : commands) {
            tagsBySequence.put(nextSequence++, command.getTag());
        }
        if (commands.getFirst() instanceof DirectSeatCommand) {
            if (seatStream == null) {
                seatStream = openStream(SeatLogGrpc.getSubmitStreamMethod(), this::reportSeatResults);
            }
            seatStream.sendMessage(DirectSeatCommand.buildBatch(
                    firstSequence, Lists.transform(commands, DirectSeatCommand.class::cast)));
        } else {
            if (catalogStream == null) {
                catalogStream = openStream(CatalogGrpc.getSubmitStreamMethod(), this::reportCatalogResults);
            }
            catalogStream.sendMessage(DirectCatalogCommand.buildBatch(
                    firstSequence, Lists.transform(commands, DirectCatalogCommand.class::cast)));
        }
    }

    private void callUnary(DirectCommand command) {
        long tag = command.getTag();
        switch (command) {
            case DirectSeatCommand seats ->
                callUnary(tag, SeatLogGrpc.getSubmitMethod(), seats.buildMessage(), result -> {
                    // At most one of the three is set.
                    long detail = result.getExpiresAtMs() + result.getFailedSeat() + result.getRetryAfterMs();
                    handler.onResult(tag, result.getStatus(), detail, 1);
                });
            case DirectCatalogCommand catalog ->
                callUnary(
                        tag,
                        CatalogGrpc.getSubmitMethod(),
                        catalog.buildMessage(),
                        response ->
                                handler.onResult(tag, response.getStatus(), CatalogSender.computeDetail(response), 1));
        }
    }

    private <Q, R> void callUnary(long tag, MethodDescriptor<Q, R> method, Q request, Consumer<R> onResult) {
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    private @Nullable R result;

                    @Override
                    public void onMessage(R message) {
                        result = message;
                    }

                    @Override
                    public void onClose(io.grpc.Status status, Metadata trailers) {
                        if (result != null) {
                            onResult.accept(result);
                        } else {
                            boolean isInvalid = status.getCode() == io.grpc.Status.Code.INVALID_ARGUMENT;
                            handler.onResult(tag, isInvalid ? Status.INVALID : Status.OUTCOME_UNKNOWN, 0, 1);
                        }
                    }
                },
                new Metadata());
        call.request(1);
        call.sendMessage(request);
        call.halfClose();
    }

    private void reportSeatResults(ResultBatch results) {
        for (int index = 0; index < results.getSequencesCount(); index++) {
            reportResult(results.getSequences(index), results.getStatuses(index), results.getDetails(index));
        }
    }

    private void reportCatalogResults(CatalogResponseBatch results) {
        for (int index = 0; index < results.getSequencesCount(); index++) {
            reportResult(
                    results.getSequences(index),
                    results.getStatuses(index),
                    CatalogSender.computeDetail(results.getResponses(index)));
        }
    }

    private void reportResult(long sequence, Status status, long detail) {
        long tag = tagsBySequence.remove(sequence);
        if (tag != NO_TAG) {
            handler.onResult(tag, status, detail, 1);
        }
    }

    private <Q, R> ClientCall<Q, R> openStream(MethodDescriptor<Q, R> method, Consumer<R> onResults) {
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(R results) {
                        onResults.accept(results);
                    }

                    @Override
                    public void onClose(io.grpc.Status status, Metadata trailers) {
                        tagsBySequence.forEachLong((_, tag) -> handler.onResult(tag, Status.OUTCOME_UNKNOWN, 0, 1));
                        tagsBySequence.clear();
                        seatStream = null;
                        catalogStream = null;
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
