package io.seatlog.cluster;

import com.google.common.collect.Maps;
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
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Reads and changes the epoch of a running cluster. Failures are {@link StatusRuntimeException}s.
 *
 * @param queryTimeout for each replica's answer
 */
public record EpochAdmin(ClientCredentials credentials, Duration queryTimeout) {
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(12);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Asks the replicas in {@code config}, and then those that they name. */
    public EpochView fetchView(ClusterConfig config) {
        Map<Integer, Answer> answers = new HashMap<>();
        Map<Integer, ReplicaConfig> unasked = config.getReplicasById();
        while (true) {
            answers.putAll(fetchAnswers(unasked));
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
            var view = new EpochView(latest, EpochView.applyEpoch(config, latest), answers);
            unasked = view.getReplicas();
            unasked.keySet().removeAll(answers.keySet());
            if (unasked.isEmpty()) {
                return view;
            }
        }
    }

    /**
     * Returns once the change is decided.
     *
     * @throws StatusRuntimeException with a code for which {@link #isRefusal} holds if nothing will change
     */
    public void requestChange(EpochView view, Epoch successor) {
        int memberId = view.listServingIds().stream()
                .min(Comparator.comparing(id -> !hasMember(successor, id)))
                .orElseThrow(() -> Status.FAILED_PRECONDITION
                        .withDescription("no member serves")
                        .asRuntimeException());
        try (var admin =
                new AdminConnection(Objects.requireNonNull(view.getReplicas().get(memberId)), credentials)) {
            admin.changeEpoch(successor, CHANGE_TIMEOUT.plus(queryTimeout));
        }
    }

    public static boolean isRefusal(Status failure) {
        return switch (failure.getCode()) {
            case FAILED_PRECONDITION, INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED -> true;
            default -> false;
        };
    }

    /** Returns whether f+1 members have started {@code successor} with its state in time. No lost disk can then make the earlier epoch necessary again. */
    public boolean waitUntilStarted(EpochView view, Epoch successor, Duration timeout) throws InterruptedException {
        return waitForMembers(
                view, successor, successor.getF() + 1, status -> EpochView.hasStarted(status, successor), timeout);
    }

    /** Returns whether f+1 members have had the change feed of all earlier epochs in time. Removed members' disks are then no longer needed. */
    public boolean waitUntilHistoryIsCopied(EpochView view, Epoch successor, Duration timeout)
            throws InterruptedException {
        return waitForMembers(
                view,
                successor,
                successor.getF() + 1,
                status -> EpochView.hasStarted(status, successor)
                        && status.getHistoryMicros() >= status.getEpoch().getStartMicros(),
                timeout);
    }

    private boolean waitForMembers(
            EpochView view, Epoch successor, int memberCount, Predicate<EpochStatus> condition, Duration timeout)
            throws InterruptedException {
        // A member that did not answer before would cost its timeout in each round.
        Map<Integer, ReplicaConfig> members = Maps.filterKeys(
                view.getReplicas(),
                id -> hasMember(successor, id) && view.getAnswer(id).failure().isOk());
        long startNanos = System.nanoTime();
        while (fetchAnswers(members).values().stream()
                        .map(Answer::status)
                        .filter(condition)
                        .count()
                < memberCount) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private static boolean hasMember(Epoch epoch, int memberId) {
        return epoch.getMembersList().stream().anyMatch(member -> member.getId() == memberId);
    }

    private Map<Integer, Answer> fetchAnswers(Map<Integer, ReplicaConfig> replicas) {
        return replicas.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        ClusterConfig.MAX_REPLICA_COUNT,
                        entry -> Map.entry(entry.getKey(), fetchAnswer(entry.getKey(), entry.getValue()))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** A replacement can have the address of a former member. Its epoch still counts. */
    private Answer fetchAnswer(int memberId, ReplicaConfig replica) {
        try (var admin = new AdminConnection(replica, credentials)) {
            EpochStatus status = admin.getEpoch(queryTimeout);
            return status.getSelf().getId() == memberId
                    ? new Answer(status, Status.OK)
                    : new Answer(
                            EpochStatus.newBuilder().setEpoch(status.getEpoch()).build(),
                            Status.UNAVAILABLE.withDescription("the address of %s now belongs to member %d"
                                    .formatted(replica.name(), status.getSelf().getId())));
        } catch (StatusRuntimeException exception) {
            return new Answer(EpochStatus.getDefaultInstance(), exception.getStatus());
        }
    }
}
