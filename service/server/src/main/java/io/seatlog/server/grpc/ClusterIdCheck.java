package io.seatlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.seatlog.server.submission.InvalidInputException;
import java.util.UUID;

/** Rejects a call that is meant for another cluster. Without TLS, nothing else tells two clusters at one address apart. */
public final class ClusterIdCheck implements ServerInterceptor {
    private static final Metadata.Key<String> CLUSTER_ID =
            Metadata.Key.of("seatlog-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

    private final String clusterId;

    public ClusterIdCheck(UUID clusterId) {
        this.clusterId = clusterId.toString();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String expectedId = headers.get(CLUSTER_ID);
        if (expectedId == null || expectedId.equalsIgnoreCase(clusterId)) {
            return next.startCall(call, headers);
        }
        call.close(
                Status.UNAUTHENTICATED.withDescription("cluster_id is " + InvalidInputException.quoteText(expectedId)
                        + ", but the replica at this address belongs to the cluster " + clusterId),
                new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
