package io.seatlog.server.connection;

import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Metric;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Refuses a client that knows a later epoch of this cluster. A machine from an old image could otherwise serve it a retired state. */
public final class EpochCheck implements ServerInterceptor {
    public static final String HEADER = "seatlog-min-epoch";

    private static final Metadata.Key<String> KEY = Metadata.Key.of(HEADER, Metadata.ASCII_STRING_MARSHALLER);

    private final String prefix;
    private final CommandLog log;
    private volatile long reachedNumber;

    public EpochCheck(@Nullable UUID clusterId, CommandLog log) {
        prefix = clusterId + "/";
        this.log = log;
    }

    /** Returns null unless {@code header} names this cluster and a later epoch. A read replica has the latest epoch that it has heard of. */
    public @Nullable String findRefusal(@Nullable String header) {
        Long minNumber =
                header != null && header.startsWith(prefix) ? Longs.tryParse(header.substring(prefix.length())) : null;
        if (minNumber == null || minNumber <= reachedNumber) {
            return null;
        }
        long number = log.getStatus().metrics().getOrDefault(Metric.EPOCH, Long.MAX_VALUE);
        reachedNumber = number;
        return minNumber <= number
                ? null
                : "this replica is in epoch %d, but the client knows epoch %d".formatted(number, minNumber);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String refusal = findRefusal(headers.get(KEY));
        if (refusal == null) {
            return next.startCall(call, headers);
        }
        call.close(Status.UNAVAILABLE.withDescription(refusal), new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
