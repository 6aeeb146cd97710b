package io.seatlog.cli;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.AdminConnection;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;

/**
 * One replica's answer to a status request.
 *
 * @param error why there was no answer, or else an empty string
 */
record ReplicaProbe(ReplicaConfig replica, ReplicaStatus status, String error) {
    private static final String UNAUTHENTICATED = "UNAUTHENTICATED";

    /** Asks the selected replicas concurrently, for at most {@code maxTimeout} and the command's own timeout. */
    static List<ReplicaProbe> probeReplicas(ConnectionOptions connection, Duration maxTimeout) throws IOException {
        List<ReplicaConfig> replicas = connection.loadReplicas();
        ClientCredentials credentials = connection.loadCredentials();
        Duration timeout = Comparators.min(connection.getTimeout(), maxTimeout);
        return replicas.stream()
                .gather(Gatherers.mapConcurrent(
                        replicas.size(), replica -> probeReplica(replica, credentials, timeout)))
                .toList();
    }

    static ReplicaProbe probeReplica(ReplicaConfig replica, ClientCredentials credentials, Duration timeout) {
        try (var admin = new AdminConnection(replica, credentials)) {
            return new ReplicaProbe(replica, admin.requireStatus(timeout), "");
        } catch (StatusRuntimeException exception) {
            Status failure = exception.getStatus();
            String state = ClientCredentials.isCredentialFailure(failure) ? UNAUTHENTICATED : "UNREACHABLE";
            return new ReplicaProbe(
                    replica, ReplicaStatus.newBuilder().setState(state).build(), describeFailure(failure));
        }
    }

    /** For a failed command. A retry is useless if a replica rejects the credentials and none accepts them. */
    static int selectExitCode(List<ReplicaProbe> probes) {
        boolean isDenied =
                probes.stream().anyMatch(probe -> probe.status.getState().equals(UNAUTHENTICATED))
                        && probes.stream().noneMatch(probe -> probe.error.isEmpty());
        return isDenied ? ExitCode.ERROR : ExitCode.REFUSED;
    }

    /** gRPC describes every transport failure as "io exception", with the reason in the cause. */
    static String describeFailure(Status failure) {
        return describeFailure(failure, true);
    }

    /** @param mayLackTls whether a plaintext connection may have reached a port with TLS */
    static String describeFailure(Status failure, boolean mayLackTls) {
        Throwable cause = failure.getCause();
        String description = Objects.requireNonNullElse(
                failure.getDescription(), failure.getCode().name());
        if (cause != null && description.startsWith("io exception")) {
            Throwable rootCause = Throwables.getRootCause(cause);
            description = Objects.requireNonNullElse(rootCause.getMessage(), rootCause.toString())
                    // Netty adds the system call's name, and a dump of what it received instead of TLS.
                    .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "")
                    .replaceFirst(": \\p{XDigit}{16,}$", "");
            if (ClientCredentials.isCredentialFailure(failure)) {
                return "the TLS handshake failed (" + description + "); check ca.pem and the replica's host";
            }
        }
        if (description.startsWith("Network closed") || description.startsWith("Connection reset")) {
            return "the replica closed the connection"
                    + (mayLackTls ? "; if it still runs and uses TLS, cluster.toml needs a [security] table" : "");
        }
        return failure.getCode() == Status.Code.DEADLINE_EXCEEDED && description.contains("CallOptions")
                ? "no answer within the timeout"
                : description;
    }

    String getAddress() {
        return replica.host() + ":" + replica.grpcPort();
    }

    String describeState() {
        return replica.name() + " (" + getAddress() + ") is " + status.getState()
                + (error.isEmpty() ? "" : ": " + error);
    }
}
