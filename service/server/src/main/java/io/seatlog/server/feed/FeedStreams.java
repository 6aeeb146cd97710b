package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Open gRPC streams of the feed. They share a few threads, on which each sends one message per turn. Thread-safe. */
final class FeedStreams {
    static final int MAX_STREAM_COUNT = 64;

    private static final Logger LOGGER = LoggerFactory.getLogger(FeedStreams.class);
    private static final int MAX_UNSENT_BYTES = 256 << 10;

    interface Source<T> {
        /** Returns null if there is nothing new. An exception with the code OK ends the stream normally. */
        @Nullable
        T pollMessage() throws StatusException;

        /** Runs at least once after the stream has ended, and never during {@link #pollMessage}. */
        default void closeSource() {}
    }

    private final Executor executor;
    private final TransferLimiter limiter = new TransferLimiter("the change feed", MAX_STREAM_COUNT, MAX_STREAM_COUNT);
    private final Set<Stream<?>> streams = ConcurrentHashMap.newKeySet();

    FeedStreams(Executor executor) {
        this.executor = executor;
    }

    /** Call it before the service method returns. */
    <T> void startStream(StreamObserver<T> responses, Source<T> source) throws StatusException {
        TransferLimiter.Permit permit = limiter.acquirePermit(ResponseStream.CURRENT_CALL.get(), 1);
        if (permit == null) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the change feed has its limit of " + MAX_STREAM_COUNT + " subscribers")
                    .asException();
        }
        var call = (ServerCallStreamObserver<T>) responses;
        var stream = new Stream<>(call, source, permit);
        call.setOnReadyThreshold(MAX_UNSENT_BYTES);
        call.setOnReadyHandler(stream::requestTurn);
        call.setOnCancelHandler(stream::releaseStream);
        streams.add(stream);
        stream.requestTurn();
    }

    long getStreamCount() {
        return limiter.getUsedAmount();
    }

    /** Polls every stream's source again. */
    void wakeStreams() {
        streams.forEach(Stream::requestTurn);
    }

    private final class Stream<T> {
        private final ServerCallStreamObserver<T> call;
        private final Source<T> source;
        private final TransferLimiter.Permit permit;
        /** Positive while a turn is queued or runs, so that turns never overlap. */
        private final AtomicInteger requestCount = new AtomicInteger();

        Stream(ServerCallStreamObserver<T> call, Source<T> source, TransferLimiter.Permit permit) {
            this.call = call;
            this.source = source;
            this.permit = permit;
        }

        void requestTurn() {
            if (requestCount.getAndIncrement() == 0) {
                executor.execute(this::runTurn);
            }
        }

        private void runTurn() {
            int handledCount = requestCount.get();
            if (!streams.contains(this)) {
                source.closeSource();
                return;
            }
            // A call that ends frees its permit, so it must not end with much unsent.
            boolean hasSent = call.isReady() && sendMessage();
            if (hasSent || requestCount.addAndGet(-handledCount) > 0) {
                executor.execute(this::runTurn);
            }
        }

        private boolean sendMessage() {
            try {
                T message = source.pollMessage();
                if (message != null) {
                    call.onNext(message);
                }
                return message != null;
            } catch (StatusException exception) {
                endStream(exception.getStatus());
            } catch (RuntimeException exception) {
                LOGGER.error("A stream of the change feed has failed", exception);
                endStream(Status.INTERNAL.withDescription(exception.toString()));
            }
            return false;
        }

        private void endStream(Status status) {
            releaseStream();
            if (status.isOk()) {
                call.onCompleted();
            } else {
                call.onError(status.asException());
            }
        }

        void releaseStream() {
            streams.remove(this);
            permit.releasePermit();
            requestTurn();
        }
    }
}
