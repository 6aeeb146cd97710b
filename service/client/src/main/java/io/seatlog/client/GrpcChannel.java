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
import io.seatlog.client.internal.ReplicaChannel;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** The gRPC channel to one replica, with the emulated delay of its endpoint. Confined to the event loop. */
final class GrpcChannel implements ReplicaChannel {
    private static final System.Logger LOGGER = System.getLogger("io.seatlog.client.BatchClient");

    /** A stream takes no further batch while this much waits for the socket or the flow control window. */
    private static final int MAX_UNSENT_BYTES = 4 << 20;

    private final EndpointSlots slots;
    private final int index;
    private final ClientCredentials credentials;
    private final EventLoop loop;
    private final Runnable onStreamClosed;
    private final MethodDescriptor<ByteString, ByteString> streamMethod;
    private Endpoint endpoint;
    private ManagedChannel channel;
    private boolean credentialFailureLogged;

    GrpcChannel(
            EndpointSlots slots,
            int index,
            ClientCredentials credentials,
            EventLoop loop,
            MethodDescriptor<?, ?> streamMethod,
            Runnable onStreamClosed) {
        this.streamMethod = streamMethod.toBuilder(new EncodedMessageMarshaller(), new EncodedMessageMarshaller())
                .build();
        this.slots = slots;
        this.index = index;
        this.credentials = credentials;
        this.onStreamClosed = onStreamClosed;
        endpoint = slots.getEndpoint(index);
        this.loop = loop;
        channel = ChannelFactory.createChannel(endpoint, credentials, loop, slots);
    }

    boolean isRemoved() {
        return slots.isRemoved(index);
    }

    /** If a new member has taken this index, closes the calls to the removed one. The client retries them. */
    void followEndpoint() {
        if (!slots.getEndpoint(index).equals(endpoint)) {
            ManagedChannel previous = channel;
            endpoint = slots.getEndpoint(index);
            channel = ChannelFactory.createChannel(endpoint, credentials, loop, slots);
            previous.shutdownNow();
        }
    }

    @Override
    public Stream openStream(StreamListener listener) {

        // Discards gRPC's backoff, which grows to two minutes, and its cached address, which may have moved.
        if (channel.getState(/* requestConnection= */ false) == ConnectivityState.TRANSIENT_FAILURE) {
            channel.enterIdle();
        }
        ClientCall<ByteString, ByteString> call =
                channel.newCall(streamMethod, CallOptions.DEFAULT.withOnReadyThreshold(MAX_UNSENT_BYTES));
        GrpcStream stream = new GrpcStream(call, listener);
        call.start(stream, new Metadata());
        call.request(64);
        return stream;
    }

    @Override
    public void resetConnection() {
        channel.enterIdle();
    }

    boolean isConnected() {
        return channel.getState(/* requestConnection= */ false) == ConnectivityState.READY;
    }

    void queryMembersIfDue(Duration interval) {
        slots.queryMembersIfDue(endpoint, channel, interval);
    }

    void closeChannel() {
        channel.shutdownNow();
    }

    /** Returns a task that cancels the call. {@code onBytes} runs whenever a part of the response arrives. */
    <Q, R> Runnable callUnary(
            MethodDescriptor<Q, R> method,
            Q request,
            long timeoutNanos,
            DoubleConsumer onBytes,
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
        ClientCall<Q, R> call = channel.newCall(
                method,
                CallOptions.DEFAULT
                        .withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)
                        .withStreamTracerFactory(new ByteObserver(onBytes)));
        runAfterOneWayDelay(() -> ClientCalls.asyncUnaryCall(call, request, observer));
        return () -> runAfterOneWayDelay(() -> call.cancel("the read has ended", null));
    }

    private String reportCredentialFailure(Status status) {
        String message = ClientCredentials.describeFailure(endpoint, status);
        if (!credentialFailureLogged) {
            credentialFailureLogged = true;
            LOGGER.log(Level.WARNING, message);
        }
        return message;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void runAfterOneWayDelay(Runnable task) {
        if (endpoint.emulatedRoundTrip().isZero()) {
            task.run();
        } else {
            loop.schedule(task, endpoint.emulatedRoundTrip().toNanos() / 2, TimeUnit.NANOSECONDS);
        }
    }

    private final class GrpcStream extends ClientCall.Listener<ByteString> implements Stream {
        private final ClientCall<ByteString, ByteString> call;
        private final StreamListener listener;
        private boolean cancelled;
        /** Bytes in the emulated delay, which gRPC's flow control does not see. */
        private long delayedBytes;

        GrpcStream(ClientCall<ByteString, ByteString> call, StreamListener listener) {
            this.call = call;
            this.listener = listener;
        }

        @Override
        public boolean isWritable() {
            return call.isReady() && delayedBytes < MAX_UNSENT_BYTES;
        }

        @Override
        public void sendCommands(ByteString commands) {
            delayedBytes += commands.size();
            runUnlessCancelled(() -> {
                delayedBytes -= commands.size();
                call.sendMessage(commands);
            });
        }

        @Override
        public void cancelStream(String reason) {
            cancelled = true;
            call.cancel(reason, null);
        }

        @Override
        public void onMessage(ByteString results) {
            call.request(1);
            runUnlessCancelled(() -> listener.onResults(results));
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            onStreamClosed.run();
            if (ClientCredentials.isCredentialFailure(status)) {
                String message = reportCredentialFailure(status);
                runUnlessCancelled(() -> listener.onAccessDenied(message));
            } else {
                runUnlessCancelled(() -> listener.onClosed(status.toString()));
            }
        }

        private void runUnlessCancelled(Runnable task) {
            runAfterOneWayDelay(() -> {
                if (!cancelled) {
                    task.run();
                }
            });
        }
    }
}
