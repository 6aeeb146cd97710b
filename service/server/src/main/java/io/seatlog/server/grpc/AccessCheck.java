package io.seatlog.server.grpc;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Caller;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.ResponseStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Admits a gRPC call only if its caller has the access that its method declares. */
public final class AccessCheck implements ServerInterceptor {
    /** Per authenticated connection. A memory budget bounds the calls of the others. */
    private static final int MAX_CALLS_WITHOUT_TOKEN = 256;

    private final Map<String, Access> accessByFullMethodName = new HashMap<>();
    private final @Nullable ClientSecurity security;

    public AccessCheck(List<GrpcService> services, @Nullable ClientSecurity security) {
        this.security = security;
        for (GrpcService service : services) {
            service.accessByMethod()
                    .forEach((method, access) -> accessByFullMethodName.put(
                            MethodDescriptor.generateFullMethodName(service.getName(), method), access));
        }
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String authorization = headers.get(ClientSecurity.AUTHORIZATION);
        Caller caller = security == null ? Caller.UNRESTRICTED : security.authenticateBearer(authorization);
        String methodName = call.getMethodDescriptor().getFullMethodName();
        Access access = accessByFullMethodName.get(methodName);
        try {
            if (access == null) {
                throw Status.UNIMPLEMENTED
                        .withDescription("Method not found: " + methodName)
                        .asException();
            }
            if (caller.isAnonymous()) {
                admitCallWithoutToken(access);
            }
            caller.requireAccess(access);
        } catch (StatusException exception) {
            call.close(exception.getStatus(), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        ResponseStream stream = ResponseStream.CURRENT_CALL.get();
        if (security != null && stream != null && !access.isPublic()) {
            // A unary call can also stay open, since it executes only when the client half-closes.
            security.abortOnRevocation(stream, authorization, caller);
        }
        return Contexts.interceptCall(caller.createContext(), call, headers, next);
    }

    /** An authenticated connection may be a shared proxy's, so the excess fails without closing it. */
    private static void admitCallWithoutToken(Access access) throws StatusException {
        if (!access.isPublic()) {
            throw Status.UNAUTHENTICATED
                    .withDescription(ClientSecurity.REJECTION_MESSAGE)
                    .asException();
        }
        ResponseStream stream = ResponseStream.CURRENT_CALL.get();
        if (stream == null) {
            return;
        }
        AtomicInteger callCount = stream.connection().callsWithoutTokenCount;
        if (stream.connection().isAuthenticated() && callCount.get() >= MAX_CALLS_WITHOUT_TOKEN) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "this connection already has " + MAX_CALLS_WITHOUT_TOKEN + " open calls without a token")
                    .asException();
        }
        callCount.incrementAndGet();
        // gRPC cancels the context of every call that ends.
        Context.current().addListener(_ -> callCount.decrementAndGet(), Runnable::run);
    }
}
