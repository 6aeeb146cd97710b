package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.StreamState;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.internal.ReplicaChannel.Stream;
import java.lang.System.Logger.Level;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The stream to one replica, with its pings and credits. Confined to the event loop. */
public final class ReplicaConnection {
    interface Listener {
        /** @param results an encoded ResultBatch */
        void onResults(ReplicaConnection replica, ByteString results, boolean isCurrentStream);

        /** Another stream follows. The attempts on {@code replica} may still be answered. */
        void onStreamReplaced(ReplicaConnection replica);

        /** No further answer will come for the attempts on {@code replica}. */
        void onStreamClosed(ReplicaConnection replica);
    }

    /** The interval between attempts to connect, and between pings of a replica that advises hedging. */
    static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final System.Logger LOGGER = System.getLogger("io.seatlog.client.BatchClient");
    private static final long IDLE_PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_STREAM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

    /** After this silence, TCP retransmits too rarely to notice a repaired link in time, so a second connection is tried. */
    private static final long STANDBY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final String REPLACEMENT_REASON = "another stream has replaced it";

    /** The index in {@link ClientOptions#endpoints}, or a higher one for a new member. */
    public final int index;

    /** This replica's bit in a set of tried replicas. */
    public final long bit;

    final ReplicaHealth health = new ReplicaHealth();
    final RoundTripEstimator roundTrip = new RoundTripEstimator();
    final AttemptTable attempts = new AttemptTable();
    final AnswerRate answerRate;
    /** Per outstanding unary call, the task that hedges it. */
    final Set<Runnable> unaryHedges = new LinkedHashSet<>();

    private final SilenceDetector silence = new SilenceDetector();
    private final CongestionDetector congestion;
    private final Endpoint endpoint;
    private final TaskScheduler scheduler;
    private final Listener listener;
    private final ReplicaChannel channel;
    private final long pingDelayNanos;
    private final long pingTimeoutNanos;
    private final long streamTimeoutNanos;
    private final long attemptTimeoutNanos;
    /** A ping holds its send time relative to this, which is never 0. */
    private final long originNanos;

    private @Nullable Stream stream;
    private @Nullable Stream standby;
    private @Nullable Stream replaced;
    private long standbyDueNanos;
    private long replacedUntilNanos;
    private @Nullable String accessDenial;
    private HedgeWindow hedgeWindow;
    private long reconnectNanos;
    /** The send time of the latest message that the replica has answered. */
    private long deliveredThroughNanos;
    /** One attempt timeout after the last late pong. */
    private long linkDelayEndNanos;

    private long lastPingNanos;
    private long backlogThroughNanos;
    private long usedCredits;
    private long creditLimit;
    private int unreportedRefusalCount;
    private long commitLatencyNanos;

    ReplicaConnection(
            int index,
            Endpoint endpoint,
            ClientOptions options,
            TaskScheduler scheduler,
            ReplicaChannel channel,
            CongestionDetector congestion,
            Listener listener) {
        this.index = index;
        this.bit = 1L << index;
        this.endpoint = endpoint;
        this.scheduler = scheduler;
        this.listener = listener;
        this.channel = channel;
        this.congestion = congestion;
        pingDelayNanos = Math.min(options.silenceTimeout().toNanos() * 3 / 8, POLL_INTERVAL_NANOS);
        pingTimeoutNanos = options.silenceTimeout().toNanos() - pingDelayNanos;
        streamTimeoutNanos = Math.max(options.requestTimeout().toNanos(), MIN_STREAM_TIMEOUT_NANOS);
        attemptTimeoutNanos = options.attemptTimeout().toNanos();
        reconnectNanos = scheduler.getTimeNanos();
        standbyDueNanos = reconnectNanos;
        answerRate = new AnswerRate(reconnectNanos);
        originNanos = reconnectNanos - 1;
        deliveredThroughNanos = originNanos;
        linkDelayEndNanos = originNanos;
        lastPingNanos = originNanos;
        backlogThroughNanos = originNanos;
        hedgeWindow = new HedgeWindow(reconnectNanos);
    }

