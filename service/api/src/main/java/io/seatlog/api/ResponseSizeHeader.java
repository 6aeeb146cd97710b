package io.seatlog.api;

import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/** Sends the size of a unary response as a header, because gRPC tells a client that size only after the transfer. */
public final class ResponseSizeHeader implements ServerInterceptor {
    public static final Metadata.Key<String> KEY =
            Metadata.Key.of("seatlog-response-bytes", Metadata.ASCII_STRING_MARSHALLER);

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata requestHeaders, ServerCallHandler<Q, R> next) {
        var responseHeaders = new Metadata();
        return next.startCall(
                new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
                    @Override
                    public void sendHeaders(Metadata headers) {
                        responseHeaders.merge(headers);
                    }

                    @Override
                    public void sendMessage(R response) {
                        responseHeaders.put(KEY, Integer.toString(((MessageLite) response).getSerializedSize()));
                        super.sendHeaders(responseHeaders);
                        super.sendMessage(response);
                    }
                },
                requestHeaders);
    }
}
