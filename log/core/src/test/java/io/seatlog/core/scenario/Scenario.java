package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.Validate;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/**
 * The steps from which scripted tests are written. After each test, the {@link SafetyChecker} verifies Agreement,
 * Visibility, leases, the order on each key, and the answers to clients.
 */
abstract class Scenario {
    static final int R0 = 0;
    static final int R1 = 1;
    static final int R2 = 2;
    static final int R3 = 3;
    static final int R4 = 4;
    static final int R5 = 5;
    static final int R6 = 6;
    static final int R7 = 7;
    static final long KEY = 1;
    static final long OTHER_KEY = 2;
    static final long MILLISECOND = 1_000;
    static final long SECOND = 1_000_000;
    static final long PROGRESS_TIMEOUT = 5 * SECOND;
    static final Predicate<Packet> ALL_BUT_LIVENESS = packet -> !packet.isLivenessTraffic();

    /** An instance with one command. */
    record Proposed(Proposal proposal, Attempt attempt) {
        InstanceId getId() {
            return proposal.id();
        }

        int getCoordinator() {
            return getId().coordinator();
        }

        long getTimestamp() {
            return getId().timestamp();
        }
    }

    ScriptedCluster cluster;

    @AfterEach
    void checkInvariants() {
        cluster.checkInvariants();
    }

    // Processes.

    void startCluster() {
        startCluster(new Settings());
    }

    /** Starts a new cluster, and runs it until every replica serves and has heard the others' announcements. */
    void startCluster(Settings settings, long... clockOffsetsMicros) {
        cluster = new ScriptedCluster(settings);
        for (int index = 0; index < clockOffsetsMicros.length; index++) {
            getReplica(index).clockOffsetMicros = clockOffsetsMicros[index];
        }
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        runUntil(() -> cluster.replicas.stream().allMatch(replica -> replica.getState() == LogStatus.State.SERVING));
        runFor(50 * MILLISECOND);
        cluster.sentPackets.clear();
    }

    ScriptedReplica getReplica(int index) {
        return cluster.replicas.get(index);
    }

    void crashReplicas(int... indexes) {
        for (int index : indexes) {
            getReplica(index).killProcess();
        }
    }

    /** Restarts each replica in turn, and delivers only heartbeats and probes until it votes again. */
    void restartReplicas(int... indexes) {
        for (int index : indexes) {
            getReplica(index).startProcess();
            runUntil(() -> getReplica(index).getState() != LogStatus.State.STARTING, ALL_BUT_LIVENESS);
        }
    }

    void restartWithEmptyDisk(int index) {
        getReplica(index).eraseDisk();
        getReplica(index).startProcess();
    }

    /** Drops all messages between {@code side} and the other replicas. */
    void partitionReplicas(int... side) {
        cluster.addDropRule(packet -> Ints.contains(side, packet.sender()) != Ints.contains(side, packet.receiver()));
    }

    /** Runs the periodic checks of one replica, such as the one that resumes waiting validations. */
    void runTimers(int replica) {
        cluster.advanceTime(ScriptedCluster.STEP_MICROS);
        getReplica(replica).runStep(ReplicaCore::runTimers);
    }

    // Commands.

    Request createRequest(String name, long... keys) {
        return new Request(name, cluster.getTime(), 0, keys);
    }

    Attempt submitRequest(int replica, Request request) {
        return cluster.submitRequests(replica, List.of(request)).getFirst();
    }

    Proposed propose(int coordinator, String name, long... keys) {
        return propose(coordinator, createRequest(name, keys));
    }

    /** Has the coordinator propose an instance, one batch interval after the previous step. Its messages are held. */
    Proposed propose(int coordinator, Request request) {
        cluster.advanceTime(2 * MILLISECOND);
        Attempt attempt = submitRequest(coordinator, request);
        getReplica(coordinator).runStep(ReplicaCore::runTimers);
        return getLastProposed(coordinator, attempt);
    }

    /** Like {@link #propose}, but first exchanges the heartbeats for which an old request ID waits. */
    Proposed proposeOldRequest(int coordinator, Request request) {
        long count = getReplica(coordinator).getMetric(Metric.PROPOSED_INSTANCES_TOTAL);
        Attempt attempt = submitRequest(coordinator, request);
        runUntil(() -> getReplica(coordinator).getMetric(Metric.PROPOSED_INSTANCES_TOTAL) > count, ALL_BUT_LIVENESS);
        return getLastProposed(coordinator, attempt);
    }

    private Proposed getLastProposed(int coordinator, Attempt attempt) {
        Proposal proposal =
                getReplica(coordinator).listRecords(Payload.class).getLast().proposal();
        assertThat(proposal.batch()).isEqualTo(Request.createBatch(List.of(attempt.request)));
        return new Proposed(proposal, attempt);
    }

