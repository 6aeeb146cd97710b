package io.seatlog.client;

import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.channel.EventLoopGroup;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.WatchRequest.FailedCommands;
import io.seatlog.client.internal.Backoff;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change feed: every successful command once, with no gaps, even across failovers. The failed ones are
 * included as long as any replica that answers retains them. Not thread-safe.
 *
 * <p>It starts at the first endpoint. When a replica fails, sends nothing for {@link ClientOptions#attemptTimeout}, or
 * falls behind by that much, it continues on the next. A call that has delivered nothing is hedged sooner. It has its own
 * connection, so that the feed does not delay the results of commands.
 */
public final class FeedSubscription implements AutoCloseable {
    private static final System.Logger LOGGER = System.getLogger("io.seatlog.client.FeedSubscription");
    /** A wait that lasts over twice this long means that the process was paused. */
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final String LAG_DESCRIPTION = "the feed falls behind";

    private final ClientOptions options;
    private final FeedQuery query;
    private final EventLoopGroup loopGroup = ChannelFactory.createEventLoopGroup();
    private final FeedLagDetector lag;
    private final FeedCallSelector selector;
    private final LongSupplier pollClock;
    /** The batches of the current call that wait for one with a cursor. */
    private final List<ChangeBatch> continuedBatches = new ArrayList<>();
    /** The endpoints whose last answer for {@link #cursor} was OUT_OF_RANGE. */
    private final BitSet expiredEndpoints = new BitSet();
    /** The endpoints whose last answer was UNIMPLEMENTED, as that of a read replica with --no-feed is. */
    private final BitSet endpointsWithoutFeed = new BitSet();

    private @Nullable FeedCall call;
    private String cursor;
    /** Whether calls reject a replica that lacks failed commands, since another may have them. */
    private boolean needsFailedCommands;

    private int nextEndpointIndex;
    /** The failed calls since the cursor last advanced. A round is one call per endpoint. */
    private int failureCount;

    private long retryAtNanos = System.nanoTime();
    private @Nullable Status accessDenial;
    private String expiryDescription = "";
    private boolean isPartialExpiryLogged;
    private boolean isReplaying;
    private String lastFailure = "no replica has answered";

    /** Starts at the first {@link #pollChanges}, whose result has a cursor and no commands. */
    public FeedSubscription(ClientOptions options) {
        this(options, "");
    }

    /** Starts after {@code cursor}, from {@link Changes#cursor} or {@link SeatMap#getCursor} of any replica. */
    public FeedSubscription(ClientOptions options, String cursor) {
        this(options, FeedQuery.startAfter(cursor));
    }

    /** Unless {@code query} has a cursor, the first result has a cursor and no commands. */
    public FeedSubscription(ClientOptions options, FeedQuery query) {
        this(options, query, System::nanoTime);
    }

    /** @param pollClock measures the timeout of {@link #pollChanges}, in nanoseconds */
    FeedSubscription(ClientOptions options, FeedQuery query, LongSupplier pollClock) {
        this.query = query;
        this.options = options;
        this.pollClock = pollClock;
        selector = new FeedCallSelector(options, loopGroup);
        cursor = query.request.getCursor();
        needsFailedCommands = selectsFailedCommands();
        lag = new FeedLagDetector(options.attemptTimeout().toNanos());
    }

    /**
     * Waits for the next changes. An idle cluster advances the cursor several times per second, with no commands.
     *
     * @return empty if no replica has advanced within {@code timeout}, which excludes pauses of this process; the
     *     subscription stays usable
     * @throws CursorExpiredException if every endpoint with a feed reports so; one that does not answer may still retain the
     *     cursor. A further call tries all of them again.
     * @throws IllegalArgumentException if the cursor is malformed or belongs to another cluster
     * @throws io.grpc.StatusRuntimeException if a replica denies access or has no trusted certificate, and no other advances the cursor
     */
    public Optional<Changes> pollChanges(Duration timeout) throws CursorExpiredException, InterruptedException {
        if (loopGroup.isShuttingDown()) {
            throw new IllegalStateException("the subscription is closed");
        }
        long remainingNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
        long previousNanos = pollClock.getAsLong();
        isReplaying = false;
        while (true) {
            long waitNanos = Math.min(remainingNanos, MAX_WAIT_NANOS);
            long backoffNanos = retryAtNanos - System.nanoTime();
            if (backoffNanos > 0) {
                TimeUnit.NANOSECONDS.sleep(Math.min(waitNanos, backoffNanos));
            } else if (call == null) {
                selectCall(waitNanos);
                waitNanos = 0;
            }
            FeedCall currentCall = call;
            if (currentCall != null) {
                selector.queryMembersIfDue(currentCall, EndpointSlots.QUERY_INTERVAL);
                try {
                    Changes changes = readChanges(currentCall, waitNanos);
                    if (changes != null) {
                        return Optional.of(changes);
                    }
                } catch (StatusException e) {
                    closeCall();
                    handleFailure(currentCall.endpointIndex, e.getStatus());
                }
            }
            long nowNanos = pollClock.getAsLong();
            remainingNanos -= Math.min(nowNanos - previousNanos, 2 * MAX_WAIT_NANOS);
            previousNanos = nowNanos;
            if (remainingNanos <= 0) {
                return Optional.empty();
            }
        }
    }

    /** Whether a replica has worked on {@link FeedQuery#withExpiries} during the last poll, so that a timeout is no failure. */
    public boolean isReplaying() {
        return isReplaying;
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
                + selector.getSlots().getCount() + " replicas, and "
                + formatEndpoint(streamEndpointsWithFeed()
                        .filter(index -> !expiredEndpoints.get(index))
                        .findFirst()
                        .orElse(0))
                + " may still retain it";
    }

    private IntStream streamEndpointsWithFeed() {
        EndpointSlots slots = selector.getSlots();
        return IntStream.range(0, slots.getCount())
                .filter(index -> !endpointsWithoutFeed.get(index) && !slots.isRemoved(index));
    }

    private String formatEndpoint(int index) {
        Endpoint endpoint = selector.getSlots().getEndpoint(index);
        return endpoint.host() + ":" + endpoint.port();
    }

    /** Sets {@link #call} if a replica has responded. It may return before {@code timeoutNanos}. */
    private void selectCall(long timeoutNanos) throws CursorExpiredException, InterruptedException {
        startAttemptIfDue();
        selector.awaitCallEvent(timeoutNanos);
        call = selector.pollRespondingCall();
        if (call != null) {
            lag.startCall(call.getFirstByteNanos());
            nextEndpointIndex = (call.endpointIndex + 1) % selector.getSlots().getCount();
            return;
        }
        for (FeedCall failed = selector.pollFailedAttempt(); failed != null; failed = selector.pollFailedAttempt()) {
            handleFailure(failed.endpointIndex, failed.getFailure());
        }
    }

    private void startAttemptIfDue() {
        int endpointCount = selector.getSlots().getCount();
        boolean hasUntriedEndpoint = failureCount % endpointCount + selector.getAttemptCount() < endpointCount;
        if (hasUntriedEndpoint && selector.isAttemptDue()) {
            selector.startAttempt(nextEndpointIndex, createRequest());
            nextEndpointIndex = (nextEndpointIndex + 1) % endpointCount;
        }
    }

    private boolean selectsFailedCommands() {
        return query.request.getFailedCommands() != FailedCommands.FAILED_COMMANDS_NONE;
    }

    private WatchRequest createRequest() {
        WatchRequest.Builder request = query.request.toBuilder();
        if (!cursor.isEmpty()) {
            request.clearFrom().setCursor(cursor);
        }
        if (needsFailedCommands) {
            request.setFailedCommands(FailedCommands.FAILED_COMMANDS_ALL);
        }
        return request.build();
    }

    /** Returns null if no batch with a cursor has arrived. It may do so before {@code timeoutNanos}. */
    private @Nullable Changes readChanges(FeedCall currentCall, long timeoutNanos)
            throws StatusException, CursorExpiredException, InterruptedException {
        // The clock is read before the queue, so a batch that arrived before a deadline is never dropped.
        long nowNanos = currentCall.readClockNanos();
        long silenceDeadlineNanos =
                currentCall.getLastByteNanos() + options.attemptTimeout().toNanos();
        long deadlineNanos = Math.min(silenceDeadlineNanos, getLagDeadlineNanos());
        // One batch per poll would leave a consumer with a fixed cost per poll ever further behind.
        long remainingCursorCount = cursor.isEmpty() ? 1 : currentCall.countQueuedCursors();
        for (FeedCall.ReceivedBatch received = currentCall.pollBatch(Math.min(timeoutNanos, deadlineNanos - nowNanos));
                received != null;
                received = currentCall.pollBatch(0)) {
            if (received.batch().getIsReplaying()) {
                lag.startCall(received.arrivalNanos());
                isReplaying = true;
                return null;
            }
            continuedBatches.add(received.batch());
            if (!received.batch().getCursor().isEmpty()) {
                lag.recordCursor(received.batch(), received.arrivalNanos());
                if (--remainingCursorCount <= 0) {
                    Changes changes = advanceCursor(received.batch().getCursor());
                    // A consumer that works between polls may never find the queue empty.
                    if (received.arrivalNanos() >= getLagDeadlineNanos()) {
                        abandonCall(currentCall, LAG_DESCRIPTION);
                    }
                    return changes;
                }
            }
        }
        if (nowNanos >= deadlineNanos) {
            abandonCall(currentCall, nowNanos < silenceDeadlineNanos ? LAG_DESCRIPTION : "the feed does not advance");
        }
        return null;
    }

    private long getLagDeadlineNanos() {
        return selector.getSlots().getCount() == 1 ? Long.MAX_VALUE : lag.getDeadlineNanos();
    }

    private void abandonCall(FeedCall currentCall, String description) throws CursorExpiredException {
        if (currentCall.hasIncompleteChanges()) {
            lag.doubleLimit();
        }
        closeCall();
        handleFailure(currentCall.endpointIndex, Status.DEADLINE_EXCEEDED.withDescription(description));
    }

    private Changes advanceCursor(String newCursor) {
        Changes changes = new Changes(continuedBatches, newCursor);
        needsFailedCommands = selectsFailedCommands() && !changes.omitsFailedCommands();
        continuedBatches.clear();
        expiredEndpoints.clear();
        endpointsWithoutFeed.clear();
        accessDenial = null;
        isPartialExpiryLogged = false;
        failureCount = 0;
        cursor = newCursor;
        return changes;
    }

    private void handleFailure(int endpointIndex, Status status) throws CursorExpiredException {
        lastFailure = formatEndpoint(endpointIndex) + ": " + status.getCode() + ": " + status.getDescription();
        if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
            throw new IllegalArgumentException(status.getDescription());
        }
        boolean lacksFeed = status.getCode() == Status.Code.UNIMPLEMENTED;
        endpointsWithoutFeed.set(endpointIndex, lacksFeed);
        if (status.getCode() == Status.Code.OUT_OF_RANGE) {
            expiryDescription = String.valueOf(status.getDescription());
        } else if (lacksFeed
                ? streamEndpointsWithFeed().findAny().isEmpty()
                : SeatReader.PERMANENT_FAILURES.contains(status.getCode())) {
            accessDenial = status;
        } else if (ClientCredentials.isCredentialFailure(status)) {
            accessDenial = Status.UNAUTHENTICATED.withDescription(
                    ClientCredentials.describeFailure(selector.getSlots().getEndpoint(endpointIndex), status));
        }
        expiredEndpoints.set(endpointIndex, status.getCode() == Status.Code.OUT_OF_RANGE);
        int endpointCount = selector.getSlots().getCount();
        failureCount++;
        boolean isRoundComplete = failureCount % endpointCount == 0;
        if (needsFailedCommands && !expiredEndpoints.isEmpty() && isRoundComplete) {
            needsFailedCommands = false;
            expiredEndpoints.clear();
            failureCount = 0;
            startAttemptIfDue();
            return;
        }
        if (isRoundComplete) {
            retryAtNanos = System.nanoTime()
                    + Backoff.computeDelayNanos(failureCount / endpointCount, 0, ThreadLocalRandom.current());
        }
        if (!needsFailedCommands
                && (status.getCode() == Status.Code.OUT_OF_RANGE || lacksFeed)
                && !expiredEndpoints.isEmpty()
                && streamEndpointsWithFeed().allMatch(expiredEndpoints::get)) {
            expiredEndpoints.clear();
            throw new CursorExpiredException(expiryDescription);
        }
        if (isRoundComplete) {
            reportFailedRound();
        } else {
            // The next poll may be much later.
            startAttemptIfDue();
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
        selector.closeCalls();
        // The quiet period lets the channel's shutdown tasks run.
        loopGroup.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
    }
}
