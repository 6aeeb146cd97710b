package io.seatlog.api;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Set;

/**
 * Distinguishes a replica's errors from a proxy's. A proxy can fail with any status after it has forwarded a command, so
 * its errors say nothing about the outcome. A server adds the marker, and a client turns an error without it into
 * UNAVAILABLE.
 */
public final class ResponseMarker implements ServerInterceptor, ClientInterceptor {
    /** A header of every HTTP response, and a trailer of every failed gRPC call. */
    public static final String NAME = "seatlog-response";

    public static final String VALUE = "1";

    private static final Metadata.Key<String> KEY = Metadata.Key.of(NAME, Metadata.ASCII_STRING_MARSHALLER);
    /** The client's own transport reports these too, and they are never final. */
    private static final Set<Status.Code> TRANSPORT_FAILURES =
            Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED, Status.Code.CANCELLED);

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
                new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
                    @Override
                    public void close(Status status, Metadata trailers) {
                        if (!status.isOk()) {
                            trailers.put(KEY, VALUE);
                        }
                        super.close(status, trailers);
                    }
                },
                headers);
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new ForwardingClientCallListener.SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                super.onClose(getTrustedStatus(status, trailers), trailers);
                            }
                        },
                        headers);
            }
        };
    }

    private static Status getTrustedStatus(Status status, Metadata trailers) {
        if (status.isOk() || trailers.containsKey(KEY) || TRANSPORT_FAILURES.contains(status.getCode())) {
            return status;
        }
        return Status.UNAVAILABLE
                .withDescription("an error that is not the replica's own: " + status.getCode()
                        + (status.getDescription() == null ? "" : ": " + status.getDescription()))
                .withCause(status.getCause());
    }
}