    /** Returns true if the replica is ready and its stream is writable. */
    boolean canSend() {
        return stream != null && health.isReady() && stream.isWritable();
    }

    /** A replica grants credits only while it serves, so one that also advises hedging is slow but works. */
    boolean canSendDespiteAdvice() {
        return stream != null && health.isReachable() && hasCredits() && stream.isWritable();
    }

    /** Returns null unless the last stream ended because of the credentials. */
    @Nullable
    String getAccessDenial() {
        return accessDenial;
    }

    boolean hasCredits() {
        return usedCredits < creditLimit;
    }

    /** Returns 0 if the replica has not reported one. */
    long getCommitLatencyNanos() {
        return commitLatencyNanos;
    }

    /** Requires {@link #canSend} or {@link #canSendDespiteAdvice}. */
    void sendAttempt(Attempt attempt, boolean mayHaveExecuted) {
        attempts.addAttempt(attempt);
        if (!mayHaveExecuted) {
            usedCredits += attempt.indexes.length;
        }
        Objects.requireNonNull(stream)
                .sendCommands(
                        attempt.batch.encodeCommands(attempt.indexes, attempt.getFirstSequence(), mayHaveExecuted));
    }

    /** The next ping reports them, so that the replica's metrics show an overload that never reaches it. */
    void recordLocalRefusals(int commandCount) {
        unreportedRefusalCount += commandCount;
    }

    /** Records an answer to the message that was sent at {@code sentNanos}. */
    void recordDelivery(long sentNanos, long nowNanos) {
        congestion.recordDelivery(sentNanos, nowNanos);
        if (sentNanos - deliveredThroughNanos > 0) {
            deliveredThroughNanos = sentNanos;
        }
    }

    boolean hasDeliveryAfter(long sentNanos) {
        return deliveredThroughNanos - sentNanos > 0;
    }

    /** Returns true if {@code attempt} may be in transit, or may have just left a queue and not had time to execute. */
    boolean mayBeDelayedByLink(Attempt attempt, long nowNanos) {
        return stream != null && (!hasDeliveryAfter(attempt.sentNanos) || nowNanos - linkDelayEndNanos < 0);
    }

    /**
     * Pings even while answers arrive, so that {@link #mayBeDelayedByLink} is false for an attempt that only waits in the
     * replica. Requires a ready replica.
     */
    void sendDeliveryPingIfDue(long nowNanos) {
        if (attempts.findOldestActiveAttempt() != null && nowNanos - lastPingNanos >= attemptTimeoutNanos / 4) {
            writePing(nowNanos);
        }
    }

    HedgeWindow getHedgeWindow() {
        return hedgeWindow;
    }

    /** Counts a hedge that is about to be sent, and sends the ping that starts a paced round. */
    void prepareHedge(int commandCount, boolean isPaced, long answersPerSecond, long nowNanos) {
        if (isPaced && hedgeWindow.isRoundEmpty()) {
            hedgeWindow.startPacedRound(nowNanos, answersPerSecond);
            writePing(nowNanos);
        }
        hedgeWindow.recordHedge(commandCount);
    }

    /** Sends the ping that measures the hedges since the last call, if there were any. */
    void endHedgeRound(long nowNanos) {
        if (hedgeWindow.isPingDue()) {
            // The added nanosecond distinguishes it from a ping of the same tick that precedes the hedges.
            hedgeWindow.recordPing(nowNanos + 1);
            writePing(nowNanos + 1);
        }
    }

    /** Makes the replica backlogged until it has received all that was sent so far. */
    void recordBacklog(long nowNanos) {
        backlogThroughNanos = nowNanos;
    }

