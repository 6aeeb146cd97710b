package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import io.seatlog.command.LogStatus;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.stream.StreamSender;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The gRPC service {@code ChangeFeed}. Each subscriber has a thread, which reads the log at the subscriber's pace. */
public final class ChangeFeedService extends ChangeFeedGrpc.ChangeFeedImplBase implements AutoCloseable {
    private static final int MAX_UNSENT_BYTES = 1 << 20;
    /** The execution lag up to which a replica is SERVING. An OVERLOADED one can lag further. */
    private static final long MAX_START_STALENESS_MILLIS = 2_500;

    private final ExecutionLog log;
    private final CursorCodec cursors;
    private final Supplier<@Nullable LogStatus> getStatus;
    private final LongSupplier readClusterMicros;
    private final TransferLimiter subscribers =
            new TransferLimiter("the change feed", FeedReader.MAX_SUBSCRIBER_COUNT, FeedReader.MAX_SUBSCRIBER_COUNT);
    private final AtomicLong totalPendingBytes = new AtomicLong();
    private final AtomicLong expiredCursorCount = new AtomicLong();
    private volatile boolean isClosed;

    /** @param getStatus returns null while the replica's status is unknown */
    public ChangeFeedService(
            ExecutionLog log,
            CursorCodec cursors,
            Supplier<@Nullable LogStatus> getStatus,
            LongSupplier readClusterMicros) {
        this.getStatus = getStatus;
        this.readClusterMicros = readClusterMicros;
        this.log = log;
        this.cursors = cursors;
    }

    @Override
    public void watch(WatchRequest request, StreamObserver<ChangeBatch> responses) {
        try {
            LogStatus status = checkNotDiverged();
            boolean startsNow = request.getCursor().isEmpty();
            long cursorMicros = startsNow ? getCurrentCursorMicros(status) : cursors.parseCursor(request.getCursor());
            var reader = new FeedReader(log, cursors, totalPendingBytes, cursorMicros);
            TransferLimiter.Permit permit = subscribers.acquirePermit(ResponseStream.CURRENT_CALL.get(), 1);
            if (permit == null) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription(
                                "the change feed has its limit of " + FeedReader.MAX_SUBSCRIBER_COUNT + " subscribers")
                        .asException();
            }
            var call = (ServerCallStreamObserver<ChangeBatch>) responses;
            var sender = new StreamSender<>(call, MAX_UNSENT_BYTES);
            sender.startThread(
                    "feed-sender",
                    () -> {
                        if (startsNow) {
                            sender.sendMessage(addStaleness(new ChangeColumns().buildBatch(cursors, cursorMicros)));
                        }
                        endStream(call, sendBatches(reader, sender));
                    },
                    permit::releasePermit);
        } catch (InvalidInputException exception) {
            responses.onError(exception.createGrpcError());
        } catch (StatusException exception) {
            endStream(responses, exception);
        }
    }

    private void endStream(StreamObserver<ChangeBatch> responses, StatusException exception) {
        if (exception.getStatus().getCode() == Status.Code.OUT_OF_RANGE) {
            expiredCursorCount.incrementAndGet();
        }
        responses.onError(exception);
    }

    public long getSubscriberCount() {
        return subscribers.getUsedAmount();
    }

    public long getExpiredCursorCount() {
        return expiredCursorCount.get();
    }

    private LogStatus checkNotDiverged() throws StatusException {
        LogStatus status = getStatus.get();
        if (status == null || status.hasDisputedResults()) {
            throw Status.UNAVAILABLE
                    .withDescription(
                            status == null
                                    ? "the replica is starting"
                                    : "the replica has diverged or its results are disputed")
                    .asException();
        }
        return status;
    }

    /** The watermark of a replica that is cut off or lags is not the present, and its peers may no longer retain it. */
    private long getCurrentCursorMicros(LogStatus status) throws StatusException {
        long watermarkMicros = log.getWatermarkMicros();
        if (!status.state().isServing()
                || watermarkMicros < log.getFloorMicros()
                || computeStalenessMillis(watermarkMicros) > MAX_START_STALENESS_MILLIS) {
            throw Status.UNAVAILABLE
                    .withDescription("the replica has no current cursor in state " + status.state())
                    .asException();
        }
        return watermarkMicros;
    }

    private ChangeBatch addStaleness(ChangeBatch batch) {
        return batch.toBuilder()
                .setStalenessMs(computeStalenessMillis(log.getWatermarkMicros()))
                .build();
    }

    private long computeStalenessMillis(long watermarkMicros) {
        return Math.max(0, readClusterMicros.getAsLong() - watermarkMicros) / 1000;
    }

    /** Returns the final status. */
    private StatusException sendBatches(FeedReader reader, StreamSender<ChangeBatch> sender)
            throws InterruptedException {
        try (reader) {
            while (!isClosed && !sender.isCancelled()) {
                // A call that ends frees its permit, so it must not end with much unsent.
                sender.waitUntilReady();
                checkNotDiverged();
                ChangeBatch batch = reader.pollBatch();
                if (batch != null) {
                    sender.sendMessage(addStaleness(batch));
                } else {
                    Thread.sleep(StreamSender.POLL_INTERVAL_MILLIS);
                }
            }
            return Status.UNAVAILABLE.withDescription("the replica is stopping").asException();
        } catch (StatusException exception) {
            return exception;
        }
    }

    /** Ends the streams with UNAVAILABLE. */
    @Override
    public void close() {
        isClosed = true;
    }
}
