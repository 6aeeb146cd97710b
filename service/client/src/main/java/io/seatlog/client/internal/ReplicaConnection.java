package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.internal.ReplicaChannel.Stream;
import java.lang.System.Logger.Level;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The command stream and status probes of one replica. Confined to the event loop. */
public final class ReplicaConnection {
    interface Listener {
        /** @param results an encoded ResultBatch */
        void onResults(ReplicaConnection replica, ByteString results);

        /** No further answer will come for the attempts on {@code replica}. */
        void onStreamClosed(ReplicaConnection replica);

        void onProbeCompleted();
    }

    private static final System.Logger LOGGER = System.getLogger("io.seatlog.client.BatchClient");
    private static final long HEALTHY_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNHEALTHY_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** The first probe includes connection setup, so the next ones follow at once to measure the round trip. */
    private static final int INITIAL_PROBE_COUNT = 3;

    /** The stream takes no further batch while this much waits for the socket or the flow control window. */
    private static final int MAX_UNSENT_BYTES = 4 << 20;

    /** The index in {@link ClientOptions#endpoints}. */
    public final int index;

    /** This replica's bit in a set of tried replicas. */
    public final long bit;

    final ReplicaHealth health = new ReplicaHealth();
    final AttemptTable attempts = new AttemptTable();

    private final Endpoint endpoint;
    private final ClientOptions options;
    private final TaskScheduler scheduler;
    private final Listener listener;
    private final ReplicaChannel channel;
    private @Nullable Stream stream;
    private long lastExecutedNanos;
    private long lastOverloadedNanos;
    private long lastWritableNanos;
    private long lastProbeAnswerNanos;
    private long lastProbeEndNanos;
    /** Bytes that have entered the emulated delay since the last tick. The stream cannot count them as unsent. */
    private long delayedBytes;

    private int initialProbesLeft = INITIAL_PROBE_COUNT;
    private boolean streamEstablished;
    private boolean probing;

    ReplicaConnection(
            int index, ClientOptions options, TaskScheduler scheduler, ReplicaChannel channel, Listener listener) {
        this.index = index;
        this.bit = 1L << index;
        this.endpoint = options.endpoints().get(index);
        this.options = options;
        this.scheduler = scheduler;
        this.listener = listener;
        this.channel = channel;
        lastExecutedNanos = scheduler.getTimeNanos() - options.silenceTimeout().toNanos();
        lastOverloadedNanos = lastExecutedNanos;
    }

    public boolean hasCompletedInitialProbes() {
        return initialProbesLeft == 0;
    }

    /** Only executed answers count: a replica without a quorum refuses new commands while it holds older ones. */
    boolean isExecuting(long nowNanos) {
        return nowNanos - lastExecutedNanos < options.silenceTimeout().toNanos();
    }

    boolean isOverloaded(long nowNanos) {
        return nowNanos - lastOverloadedNanos < options.silenceTimeout().toNanos();
    }

    boolean isCongested() {
        return stream != null && streamEstablished && (!stream.isWritable() || delayedBytes >= MAX_UNSENT_BYTES);
    }

    void recordExecuted(long nowNanos) {
        lastExecutedNanos = nowNanos;
    }

    void recordOverloaded(long nowNanos) {
        lastOverloadedNanos = nowNanos;
    }

    void sendCommands(ByteString commands) {
        if (!endpoint.emulatedRoundTrip().isZero()) {
            delayedBytes += commands.size();
        }
        if (stream != null) {
            stream.sendCommands(commands);
        }
    }

    /** Sends a probe if one is due, and replaces a stream that has stopped working. */
    void maintainConnection(long nowNanos) {
        delayedBytes = 0;
        if (stream != null) {
            if (stream.isWritable()) {
                lastWritableNanos = nowNanos;
            }
            // Ends a stream that the replica does not read, and a TCP connection whose peer has lost power.
            long timeoutNanos = Math.max(options.requestTimeout().toNanos(), 3 * PROBE_TIMEOUT_NANOS);
            boolean unresponsive = nowNanos - lastProbeAnswerNanos > timeoutNanos && !isExecuting(nowNanos);
            if (unresponsive || nowNanos - lastWritableNanos > timeoutNanos) {
                closeStream("the replica does not read or answer");
                channel.resetConnection();
            }
        }
        long intervalNanos = health.getState() == ReplicaHealth.State.HEALTHY
                ? HEALTHY_PROBE_INTERVAL_NANOS
                : UNHEALTHY_PROBE_INTERVAL_NANOS;
        if (!probing && (initialProbesLeft > 0 || nowNanos - lastProbeEndNanos >= intervalNanos)) {
            sendProbe();
        }
    }

    private void sendProbe() {
        probing = true;
        long startNanos = scheduler.getTimeNanos();
        channel.requestStatus(
                PROBE_TIMEOUT_NANOS, status -> handleProbeAnswer(status, startNanos), this::handleProbeFailure);
    }

    private void handleProbeAnswer(ReplicaStatus status, long startNanos) {
        long nowNanos = scheduler.getTimeNanos();
        lastProbeAnswerNanos = nowNanos;
        health.recordRoundTrip(nowNanos - startNanos);
        if (stream == null) {
            openStream(nowNanos);
        }
        // An overloaded replica still executes what it admits; moving all its traffic would overload the next.
        if (status.getReady() || status.getState().equals("OVERLOADED")) {
            health.recordReady(nowNanos);
        } else {
            health.recordNotReady();
        }
        initialProbesLeft = Math.max(0, initialProbesLeft - 1);
        completeProbe(nowNanos);
        if (initialProbesLeft > 0) {
            sendProbe();
        }
    }

    private void handleProbeFailure() {
        long nowNanos = scheduler.getTimeNanos();
        if (!isExecuting(nowNanos)) {
            health.recordUnreachable();
        }
        initialProbesLeft = 0;
        completeProbe(nowNanos);
    }

    private void completeProbe(long nowNanos) {
        probing = false;
        lastProbeEndNanos = nowNanos;
        listener.onProbeCompleted();
    }

    private void openStream(long nowNanos) {
        streamEstablished = false;
        lastWritableNanos = nowNanos;
        stream = channel.openStream(MAX_UNSENT_BYTES, new ReplicaChannel.StreamListener() {
            @Override
            public void onWritable() {
                lastWritableNanos = scheduler.getTimeNanos();
                streamEstablished = true;
            }

            @Override
            public void onResults(ByteString results) {
                listener.onResults(ReplicaConnection.this, results);
            }

            @Override
            public void onClosed(String reason) {
                closeStream(reason);
            }
        });
    }

    void closeStream(String reason) {
        if (stream != null) {
            LOGGER.log(Level.DEBUG, "Stream to {0} closed: {1}", endpoint, reason);
            stream.cancelStream(reason);
            stream = null;
            health.recordUnreachable();
            listener.onStreamClosed(this);
        }
    }

    /** Returns true if the replica can be sent commands. */
    public boolean isReachable() {
        return stream != null && health.getState() != ReplicaHealth.State.UNREACHABLE;
    }
}