    // Single messages. Each step fails unless the message has been sent and is still held.

    void deliverMessages(Class<? extends Message> type, int sender, int... receivers) {
        for (int receiver : receivers) {
            cluster.deliverPackets(
                    type.getSimpleName() + " from " + sender + " to " + receiver,
                    packet -> packet.hasType(type) && packet.sender() == sender && packet.receiver() == receiver);
        }
    }

    void deliverReplies(Class<? extends Message> type, int receiver, int... senders) {
        for (int sender : senders) {
            deliverMessages(type, sender, receiver);
        }
    }

    /** Delivers another copy of the last message of a type that was sent on a link. */
    void deliverDuplicate(Class<? extends Message> type, int sender, int receiver) {
        cluster.deliverPacket(cluster.sentPackets.stream()
                .filter(packet -> packet.hasType(type) && packet.sender() == sender && packet.receiver() == receiver)
                .toList()
                .getLast());
    }

    void dropHeldMessages() {
        cluster.heldPackets.clear();
    }

    /** Returns the messages of a type that {@code sender} has sent to anyone since the warm-up. */
    <T extends Message> List<T> listSent(Class<T> type, int sender) {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.hasType(type) && packet.sender() == sender)
                .map(packet -> type.cast(packet.message()))
                .toList();
    }

    // Protocol phases.

    void deliverPreAccept(Proposed instance, int... acceptors) {
        for (int acceptor : acceptors) {
            cluster.deliverPackets(
                    "PreAccept of " + instance.getId() + " to " + acceptor,
                    packet ->
                            packet.receiver() == acceptor && packet.message().equals(new PreAccept(instance.proposal)));
        }
    }

    void collectVotes(Proposed instance, int... acceptors) {
        deliverPreAccept(instance, acceptors);
        deliverReplies(Vote.class, instance.getCoordinator(), acceptors);
    }

    /** Only the coordinator learns the commit. */
    void commitFast(Proposed instance, int... acceptors) {
        collectVotes(instance, acceptors);
        assertCommittedUnchanged(instance);
    }

    /** Starts a ballot above all earlier ones, as the recoverer would after their rejections, and returns it. */
    long startBallot(int recoverer, int coordinator, long through) {
        long highestBallot = findHighestBallot(coordinator, _ -> true);
        long ballot;
        do {
            cluster.heldPackets.removeIf(packet -> packet.sender() == recoverer
                    && packet.message() instanceof Recover recover
                    && recover.coordinator() == coordinator);
            int sentCount = cluster.sentPackets.size();
            getReplica(recoverer).runStep(core -> core.startRecovery(coordinator, through));
            assertThat(cluster.sentPackets)
                    .as("packets after starting a ballot")
                    .hasSizeGreaterThan(sentCount);
            ballot = findHighestBallot(coordinator, packet -> packet.sender() == recoverer);
        } while (ballot <= highestBallot);
        return ballot;
    }

    /** Starts a ballot that ends at {@code instance}, and exchanges Recover and its reply with {@code members}. */
    void collectPromises(int recoverer, Proposed instance, int... members) {
        startBallot(recoverer, instance.getCoordinator(), instance.getTimestamp());
        deliverMessages(Recover.class, recoverer, members);
        deliverReplies(RecoverOk.class, recoverer, members);
    }

    void collectValidations(int recoverer, int... members) {
        deliverMessages(Validate.class, recoverer, members);
        deliverReplies(ValidateOk.class, recoverer, members);
        runTimers(recoverer);
    }

    /** Only the proposer receives the acknowledgements. */
    void collectAccepts(int proposer, int... acceptors) {
        deliverMessages(Accept.class, proposer, acceptors);
        deliverReplies(AcceptOk.class, proposer, acceptors);
    }

    /** Only the proposer receives the acknowledgements. */
    void collectNopAccepts(int proposer, int... acceptors) {
        deliverMessages(AcceptNop.class, proposer, acceptors);
        deliverReplies(AcceptNopOk.class, proposer, acceptors);
    }

    /** Delivers only heartbeats, and none from {@code suspect} to {@code observers}, until all of these abstain. */
    void runUntilSuspected(int suspect, int... observers) {
        runUntil(
                () -> Arrays.stream(observers)
                        .allMatch(observer -> getReplica(observer).isSuspecting(suspect)),
                ALL_BUT_LIVENESS.or(
                        packet -> packet.sender() == suspect && Ints.contains(observers, packet.receiver())));
    }

    // Free runs.

    void runFor(long micros) {
        runFor(micros, _ -> false);
    }

    void runFor(long micros, Predicate<Packet> isHeld) {
        cluster.runUntil(() -> false, micros, isHeld);
    }

    void runUntil(BooleanSupplier condition) {
        runUntil(condition, _ -> false);
    }

    void runUntil(BooleanSupplier condition, Predicate<Packet> isHeld) {
        assertThat(cluster.runUntil(condition, PROGRESS_TIMEOUT, isHeld))
                .as("condition within 5 s")
                .isTrue();
    }

    /** A rejoin lasts until the limit, 3 s ahead, and the staleness bound have passed. */
    void runUntilServing(int... replicas) {
        runFor(3 * SECOND);
        runUntil(() ->
                Arrays.stream(replicas).allMatch(replica -> getReplica(replica).getState() == LogStatus.State.SERVING));
    }

    /**
     * Loses the held messages, heals the network and requires progress of all running replicas. Then delivers every
     * earlier message again, late, in reverse and in the original order, and requires progress once more.
     */
    void settleCluster() {
        dropHeldMessages();
        cluster.clearDropRules();
        int[] running = IntStream.range(0, cluster.replicas.size())
                .filter(index -> getReplica(index).isRunning())
                .toArray();
        List<Packet> latePackets = cluster.sentPackets.stream().limit(2_000).toList();
        requireProgress(running);
        cluster.checkInvariants();
        latePackets.reversed().forEach(cluster::deliverPacket);
        latePackets.forEach(cluster::deliverPacket);
        List.copyOf(cluster.heldPackets).forEach(cluster::deliverPacket);
        dropHeldMessages();
        requireProgress(running);
    }

    /**
     * Runs with wide-area latency. Within 5 s, each of {@code replicas} must acknowledge a new command on {@link #KEY},
     * which its client retries if necessary, and must execute all of these and every earlier instance.
     */
    void requireProgress(int... replicas) {
        cluster.enableLatency();
        long latestTimestamp = cluster.checker.getLatestTimestamp();
        Map<Integer, Attempt> attempts = new TreeMap<>();
        for (int replica : replicas) {
            attempts.put(replica, submitRequest(replica, createRequest(replica + "@" + cluster.getTime(), KEY)));
        }
        runUntil(() -> {
            attempts.replaceAll((replica, attempt) -> attempt.outcome == null || attempt.isAcknowledged()
                    ? attempt
                    : submitRequest(replica, attempt.request));
            return attempts.values().stream().allMatch(Attempt::isAcknowledged)
                    && Arrays.stream(replicas)
                            .allMatch(replica ->
                                    getReplica(replica).getMetric(Metric.EXECUTED_WATERMARK_MICROS) >= latestTimestamp
                                            && attempts.values().stream()
                                                    .allMatch(attempt -> hasExecuted(replica, attempt.request)));
        });
    }

    // Assertions.

    boolean hasExecuted(int replica, Request request) {
        return getReplica(replica).stateMachine.listNames(request.keys()[0]).contains(request.name());
    }

    /** Returns null if {@code acceptor} has sent no vote. */
    @Nullable
    TimestampVector findVote(int acceptor, Proposed instance) {
        return listSent(Vote.class, acceptor).stream()
                .filter(vote -> vote.id().equals(instance.getId()))
                .map(Vote::deps)
                .findFirst()
                .orElse(null);
    }

    void assertVoteCovers(int acceptor, Proposed instance, Proposed conflict) {
        assertThat(instance.proposal.initialDeps().covers(conflict.getId()))
                .as("covered without the vote")
                .isFalse();
        assertThat(findVote(acceptor, instance)).isNotNull().matches(vote -> vote.covers(conflict.getId()), "covers");
    }

    void assertCommittedUnchanged(Proposed instance) {
        assertThat(cluster.checker.getCommittedDeps(instance.getId()))
                .as("decision")
                .isEqualTo(instance.proposal.initialDeps());
    }

    void assertCommittedCovering(Proposed instance, Proposed conflict) {
        assertThat(cluster.checker.getCommittedDeps(instance.getId()))
                .as("decision")
                .isNotNull()
                .matches(deps -> deps.covers(conflict.getId()), "covers " + conflict.getId());
    }

    void assertNop(Proposed instance) {
        assertThat(cluster.checker.isNop(instance.getId()))
                .as("%s is Nop", instance.getId())
                .isTrue();
    }

    void assertUndecided(Proposed instance) {
        assertThat(cluster.checker.getCommittedDeps(instance.getId()))
                .as("decision")
                .isNull();
        assertThat(cluster.checker.isNop(instance.getId()))
                .as("%s is Nop", instance.getId())
                .isFalse();
    }

    void assertBranchTaken(int recoverer, RecoveryBranch branch) {
        assertThat(getReplica(recoverer).getRecoveryBranches()).contains(branch);
    }

    private long findHighestBallot(int coordinator, Predicate<Packet> filter) {
        return cluster.sentPackets.stream()
                .filter(filter)
                .mapToLong(packet -> packet.message() instanceof Recover recover && recover.coordinator() == coordinator
                        ? recover.ballot()
                        : 0)
                .max()
                .orElse(0);
    }
}
