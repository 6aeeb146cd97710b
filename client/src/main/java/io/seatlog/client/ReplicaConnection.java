package io.seatlog.client;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The channel, command stream and status probes of one replica. Confined to the event loop. */
final class ReplicaConnection {
    interface Listener {
        /** @param results an encoded ResultBatch */
        void onResults(ReplicaConnection replica, ByteString results);

        /** No further answer will come for the attempts on {@code replica}. */
        void onStreamClosed(ReplicaConnection replica);

        void onProbeCompleted();
    }

    private static final System.Logger LOGGER = System.getLogger(BatchClient.class.getName());
    private static final MethodDescriptor<ByteString, ByteString> SUBMIT_STREAM =
            SeatLogGrpc.getSubmitStreamMethod().toBuilder(
                            new EncodedMessageMarshaller(), new EncodedMessageMarshaller())
                    .build();
    private static final long HEALTHY_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNHEALTHY_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** The first probe includes connection setup, so the next ones follow at once to measure the round trip. */
    private static final int INITIAL_PROBE_COUNT = 3;

    /** The stream takes no further batch while this much waits for the socket or the flow control window. */
    private static final int MAX_UNSENT_BYTES = 4 << 20;

    /** This replica's bit in a set of tried replicas. */
    final long bit;

    final ReplicaHealth health = new ReplicaHealth();
    final AttemptTable attempts = new AttemptTable();

    private final Endpoint endpoint;
    private final ClientOptions options;
    private final EventLoop loop;
    private final Listener listener;
    private final ManagedChannel channel;
    private @Nullable ClientCall<ByteString, ByteString> stream;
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
    private boolean credentialFailureLogged;

    ReplicaConnection(int index, ClientOptions options, EventLoop loop, Listener listener) {
        this.bit = 1L << index;
        this.endpoint = options.endpoints().get(index);
        this.options = options;
        this.loop = loop;
        this.listener = listener;
        channel = ChannelFactory.createChannel(endpoint, options.credentials(), loop);
        lastExecutedNanos = System.nanoTime() - options.silenceTimeout().toNanos();
        lastOverloadedNanos = lastExecutedNanos;
    }

    ManagedChannel getChannel() {
        return channel;
    }

    boolean hasCompletedInitialProbes() {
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
        return stream != null && streamEstablished && (!stream.isReady() || delayedBytes >= MAX_UNSENT_BYTES);
    }

    void recordExecuted(long nowNanos) {
        lastExecutedNanos = nowNanos;
    }

    void recordOverloaded(long nowNanos) {
        lastOverloadedNanos = nowNanos;
    }

    void sendCommands(ByteString commands) {
        ClientCall<ByteString, ByteString> target = stream;
        if (!endpoint.emulatedRoundTrip().isZero()) {
            delayedBytes += commands.size();
        }
        runAfterOneWayDelay(() -> {
            if (target != null && target == stream) {
                target.sendMessage(commands);
            }
        });
    }

    <Q, R> void callUnary(
            MethodDescriptor<Q, R> method,
            Q request,
            long timeoutNanos,
            Consumer<R> onResponse,
            Consumer<Status> onFailure) {
        StreamObserver<R> observer = new StreamObserver<>() {
            private @Nullable R response;

            @Override
            public void onNext(R value) {
                response = value;
            }

            @Override
            public void onError(Throwable error) {
                runAfterOneWayDelay(() -> onFailure.accept(Status.fromThrowable(error)));
            }

            @Override
            public void onCompleted() {
                R value = response;
                if (value == null) {
                    onError(Status.INTERNAL.withDescription("no response").asException());
                } else {
                    runAfterOneWayDelay(() -> onResponse.accept(value));
                }
            }
        };
        runAfterOneWayDelay(() -> ClientCalls.asyncUnaryCall(
                channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)),
                request,
                observer));
    }

    /** Sends a probe if one is due, and replaces a stream that has stopped working. */
    void maintainConnection(long nowNanos) {
        delayedBytes = 0;
        if (stream != null) {
            if (stream.isReady()) {
                lastWritableNanos = nowNanos;
            }
            // Ends a stream that the replica does not read, and a TCP connection whose peer has lost power.
            long timeoutNanos = Math.max(options.requestTimeout().toNanos(), 3 * PROBE_TIMEOUT_NANOS);
            boolean unresponsive = nowNanos - lastProbeAnswerNanos > timeoutNanos && !isExecuting(nowNanos);
            if (unresponsive || nowNanos - lastWritableNanos > timeoutNanos) {
                closeStream("the replica does not read or answer");
                channel.enterIdle();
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
        // Discards gRPC's backoff, which grows to two minutes, and its cached address, which may have moved.
        if (channel.getState(/* requestConnection= */ false) == ConnectivityState.TRANSIENT_FAILURE) {
            channel.enterIdle();
        }
        long startNanos = System.nanoTime();
        callUnary(
                SeatLogGrpc.getGetStatusMethod(),
                GetStatusRequest.getDefaultInstance(),
                PROBE_TIMEOUT_NANOS,
                status -> handleProbeAnswer(status, startNanos),
                this::handleProbeFailure);
    }

    private void handleProbeAnswer(ReplicaStatus status, long startNanos) {
        long nowNanos = System.nanoTime();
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

    private void handleProbeFailure(Status status) {
        long nowNanos = System.nanoTime();
        LOGGER.log(Level.DEBUG, "GetStatus on {0} failed: {1}", endpoint, status);
        if (!credentialFailureLogged && ClientCredentials.isCredentialFailure(status)) {
            credentialFailureLogged = true;
            LOGGER.log(
                    Level.WARNING,
                    "Authentication with {0} failed: {1}",
                    endpoint.host() + ":" + endpoint.port(),
                    Objects.requireNonNullElse(status.getCause(), status.getDescription()));
        }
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
        ClientCall<ByteString, ByteString> call =
                channel.newCall(SUBMIT_STREAM, CallOptions.DEFAULT.withOnReadyThreshold(MAX_UNSENT_BYTES));
        stream = call;
        streamEstablished = false;
        lastWritableNanos = nowNanos;
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(ByteString results) {
                        call.request(1);
                        runIfCurrent(() -> listener.onResults(ReplicaConnection.this, results));
                    }

                    @Override
                    public void onReady() {
                        lastWritableNanos = System.nanoTime();
                        streamEstablished |= call == stream;
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        runIfCurrent(() -> closeStream(status.toString()));
                    }

                    private void runIfCurrent(Runnable task) {
                        runAfterOneWayDelay(() -> {
                            if (call == stream) {
                                task.run();
                            }
                        });
                    }
                },
                new Metadata());
        call.request(64);
    }

    void closeStream(String reason) {
        if (stream != null) {
            LOGGER.log(Level.DEBUG, "Stream to {0} closed: {1}", endpoint, reason);
            stream.cancel(reason, null);
            stream = null;
            health.recordUnreachable();
            listener.onStreamClosed(this);
        }
    }

    /** Returns true if the replica can be sent commands. */
    boolean isReachable() {
        return stream != null && health.getState() != ReplicaHealth.State.UNREACHABLE;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void runAfterOneWayDelay(Runnable task) {
        if (endpoint.emulatedRoundTrip().isZero()) {
            task.run();
        } else {
            loop.schedule(task, endpoint.emulatedRoundTrip().toNanos() / 2, TimeUnit.NANOSECONDS);
        }
    }
}
