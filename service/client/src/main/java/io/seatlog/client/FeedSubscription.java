package io.seatlog.client;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.netty.channel.EventLoopGroup;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import io.seatlog.client.internal.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change feed: every executed command once, with no gaps, even across failovers. Not thread-safe.
 *
 * <p>It starts at the first endpoint. When a replica fails, or sends nothing for {@link ClientOptions#attemptTimeout},
 * it continues on the next. It has its own connection, so that the feed does not delay the results of commands.
 */
public final class FeedSubscription implements AutoCloseable {
    private final ClientOptions options;
    private final EventLoopGroup loopGroup = ChannelFactory.createEventLoopGroup();
    /** The batches of the current call that wait for one with a cursor. */
    private final List<ChangeBatch> continuedBatches = new ArrayList<>();

    private @Nullable ManagedChannel channel;
    private @Nullable BlockingClientCall<?, ChangeBatch> call;
    private String cursor;
    private int endpointIndex;
    private int failureCount;
    /** How long the current call has been waited for in vain. Time outside {@link #pollChanges} does not count. */
    private long silenceNanos;

    private long retryAtNanos = System.nanoTime();
    private @Nullable String expiryMessage;
    private String lastFailure = "no replica has answered";

    /** Starts at the first {@link #pollChanges}, whose result has a cursor and no commands. */
    public FeedSubscription(ClientOptions options) {
        this(options, "");
    }

    /** Starts after {@code cursor}, from {@link Changes#cursor} or {@link SeatMap#getCursor} of any replica. */
    public FeedSubscription(ClientOptions options, String cursor) {
        this.options = options;
        this.cursor = cursor;
    }

    /**
     * Waits for the next changes. An idle cluster advances the cursor several times per second, with no commands.
     *
     * @return empty if no replica has advanced within {@code timeout}; the subscription stays usable
     * @throws CursorExpiredException if a replica reports so and no other serves the cursor; a further call tries all
     *     replicas again
     * @throws IllegalArgumentException if the cursor is malformed or belongs to another cluster
     * @throws io.grpc.StatusRuntimeException if a replica denies access
     */
    public Optional<Changes> pollChanges(Duration timeout) throws CursorExpiredException, InterruptedException {
        if (loopGroup.isShuttingDown()) {
            throw new IllegalStateException("the subscription is closed");
        }
        long startNanos = System.nanoTime();
        long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
        do {
            long nowNanos = System.nanoTime();
            long remainingNanos = Math.max(1, timeoutNanos - (nowNanos - startNanos));
            if (retryAtNanos - nowNanos > 0) {
                TimeUnit.NANOSECONDS.sleep(Math.min(remainingNanos, retryAtNanos - nowNanos));
                continue;
            }
            ChangeBatch batch = readBatch(remainingNanos);
            if (batch != null) {
                continuedBatches.add(batch);
                if (!batch.getCursor().isEmpty()) {
                    return Optional.of(advanceCursor(batch.getCursor()));
                }
            }
        } while (System.nanoTime() - startNanos < timeoutNanos);
        return Optional.empty();
    }

    /** Returns the cursor of the last changes, or else the one given to the constructor, or else an empty string. */
    public String getCursor() {
        return cursor;
    }

    /** Returns why the subscription last changed its replica, for a message after a timeout. */
    public String getLastFailure() {
        return lastFailure;
    }

    private Changes advanceCursor(String newCursor) {
        Changes changes = new Changes(continuedBatches, newCursor);
        continuedBatches.clear();
        expiryMessage = null;
        failureCount = 0;
        cursor = newCursor;
        return changes;
    }

    private @Nullable ChangeBatch readBatch(long timeoutNanos) throws CursorExpiredException, InterruptedException {
        BlockingClientCall<?, ChangeBatch> currentCall = call != null ? call : startCall();
        long maxSilenceNanos = options.attemptTimeout().toNanos();
        long waitNanos = Math.min(timeoutNanos, maxSilenceNanos - silenceNanos);
        try {
            ChangeBatch batch = currentCall.read(waitNanos, TimeUnit.NANOSECONDS);
            silenceNanos = 0;
            if (batch == null) {
                handleFailure(Status.UNAVAILABLE.withDescription("the stream ended"));
            }
            return batch;
        } catch (TimeoutException e) {
            silenceNanos += waitNanos;
            if (silenceNanos >= maxSilenceNanos) {
                handleFailure(Status.DEADLINE_EXCEEDED.withDescription("the feed does not advance"));
            }
        } catch (StatusException e) {
            handleFailure(e.getStatus());
        }
        return null;
    }

    private BlockingClientCall<?, ChangeBatch> startCall() {
        channel = ChannelFactory.createChannel(
                options.endpoints().get(endpointIndex), options.credentials(), loopGroup.next());
        silenceNanos = 0;
        call = ChangeFeedGrpc.newBlockingV2Stub(channel)
                .watch(WatchRequest.newBuilder().setCursor(cursor).build());
        return call;
    }

    private void handleFailure(Status status) throws CursorExpiredException {
        closeCall();
        Endpoint endpoint = options.endpoints().get(endpointIndex);
        lastFailure =
                endpoint.host() + ":" + endpoint.port() + ": " + status.getCode() + ": " + status.getDescription();
        if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
            throw new IllegalArgumentException(status.getDescription());
        }
        if (SeatReader.PERMANENT_FAILURES.contains(status.getCode())) {
            throw status.asRuntimeException();
        }
        if (status.getCode() == Status.Code.OUT_OF_RANGE) {
            expiryMessage = status.getDescription();
        }
        int endpointCount = options.endpoints().size();
        endpointIndex = (endpointIndex + 1) % endpointCount;
        failureCount++;
        if (failureCount % endpointCount == 0) {
            retryAtNanos = System.nanoTime()
                    + Backoff.computeDelayNanos(failureCount / endpointCount, 0, ThreadLocalRandom.current());
            // Replicas retain different amounts, so the cursor has expired only if none of them serves it.
            String message = expiryMessage;
            expiryMessage = null;
            if (message != null) {
                throw new CursorExpiredException(message);
            }
        }
    }

    private void closeCall() {
        if (channel != null) {
            channel.shutdownNow();
        }
        channel = null;
        call = null;
        continuedBatches.clear();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void close() {
        closeCall();
        // The quiet period lets the channel's shutdown tasks run.
        loopGroup.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
    }
}
