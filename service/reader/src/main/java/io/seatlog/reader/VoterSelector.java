package io.seatlog.reader;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connects to the nearest serving voter, which is the first to answer. Not thread-safe. */
final class VoterSelector {
    private static final int PROBE_TIMEOUT_SECONDS = 3;
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    record Connection(String name, ManagedChannel channel) implements AutoCloseable {
        /** Whether the voter reports that what it has sent may be wrong. */
        boolean hasDisputedResults() {
            try {
                String state = SeatLogGrpc.newBlockingV2Stub(channel)
                        .withDeadlineAfter(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .getStatus(GetStatusRequest.getDefaultInstance())
                        .getState();
                return state.equals(LogStatus.State.DIVERGED.name()) || state.equals(LogStatus.State.DISPUTED.name());
            } catch (StatusException _) {
                return false;
            }
        }

        @Override
        public void close() {
            channel.shutdownNow();
        }
    }

    private record Probe(Connection connection, @Nullable String failure) {}

    private final List<ReplicaConfig> voters;
    private final CredentialSource credentialSource;
    private final Set<String> failedNames = new HashSet<>();

    VoterSelector(List<ReplicaConfig> voters, CredentialSource credentialSource) {
        this.voters = voters;
        this.credentialSource = credentialSource;
    }

    /** Skips the voter until no other one is left, or until {@link #clearFailures}. */
    void recordFailure(String name) {
        failedNames.add(name);
    }

    void clearFailures() {
        failedNames.clear();
    }

    Connection connectVoter() throws IOException, InterruptedException {
        if (failedNames.size() == voters.size()) {
            clearFailures();
        }
        ClientCredentials credentials = credentialSource.loadCredentials();
        BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
        List<Connection> connections = new ArrayList<>();
        try {
            for (ReplicaConfig voter : voters) {
                if (!failedNames.contains(voter.name())) {
                    connections.add(createConnection(voter, credentials));
                    startProbe(connections.getLast(), probes);
                }
            }
            List<String> failures = new ArrayList<>();
            while (failures.size() < connections.size()) {
                Probe probe = probes.take();
                if (probe.failure() == null) {
                    connections.remove(probe.connection());
                    return probe.connection();
                }
                failures.add(probe.connection().name() + ": " + probe.failure());
            }
            clearFailures();
            throw new IOException(
                    "no voter serves: " + failures.stream().sorted().toList());
        } finally {
            connections.forEach(Connection::close);
        }
    }

    private static Connection createConnection(ReplicaConfig voter, ClientCredentials credentials) {
        return new Connection(
                voter.name(),
                credentials
                        .createChannelBuilder(voter.host(), voter.grpcPort())
                        .directExecutor()
                        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                        // A block has all changes of a rank.
                        .maxInboundMessageSize(Integer.MAX_VALUE)
                        .build());
    }

    private static void startProbe(Connection connection, BlockingQueue<Probe> probes) {
        SeatLogGrpc.newStub(connection.channel())
                .withDeadlineAfter(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .getStatus(GetStatusRequest.getDefaultInstance(), new StreamObserver<>() {
                    private String state = "";

                    @Override
                    public void onNext(ReplicaStatus status) {
                        state = status.getState();
                    }

                    @Override
                    public void onError(Throwable failure) {
                        Status status = Status.fromThrowable(failure);
                        probes.add(new Probe(connection, status.getCode() + " " + status.getDescription()));
                    }

                    @Override
                    public void onCompleted() {
                        boolean isServing = state.equals(LogStatus.State.SERVING.name())
                                || state.equals(LogStatus.State.OVERLOADED.name());
                        probes.add(new Probe(connection, isServing ? null : state));
                    }
                });
    }
}
