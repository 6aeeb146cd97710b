package io.seatlog.server.grpc;

import io.grpc.HandlerRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.seatlog.server.submission.StreamCodec;
import org.jspecify.annotations.Nullable;

/** Passes the call of an unknown method to the interceptors, so that {@link AccessCheck}'s error has the marker. */
public final class UnknownMethods extends HandlerRegistry {
    @Override
    public ServerMethodDefinition<?, ?> lookupMethod(String methodName, @Nullable String authority) {
        return ServerMethodDefinition.create(
                MethodDescriptor.newBuilder(StreamCodec.RAW_MARSHALLER, StreamCodec.RAW_MARSHALLER)
                        .setType(MethodDescriptor.MethodType.UNKNOWN)
                        .setFullMethodName(methodName)
                        .build(),
                (_, _) -> {
                    throw new IllegalStateException("AccessCheck admitted the unknown method " + methodName);
                });
    }
}
