package io.seatlog.server.grpc;

import com.google.common.base.Ascii;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.ForwardingServerCall;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.seatlog.server.submission.StreamCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/**
 * Bounds the requests of a gRPC service after decompression and before parsing, and the input that its errors repeat.
 * See journal/health-check-exhausts-heap.md.
 */
public final class RequestLimits {
    private static final int MAX_DESCRIPTION_CHARACTERS = 512;

    private RequestLimits() {}

    /** A method with a raw marshaller stays as it is, and bounds its messages itself. */
    public static ServerServiceDefinition limitService(GrpcService grpcService) {
        ServerServiceDefinition service = grpcService.definition();
        List<ServerMethodDefinition<?, ?>> methods = service.getMethods().stream()
                .<ServerMethodDefinition<?, ?>>map(method -> limitMethod(method, grpcService.maxRequestBytes()))
                .toList();
        ServiceDescriptor.Builder descriptor = ServiceDescriptor.newBuilder(
                        service.getServiceDescriptor().getName())
                .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
        methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(descriptor.build());
        methods.forEach(definition::addMethod);
        return definition.build();
    }

    private static <R> ServerMethodDefinition<?, R> limitMethod(
            ServerMethodDefinition<?, R> method, int maxRequestBytes) {
        MethodDescriptor<?, R> descriptor = method.getMethodDescriptor();
        if (descriptor.getRequestMarshaller().equals(StreamCodec.RAW_MARSHALLER)) {
            return method;
        }
        var marshaller = (MethodDescriptor.PrototypeMarshaller<?>) descriptor.getRequestMarshaller();
        var prototype = (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
        // A parser that keeps unknown fields can allocate 200 times the size of its input.
        Parser<? extends Message> parser = DiscardUnknownFieldsParser.wrap(prototype.getParserForType());
        // The handler takes the parser's type, and uses the request type of its call for nothing else.
        @SuppressWarnings("unchecked")
        var handler = (ServerCallHandler<Object, R>) method.getServerCallHandler();
        return ServerMethodDefinition.create(
                descriptor.toBuilder(StreamCodec.RAW_MARSHALLER, descriptor.getResponseMarshaller())
                        .build(),
                (call, headers) -> new LimitedListener<>(call, headers, handler, parser, maxRequestBytes));
    }

    private static final class LimitedListener<R> extends ServerCall.Listener<InputStream> {
        private final ServerCall<Object, R> call;
        private final ServerCall.Listener<Object> listener;
        private final Parser<? extends Message> parser;
        private final int maxRequestBytes;
        private boolean isRejected;
        private volatile boolean isClosed;

        @SuppressWarnings("unchecked") // See limitMethod.
        LimitedListener(
                ServerCall<?, R> rawCall,
                Metadata headers,
                ServerCallHandler<Object, R> handler,
                Parser<? extends Message> parser,
                int maxRequestBytes) {
            this.parser = parser;
            this.maxRequestBytes = maxRequestBytes;
            call = new ForwardingServerCall.SimpleForwardingServerCall<>((ServerCall<Object, R>) rawCall) {
                @Override
                public void close(Status status, Metadata trailers) {
                    isClosed = true;
                    super.close(truncateDescription(status), trailers);
                }
            };
            listener = handler.startCall(call, headers);
            CallUsage.setOversizedMessageListener(this::rejectOversizedRequest);
        }

        @Override
        public void onMessage(InputStream message) {
            if (isRejected) {
                return;
            }
            try {
                // Without the length, readNBytes allocates 16 KiB for each request.
                int maxLength = message instanceof KnownLength ? message.available() : Integer.MAX_VALUE;
                byte[] bytes = message.readNBytes(Math.min(maxLength, maxRequestBytes + 1));
                if (bytes.length > maxRequestBytes) {
                    rejectOversizedRequest();
                } else {
                    listener.onMessage(parser.parseFrom(bytes));
                }
            } catch (IOException exception) {
                rejectRequest(Status.INVALID_ARGUMENT.withDescription("the request of "
                        + call.getMethodDescriptor().getBareMethodName() + " is malformed: " + exception.getMessage()));
            }
        }

        private void rejectOversizedRequest() {
            rejectRequest(Status.RESOURCE_EXHAUSTED.withDescription(
                    "the request exceeds the limit of " + maxRequestBytes + " uncompressed bytes"));
        }

        private void rejectRequest(Status status) {
            isRejected = true;
            if (!isClosed) {
                call.close(status, new Metadata());
            }
        }

        @Override
        public void onHalfClose() {
            if (!isRejected) {
                listener.onHalfClose();
            }
        }

        @Override
        public void onReady() {
            if (!isRejected) {
                listener.onReady();
            }
        }

        @Override
        public void onCancel() {
            listener.onCancel();
        }

        @Override
        public void onComplete() {
            listener.onComplete();
        }
    }

    private static Status truncateDescription(Status status) {
        String description = status.getDescription();
        return description == null
                ? status
                : status.withDescription(Ascii.truncate(description, MAX_DESCRIPTION_CHARACTERS, "..."));
    }
}
