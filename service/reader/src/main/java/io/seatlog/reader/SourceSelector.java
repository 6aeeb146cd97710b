package io.seatlog.reader;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.Endpoint;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects to the source of a reader's state. Not thread-safe. */
final class SourceSelector {
    private static final int PROBE_TIMEOUT_SECONDS = 3;

    private record Probe(Connection connection, @Nullable String failure) {}

    private final Supplier<Voters> voters;
    private final CredentialSource credentialSource;
    private final Set<String> failedNames = new HashSet<>();

    SourceSelector(Supplier<Voters> voters, CredentialSource credentialSource) {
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

    Connection connectReader(Endpoint reader) throws IOException {
        return Connection.create(reader.host() + ":" + reader.port(), reader, credentialSource.loadCredentials());
    }

    /** Selects the nearest serving voter, which is the first to answer. */
    Connection connectVoter() throws IOException, InterruptedException {
        Voters current = voters.get();
        if (current.countMembers(failedNames) == current.replicas().size()) {
            clearFailures();
        }
        ClientCredentials credentials = credentialSource.loadCredentials();
        BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
        List<Connection> connections = new ArrayList<>();
        try {
            for (ReplicaConfig voter : current.replicas()) {
                if (!failedNames.contains(voter.name())) {
                    connections.add(
                            Connection.create(voter.name(), new Endpoint(voter.host(), voter.grpcPort()), credentials));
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