    /** New commands avoid a backlogged replica, since that adds no bytes to the uplink. */
    boolean isBacklogged(long nowNanos) {
        Attempt oldest = attempts.findOldestActiveAttempt();
        return backlogThroughNanos - deliveredThroughNanos > 0
                || (oldest != null && nowNanos - oldest.sentNanos >= attemptTimeoutNanos);
    }

    /** Records the arrival of a ResultBatch, and its state if it has one. */
    void recordMessage(@Nullable StreamState state, long nowNanos) {
        silence.recordMessage(nowNanos);
        accessDenial = null;
        if (state == null) {
            return;
        }
        creditLimit = state.getCreditLimit();
        commitLatencyNanos = TimeUnit.MICROSECONDS.toNanos(state.getCommitLatencyUs());
        if (state.getHedgingAdvised()) {
            health.recordHedgingAdvice(nowNanos);
        } else {
            health.recordReady(nowNanos);
            if (!hasCredits()) {
                congestion.recordOverload(nowNanos);
            }
        }
        if (state.getPong() != 0) {
            long sentNanos = originNanos + state.getPong();
            recordDelivery(sentNanos, nowNanos);
            if (nowNanos - sentNanos >= attemptTimeoutNanos / 2) {
                linkDelayEndNanos = nowNanos + attemptTimeoutNanos;
            }
            if (!hedgeWindow.recordPong(sentNanos, roundTrip.getRoundTripNanos(), nowNanos)) {
                roundTrip.recordSample(nowNanos - sentNanos);
            }
            if (!roundTrip.hasEnoughSamples()) {
                sendPing(nowNanos);
            }
        }
    }

    /**
     * Opens or replaces the stream, sends a ping if one is due, and detects silence.
     *
     * @param hasWaitingCommands whether the client holds commands that it cannot send
     * @param silenceExtensionNanos added to the silence timeout
     */
    void maintainStream(long nowNanos, boolean hasWaitingCommands, long silenceExtensionNanos) {
        if (stream == null) {
            if (nowNanos - reconnectNanos >= 0) {
                openStream(nowNanos);
            }
            return;
        }
        silence.recordTick(nowNanos);
        if (nowNanos - replacedUntilNanos >= 0) {
            cancelReplacedStream();
        }
        if (silence.isPingOverdue(streamTimeoutNanos)) {
            // TCP takes minutes to notice that its peer has lost power.
            closeStream("the replica does not read or answer");
            channel.resetConnection();
        } else if (health.isReachable() && detectSilence(nowNanos, silenceExtensionNanos)) {
            LOGGER.log(Level.DEBUG, "{0} is silent", endpoint);
            health.recordUnreachable(nowNanos);
        } else if (silence.isPingOverdue(STANDBY_DELAY_NANOS) && nowNanos - standbyDueNanos >= 0) {
            openStandby(nowNanos);
        } else if (silence.isPingDue(nowNanos, getPingIntervalNanos(hasWaitingCommands))) {
            sendPing(nowNanos);
        }
    }

    private boolean detectSilence(long nowNanos, long extensionNanos) {
        long timeoutNanos = pingTimeoutNanos + roundTrip.getRoundTripNanos();
        if (!silence.isPingOverdue(timeoutNanos + extensionNanos)) {
            return false;
        }
        if (attempts.findOldestActiveAttempt() != null) {
            congestion.recordSilence(bit, nowNanos);
        }
        // An answer to a later message shows that the ping is no longer in the link's queue.
        return !congestion.isCongested(nowNanos)
                || (silence.isPingOverdue(timeoutNanos + congestion.getSilenceExtensionNanos(nowNanos))
                        && congestion.hasDeliveryAfter(silence.getPingNanos()));
    }

    private long getPingIntervalNanos(boolean hasWaitingCommands) {
        if (unreportedRefusalCount > 0) {
            return 0;
        }
        if (!health.isReady()) {
            return POLL_INTERVAL_NANOS;
        }
        boolean isNeeded = attempts.findOldestActiveAttempt() != null
                || !unaryHedges.isEmpty()
                || (hasWaitingCommands && !hasCredits());
        return isNeeded ? pingDelayNanos : IDLE_PING_INTERVAL_NANOS;
    }

