package io.seatlog.server.grpc;

import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.submission.ResultDecoder;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a large response to a unary read with a refusal, before the budget of unsent responses would close its
 * connection. Any number of reads can be admitted before the first has a response, so admission cannot bound them.
 */
public final class ResponseLimiter implements ServerInterceptor {
    /** A command's result must not become a refusal, a seat is small, and a seat map has its own permit. */
    private static final Set<String> EXEMPT_METHODS = Set.of("Submit", "ChangeEpoch", "GetSeat", "GetSeatMap");

    private static final int MAX_SMALL_RESPONSE_BYTES = 1 << 10;

    // Seat maps can take three quarters of the budget.
    private static final long MAX_BYTES_WITHOUT_PERMIT = MemoryBudget.RESPONSES.getLimitBytes() / 8;
    private static final long MAX_PERMITTED_BYTES = MemoryBudget.RESPONSES.getLimitBytes() / 16;
    private static final long MAX_PERMITTED_BYTES_PER_CONNECTION = MAX_PERMITTED_BYTES / 2;

    /** A permit's cost is linear in their number. */
    private static final long MIN_RESERVED_BYTES = 16 << 10;

    private final TransferLimiter limiter =
            new TransferLimiter("a response", MAX_PERMITTED_BYTES, MAX_PERMITTED_BYTES_PER_CONNECTION);

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        if (method.getType() != MethodDescriptor.MethodType.UNARY
                || EXEMPT_METHODS.contains(method.getBareMethodName())) {
            return next.startCall(call, headers);
        }
        var limitedCall = new LimitedCall<>(call, ResponseStream.CURRENT_CALL.get());
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
                next.startCall(limitedCall, headers)) {
            @Override
            public void onCancel() {
                limitedCall.releasePermit();
                super.onCancel();
            }

            @Override
            public void onComplete() {
                limitedCall.releasePermit();
                super.onComplete();
            }
        };
    }

    private final class LimitedCall<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
        private final @Nullable ResponseStream stream;
        private TransferLimiter.@Nullable Permit permit;
        private boolean isEnded;
        private boolean isRefused;

        LimitedCall(ServerCall<Q, R> call, @Nullable ResponseStream stream) {
            super(call);
            this.stream = stream;
        }

        @Override
        public void sendMessage(R message) {
            isRefused = MemoryBudget.RESPONSES.getUsedBytes() > MAX_BYTES_WITHOUT_PERMIT
                    && message instanceof MessageLite response
                    && response.getSerializedSize() > MAX_SMALL_RESPONSE_BYTES
                    && !acquirePermit(response.getSerializedSize());
            if (!isRefused) {
                super.sendMessage(message);
            }
        }

        @Override
        public void close(Status status, Metadata trailers) {
            if (isRefused) {
                StatusRuntimeException refusal = UnaryCalls.createReadFailure(
                        io.seatlog.api.Status.OVERLOADED, ResultDecoder.OVERLOADED_RETRY_MILLIS);
                super.close(refusal.getStatus(), Objects.requireNonNull(refusal.getTrailers()));
            } else {
                super.close(status, trailers);
            }
        }

        /** A service can respond on another thread, after the call was cancelled. */
        private synchronized boolean acquirePermit(int byteCount) {
            if (!isEnded) {
                permit = limiter.acquirePermit(
                        stream, Math.clamp(byteCount, MIN_RESERVED_BYTES, MAX_PERMITTED_BYTES_PER_CONNECTION));
            }
            return permit != null;
        }

        synchronized void releasePermit() {
            isEnded = true;
            if (permit != null) {
                permit.releasePermit();
            }
        }
    }
}
