package io.seatlog.server.feed;

import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The gRPC service {@code ChangeFeed}. */
final class ChangeFeedService extends ChangeFeedGrpc.ChangeFeedImplBase {
    /** Each holds about 1 MB of encoded pages, also while it does not read. */
    private static final int MAX_PARALLEL_CONSUMERS = 2;

    private final FeedQueries queries;
    private final FeedStreams streams;
    private final Executor executor;
    private final Semaphore parallelPermits = new Semaphore(MAX_PARALLEL_CONSUMERS);

    ChangeFeedService(FeedQueries queries, FeedStreams streams, Executor executor) {
        this.queries = queries;
        this.streams = streams;
        this.executor = executor;
    }

    @Override
    public void watch(WatchRequest request, StreamObserver<ChangeBatch> responses) {
        try {
            streams.startStream(
                    responses,
                    new BatchSource(
                            queries.openReader(request), request.getCursor().isEmpty()));
        } catch (InvalidInputException exception) {
            responses.onError(exception.createGrpcError());
        } catch (StatusException exception) {
            responses.onError(exception);
        }
    }

    private final class BatchSource implements FeedStreams.Source<ChangeBatch> {
        private final FeedReader reader;
        private final ParallelFeedReader parallelReader;
        private boolean isCursorDue;

        BatchSource(FeedReader reader, boolean isCursorDue) {
            this.reader = reader;
            this.isCursorDue = isCursorDue;
            parallelReader = new ParallelFeedReader(reader, executor, parallelPermits);
        }

        @Override
        public @Nullable ChangeBatch pollMessage() throws StatusException {
            if (isCursorDue) {
                isCursorDue = false;
                return queries.addStaleness(reader.createCursorBatch());
            }
            return queries.pollBatch(reader, parallelReader::pollBatch);
        }

        @Override
        public void closeSource() {
            parallelReader.close();
        }
    }
}