    private void sendPing(long nowNanos) {
        silence.recordPing(nowNanos);
        writePing(nowNanos);
    }

    private void writePing(long sentNanos) {
        lastPingNanos = sentNanos;
        Objects.requireNonNull(stream)
                .sendCommands(CommandBatch.newBuilder()
                        .setPing(sentNanos - originNanos)
                        .setRefusedCount(unreportedRefusalCount)
                        .build()
                        .toByteString());
        unreportedRefusalCount = 0;
    }

    private void openStream(long nowNanos) {
        selectStream(new OpenStream().stream, nowNanos);
        sendPing(nowNanos);
    }

    private void selectStream(Stream newStream, long nowNanos) {
        usedCredits = 0;
        hedgeWindow = new HedgeWindow(nowNanos);
        stream = newStream;
    }

    private void openStandby(long nowNanos) {
        cancelStandby("the replica does not answer");
        standbyDueNanos = nowNanos + STANDBY_DELAY_NANOS;
        channel.resetConnection();
        standby = new OpenStream().stream;
        standby.sendCommands(CommandBatch.newBuilder()
                .setPing(nowNanos - originNanos)
                .build()
                .toByteString());
    }

    private void cancelStandby(String reason) {
        if (standby != null) {
            standby.cancelStream(reason);
            standby = null;
        }
    }

    /** The silent stream may only be slow, so it stays open for its answers. Of two such streams, the older has sent more. */
    private void promoteStandby(Stream promoted) {
        long nowNanos = scheduler.getTimeNanos();
        if (replaced == null) {
            replaced = stream;
            replacedUntilNanos = nowNanos + streamTimeoutNanos;
        } else {
            Objects.requireNonNull(stream).cancelStream(REPLACEMENT_REASON);
        }
        standby = null;
        stream = null;
        health.recordUnreachable(nowNanos);
        listener.onStreamReplaced(this);
        selectStream(promoted, nowNanos);
    }

    private void cancelReplacedStream() {
        if (replaced != null) {
            replaced.cancelStream(REPLACEMENT_REASON);
            replaced = null;
        }
    }

    void closeStream(String reason) {
        if (stream != null) {
            LOGGER.log(Level.DEBUG, "Stream to {0} closed: {1}", endpoint, reason);
            stream.cancelStream(reason);
            stream = null;
            cancelStandby(reason);
            cancelReplacedStream();
            long nowNanos = scheduler.getTimeNanos();
            reconnectNanos = nowNanos + POLL_INTERVAL_NANOS;
            health.recordUnreachable(nowNanos);
            listener.onStreamClosed(this);
        }
    }

    /** Passes on the events of a stream according to its current role. */
    private final class OpenStream implements ReplicaChannel.StreamListener {
        final Stream stream = channel.openStream(this);

        @Override
        public void onResults(ByteString results) {
            if (stream.equals(standby)) {
                promoteStandby(stream);
            } else if (isCurrent()) {
                cancelStandby("the replica has answered");
            }
            listener.onResults(ReplicaConnection.this, results, isCurrent());
        }

        @Override
        public void onClosed(String reason) {
            closeWithDenial(reason, null);
        }

        @Override
        public void onAccessDenied(String reason) {
            closeWithDenial(reason, reason);
        }

        private void closeWithDenial(String reason, @Nullable String denial) {
            if (isCurrent()) {
                accessDenial = denial;
                closeStream(reason);
            } else if (stream.equals(standby)) {
                cancelStandby(reason);
                standbyDueNanos = scheduler.getTimeNanos() + POLL_INTERVAL_NANOS;
            } else {
                cancelReplacedStream();
            }
        }

        private boolean isCurrent() {
            return stream.equals(ReplicaConnection.this.stream);
        }
    }
}
