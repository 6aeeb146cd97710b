package io.seatlog.client;

import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.channel.EventLoopGroup;
import io.seatlog.api.ChangeBatch;
import io.seatlog.client.internal.Backoff;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change feed: every executed command once, with no gaps, even across failovers. Not thread-safe.
 *
 * <p>It starts at the first endpoint. When a replica fails, sends nothing for {@link ClientOptions#attemptTimeout}, or
 * falls behind by that much, it continues on the next. It has its own connection, so that the feed does not delay the
 * results of commands.
 */
public final class FeedSubscription implements AutoCloseable {
    private static final System.Logger LOGGER = System.getLogger("io.seatlog.client.FeedSubscription");

    private final ClientOptions options;
    private final EventLoopGroup loopGroup = ChannelFactory.createEventLoopGroup();
    private final FeedLagDetector lag;
    /** The batches of the current call that wait for one with a cursor. */
    private final List<ChangeBatch> continuedBatches = new ArrayList<>();
    /** The endpoints whose last answer for {@link #cursor} was OUT_OF_RANGE. */
    private final BitSet expiredEndpoints = new BitSet();

    private @Nullable FeedCall call;
    private String cursor;
    private int endpointIndex;
    /** The failed calls since the cursor last advanced. A round is one call per endpoint. */
    private int failureCount;

    private long retryAtNanos = System.nanoTime();
    private @Nullable Status accessDenial;
    private boolean isPartialExpiryLogged;
    private String lastFailure = "no replica has answered";

    /** Starts at the first {@link #pollChanges}, whose result has a cursor and no commands. */
    public FeedSubscription(ClientOptions options) {
        this(options, "");
    }

    /** Starts after {@code cursor}, from {@link Changes#cursor} or {@link SeatMap#getCursor} of any replica. */
    public FeedSubscription(ClientOptions options, String cursor) {
        this.options = options;
        this.cursor = cursor;
        lag = new FeedLagDetector(options.attemptTimeout().toNanos());
    }

    /**
     * Waits for the next changes. An idle cluster advances the cursor several times per second, with no commands.
     *
     * @return empty if no replica has advanced within {@code timeout}; the subscription stays usable
     * @throws CursorExpiredException if every endpoint reports so; one that does not answer may still retain the
     *     cursor. A further call tries all of them again.
     * @throws IllegalArgumentException if the cursor is malformed or belongs to another cluster
     * @throws io.grpc.StatusRuntimeException if a replica denies access and no other advances the cursor
     */
    public Optional<Changes> pollChanges(Duration timeout) throws CursorExpiredException, InterruptedException {
        if (loopGroup.isShuttingDown()) {
            throw new IllegalStateException("the subscription is closed");
        }
        long startNanos = System.nanoTime();
        long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
        while (true) {
            long nowNanos = System.nanoTime();
            long remainingNanos = timeoutNanos - (nowNanos - startNanos);
            if (retryAtNanos - nowNanos > 0) {
                TimeUnit.NANOSECONDS.sleep(Math.min(remainingNanos, retryAtNanos - nowNanos));
            } else {
                try {
                    Changes changes = readChanges(call != null ? call : startCall(), remainingNanos);
                    if (changes != null) {
                        return Optional.of(changes);
                    }
                } catch (StatusException e) {
                    handleFailure(e.getStatus());
                    // Starts the next call now, because the next poll may be much later.
                    continue;
                }
            }
            if (System.nanoTime() - startNanos >= timeoutNanos) {
                return Optional.empty();
            }
        }
    }

    /** Returns the cursor of the last changes, or else the one given to the constructor, or else an empty string. */
    public String getCursor() {
        return cursor;
    }

    /** Returns why the subscription last changed its replica, for a message after a timeout. */
    public String getLastFailure() {
        return expiredEndpoints.isEmpty() ? lastFailure : describePartialExpiry() + "; " + lastFailure;
    }

    private String describePartialExpiry() {
        return "the cursor has expired on " + expiredEndpoints.cardinality() + " of "
                + options.endpoints().size() + " replicas, and " + formatEndpoint(expiredEndpoints.nextClearBit(0))
                + " may still retain it";
    }

    private String formatEndpoint(int index) {
        Endpoint endpoint = options.endpoints().get(index);
        return endpoint.host() + ":" + endpoint.port();
    }

    private FeedCall startCall() {
        lag.startCall();
        call = new FeedCall(
                ChannelFactory.createChannel(
                        options.endpoints().get(endpointIndex), options.credentials(), loopGroup.next()),
                cursor);
        return call;
    }

    /** Returns null if no batch with a cursor has arrived. It may do so before {@code timeoutNanos}. */
    private @Nullable Changes readChanges(FeedCall currentCall, long timeoutNanos)
            throws StatusException, InterruptedException {
        // The clock is read before the queue, so a batch that arrived before a deadline is never dropped.
        long nowNanos = currentCall.readClockNanos();
        long silenceDeadlineNanos =
                currentCall.getLastByteNanos() + options.attemptTimeout().toNanos();
        long deadlineNanos = options.endpoints().size() == 1
                ? silenceDeadlineNanos
                : Math.min(silenceDeadlineNanos, lag.getDeadlineNanos());
        for (FeedCall.ReceivedBatch received = currentCall.pollBatch(Math.min(timeoutNanos, deadlineNanos - nowNanos));
                received != null;
                received = currentCall.pollBatch(0)) {
            continuedBatches.add(received.batch());
            if (!received.batch().getCursor().isEmpty()) {
                lag.recordCursor(received.batch(), received.arrivalNanos());
                return advanceCursor(received.batch().getCursor());
            }
        }
        if (nowNanos < deadlineNanos) {
            return null;
        }
        if (currentCall.hasIncompleteChanges()) {
            lag.doubleLimit();
        }
        throw Status.DEADLINE_EXCEEDED
                .withDescription(
                        nowNanos < silenceDeadlineNanos ? "the feed falls behind" : "the feed does not advance")
                .asException();
    }

    private Changes advanceCursor(String newCursor) {
        Changes changes = new Changes(continuedBatches, newCursor);
        continuedBatches.clear();
        expiredEndpoints.clear();
        accessDenial = null;
        isPartialExpiryLogged = false;
        failureCount = 0;
        cursor = newCursor;
        return changes;
    }

    private void handleFailure(Status status) throws CursorExpiredException {
        closeCall();
        lastFailure = formatEndpoint(endpointIndex) + ": " + status.getCode() + ": " + status.getDescription();
        if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
            throw new IllegalArgumentException(status.getDescription());
        }
        if (SeatReader.PERMANENT_FAILURES.contains(status.getCode())) {
            accessDenial = status;
        }
        expiredEndpoints.set(endpointIndex, status.getCode() == Status.Code.OUT_OF_RANGE);
        int endpointCount = options.endpoints().size();
        endpointIndex = (endpointIndex + 1) % endpointCount;
        failureCount++;
        boolean isRoundComplete = failureCount % endpointCount == 0;
        if (isRoundComplete) {
            retryAtNanos = System.nanoTime()
                    + Backoff.computeDelayNanos(failureCount / endpointCount, 0, ThreadLocalRandom.current());
        }
        if (expiredEndpoints.cardinality() == endpointCount) {
            expiredEndpoints.clear();
            throw new CursorExpiredException(String.valueOf(status.getDescription()));
        }
        if (isRoundComplete) {
            reportFailedRound();
        }
    }

    private void reportFailedRound() {
        Status denial = accessDenial;
        accessDenial = null;
        if (denial != null) {
            throw denial.asRuntimeException();
        }
        if (!expiredEndpoints.isEmpty() && !isPartialExpiryLogged) {
            isPartialExpiryLogged = true;
            LOGGER.log(Level.WARNING, "The change feed waits: {0}", describePartialExpiry());
        }
    }

    private void closeCall() {
        if (call != null) {
            call.close();
        }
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
