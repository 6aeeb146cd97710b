package io.seatlog.server.history;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.api.history.HistoryGrpc;
import io.seatlog.api.history.StateRequest;

/** The gRPC service {@code History}. */
public final class HistoryService extends HistoryGrpc.HistoryImplBase {
    private final HistoryRecorder recorder;

    public HistoryService(HistoryRecorder recorder) {
        this.recorder = recorder;
    }

    @Override
    public StreamObserver<StateRequest> follow(StreamObserver<HistoryChunk> responses) {
        HistoryBuffer buffer = recorder.addSubscriber();
        if (buffer == null) {
            responses.onError(Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "the history has its limit of " + HistoryRecorder.MAX_SUBSCRIBER_COUNT + " subscribers")
                    .asException());
        } else {
            var call = (ServerCallStreamObserver<HistoryChunk>) responses;
            new HistorySender(buffer, call).startThread(() -> recorder.removeSubscriber(buffer));
        }
        return new StreamObserver<>() {
            @Override
            public void onNext(StateRequest request) {
                if (buffer != null) {
                    buffer.requestState(request.getMinWatermarkMicros());
                }
            }

            @Override
            public void onError(Throwable failure) {
                // The cancel handler stops the sender.
            }

            @Override
            public void onCompleted() {
                // A subscriber without further requests still receives events.
            }
        };
    }
}
