package io.seatlog.server.feed;

import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.atomic.AtomicBoolean;

/** The gRPC service {@code ChangeFeed}. */
final class ChangeFeedService extends ChangeFeedGrpc.ChangeFeedImplBase {
    private final FeedQueries queries;
    private final FeedStreams streams;

    ChangeFeedService(FeedQueries queries, FeedStreams streams) {
        this.queries = queries;
        this.streams = streams;
    }

    @Override
    public void watch(WatchRequest request, StreamObserver<ChangeBatch> responses) {
        try {
            FeedReader reader = queries.openReader(request);
            var isCursorDue = new AtomicBoolean(request.getCursor().isEmpty());
            streams.startStream(
                    responses,
                    () -> isCursorDue.getAndSet(false)
                            ? queries.addStaleness(reader.createCursorBatch())
                            : queries.pollBatch(reader, Integer.MAX_VALUE));
        } catch (InvalidInputException exception) {
            responses.onError(exception.createGrpcError());
        } catch (StatusException exception) {
            responses.onError(exception);
        }
    }
}
