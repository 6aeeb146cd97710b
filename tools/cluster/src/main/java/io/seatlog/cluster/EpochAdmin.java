package io.seatlog.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.EpochView.Answer;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Reads and changes the epoch of a running cluster. Failures are {@link StatusRuntimeException}s. */
public record EpochAdmin(ClientCredentials credentials) {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Asks the replicas in {@code config}, and then the members that they name. */
    public EpochView fetchView(ClusterConfig config) {
        Map<String, Answer> answers = config.replicas().stream()
                .gather(Gatherers.mapConcurrent(
                        config.replicas().size(), replica -> Map.entry(replica.name(), fetchAnswer(replica))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        Epoch latest = answers.values().stream()
                .map(answer -> answer.status().getEpoch())
                .max(Comparator.comparingLong(Epoch::getNumber))
                .orElseThrow();
        if (latest.getNumber() < config.getEpochNumber()) {
            throw answers.values().stream()
                    .map(Answer::failure)
                    .filter(failure -> !failure.isOk())
                    .findFirst()
                    .orElse(Status.UNAVAILABLE.withDescription(
                            "no replica has reached epoch " + config.getEpochNumber()))
                    .asRuntimeException();
        }
        ClusterConfig current = EpochView.applyEpoch(config, latest);
        return config.replicas().containsAll(current.replicas())
                ? new EpochView(latest, current, answers)
                : fetchView(current);
    }

    /**
     * Returns once the change is decided.
     *
     * @throws StatusRuntimeException with a code for which {@link #isRefusal} holds if nothing will change
     */
    public void requestChange(EpochView view, Epoch successor) {
        List<String> continuingNames = view.planConfig(successor).getReplicaNames();
        String name = view.listServingNames().stream()
                .min(Comparator.comparing(candidate -> !continuingNames.contains(candidate)))
                .orElseThrow(() -> Status.FAILED_PRECONDITION
                        .withDescription("no member serves")
                        .asRuntimeException());
        try (var admin = new AdminConnection(view.config().getReplica(name), credentials)) {
            admin.changeEpoch(successor, CHANGE_TIMEOUT);
        }
    }

    public static boolean isRefusal(Status failure) {
        return switch (failure.getCode()) {
            case FAILED_PRECONDITION, INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED -> true;
            default -> false;
        };
    }

    /** Returns whether a member has started the epoch of {@code config} in time. The earlier members are then no longer needed. */
    public boolean waitUntilStarted(ClusterConfig config, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (config.replicas().stream()
                .noneMatch(
                        replica -> fetchAnswer(replica).status().getEpoch().getNumber() >= config.getEpochNumber())) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private Answer fetchAnswer(ReplicaConfig replica) {
        try (var admin = new AdminConnection(replica, credentials)) {
            return new Answer(admin.getEpoch(QUERY_TIMEOUT), Status.OK);
        } catch (StatusRuntimeException exception) {
            return new Answer(EpochStatus.getDefaultInstance(), exception.getStatus());
        }
    }
}
