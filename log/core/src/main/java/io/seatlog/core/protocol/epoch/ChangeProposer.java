package io.seatlog.core.protocol.epoch;

import static java.util.stream.Collectors.joining;

import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.Member;
import io.seatlog.core.message.Message.ChangeQuery;
import io.seatlog.core.message.Message.ChangeReply;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.HeapPlanner;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.admission.Readiness;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one change at a time from its request to its seal. It first asks the replicas that stay, and answers such queries. */
public final class ChangeProposer {
    private static final long QUERY_INTERVAL_MICROS = 300_000;
    private static final long QUERY_TIMEOUT_MICROS = 1_500_000;
    private static final long CHANGE_TIMEOUT_MICROS = 10_000_000;

    /** Each costs every member a connection attempt per second. */
    private static final int MAX_FORMER_MEMBER_COUNT = 32;

    /** An idle replica's history trails by a few seconds. */
    private static final long MAX_HISTORY_LAG_MICROS = 10_000_000;

    /** Sets of replicas are masks of their indexes in this epoch. */
    private static final class Change {
        final Epoch successor;
        final Consumer<ChangeResult> listener;
        final long nonce;
        final long requestedAt;
        final Map<Integer, Long> learnerNonces = new TreeMap<>();
        final Map<Integer, Long> founders = new TreeMap<>();
        int repliedMask;
        int founderMask;
        int historyMask;
        long queriedAt;
        boolean isPromotion;
        boolean isApproved;
        long sealTimestamp;

        @Nullable
        Seal seal;

        Change(Epoch successor, Consumer<ChangeResult> listener, long nonce, long requestedAt) {
            this.successor = successor;
            this.listener = listener;
            this.nonce = nonce;
            this.requestedAt = requestedAt;
        }
    }

    private final CoreConfig config;
    private final ExecutorFeed feed;
    private final Epoch epoch;
    private final boolean isLearner;
    private final LearnerProgress learnerProgress;
    private final EpochSupport support;
    private final Rejoin rejoin;
    private final Readiness readiness;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final RandomGenerator random;
    private @Nullable Change change;
    private @Nullable Seal closingSeal;

    public ChangeProposer(
            CoreConfig config,
            Rejoin rejoin,
            Readiness readiness,
            LearnerProgress learnerProgress,
            ExecutorFeed feed,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            RandomGenerator random) {
        this.config = config;
        this.feed = feed;
        epoch = config.getEpoch();
        support = config.membership().support();
        isLearner = config.isLearner();
        this.learnerProgress = learnerProgress;
        this.rejoin = rejoin;
        this.readiness = readiness;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
        this.random = random;
    }

    /** {@code listener} is called once. */
    public void requestChange(Epoch successor, Consumer<ChangeResult> listener) {
        Optional<String> refusal = SuccessorRules.findViolation(epoch, successor);
        if (refusal.isEmpty() && change != null && change.isPromotion && !change.isApproved) {
            abandonChange("an operator has requested another change");
        }
        if (refusal.isPresent()) {
            listener.accept(new ChangeResult.Refused(refusal.get()));
        } else if (change != null || closingSeal != null) {
            listener.accept(new ChangeResult.Refused("another change is in progress"));
        } else if (!readiness.getState().isServing()) {
            listener.accept(new ChangeResult.Refused("this replica is " + readiness.getState()));
        } else {
            change = new Change(successor, listener, random.nextLong(), clock.getMonotonicMicros());
            sendQueries(change);
        }
    }

    boolean canStartChange() {
        return change == null && closingSeal == null && readiness.getState().isServing();
    }

    /** Like {@link #requestChange}, but yields to it, so that an operator can cancel a promotion that keeps failing. */
    void requestPromotion(Epoch successor, Consumer<ChangeResult> listener) {
        requestChange(successor, listener);
        if (change != null) {
            change.isPromotion = true;
        }
    }

    public void onQuery(int sender, ChangeQuery query) {
        if (config.membership().isSuperseded()) {
            return;
        }
        Epoch successor = query.successor();
        String objection = successor.clusterVersion() > support.getMaxClusterVersion()
                ? "its binary supports cluster versions up to %d, not %d"
                        .formatted(support.getMaxClusterVersion(), successor.clusterVersion())
                : support.findObjection(epoch, successor)
                        .or(() -> findHeapObjection(successor))
                        .orElse("");
        boolean isServing = isLearner
                ? learnerProgress.hasCaughtUp()
                : rejoin.isVoting() && readiness.getState().isServing();
        boolean hasHistory = support.getHistoryMicros() >= clock.getClusterMicros() - MAX_HISTORY_LAG_MICROS;
        boolean isPromoted =
                isLearner && successor.hasMember(config.membership().memberId());
        long learnerNonce = isPromoted && isServing ? rejoin.offerPromotion() : 0;
        outbox.send(sender, new ChangeReply(query.nonce(), isServing, hasHistory, learnerNonce, objection));
    }

    private Optional<String> findHeapObjection(Epoch successor) {
        try {
            HeapPlanner planner = config.membership().heapPlanner();
            long oldMaxBytes = findCurrentMaxBytes(successor);
            long oldExcessBytes =
                    planner.computeMaxExcessBytes(config.getEpoch().capacity());
            long maxBytes = config.planHeap(successor).maxDeduplicationBytes();
            // A larger reserve takes over a part of the excess. A change that leaves more room is never refused.
            long excessBytes = successor.capacity().equals(config.getEpoch().capacity())
                    ? oldExcessBytes
                    : planner.computeMaxExcessBytes(successor.capacity());
            long maxExcessBytes = HeapBudget.computeMaxExcessBytes(maxBytes);
            if (maxExcessBytes - excessBytes
                    < Math.min(0, HeapBudget.computeMaxExcessBytes(oldMaxBytes) - oldExcessBytes)) {
                return Optional.of(
                        "its heap would leave %d MiB for the state beyond its reserve, which takes %d MiB; raise -Xmx"
                                .formatted(maxExcessBytes >> 20, excessBytes >> 20));
            }
            long oldTableBytes = feed.getProgress().deduplicationBytes();
            long tableBytes = oldTableBytes - oldExcessBytes + excessBytes;
            return maxBytes - tableBytes < Math.min(0, oldMaxBytes - oldTableBytes)
                    ? Optional.of("its heap would leave %d MiB for request IDs, which take %d MiB; raise -Xmx"
                            .formatted(maxBytes >> 20, tableBytes >> 20))
                    : Optional.empty();
        } catch (IllegalArgumentException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
    }

    /** A learner's limit of the table binds the cluster only from its promotion on, so that replaces the voters' limit. */
    private long findCurrentMaxBytes(Epoch successor) {
        long ownMaxBytes = config.heap().maxDeduplicationBytes();
        if (!isLearner || !successor.hasMember(config.membership().memberId())) {
            return ownMaxBytes;
        }
        return detector.getPeers().stream()
                .map(peer -> peer.heartbeat)
                .filter(Objects::nonNull)
                .mapToLong(heartbeat -> heartbeat.table().maxBytes())
                .min()
                .orElse(ownMaxBytes);
    }

    public void onReply(int sender, ChangeReply reply) {
        if (change == null || change.nonce != reply.nonce() || change.isApproved) {
            return;
        }
        Member member = epoch.getReplica(sender);
        if (!reply.objection().isEmpty()) {
            finishChange(new ChangeResult.Refused(nameReplicas(1 << sender) + " objects: " + reply.objection()));
            return;
        }
        change.repliedMask |= 1 << sender;
        if (!reply.isServing() || !change.successor.hasMember(member.id())) {
            return;
        }
        change.founderMask |= 1 << sender;
        change.historyMask |= reply.hasHistory() ? 1 << sender : 0;
        if (epoch.hasMember(member.id())) {
            change.founders.put(member.id(), rejoin.getRecords().getIncarnation(sender));
        } else {
            change.learnerNonces.put(member.id(), reply.learnerNonce());
        }
    }

    public void runChecks() {
        Change current = change;
        if (current == null) {
            return;
        }
        long now = clock.getMonotonicMicros();
        if (now - current.requestedAt > CHANGE_TIMEOUT_MICROS) {
            abandonChange("this replica has no quorum");
        } else if (!current.isApproved) {
            int awaitedMask = findQueriedMask(current) & ~detector.getSuspectedMask();
            if (awaitedMask == 0 || now - current.requestedAt > QUERY_TIMEOUT_MICROS) {
                findMissingSupport(current)
                        .ifPresentOrElse(
                                reason -> finishChange(new ChangeResult.Refused(reason)),
                                () -> current.isApproved = true);
            } else if (now - current.queriedAt > QUERY_INTERVAL_MICROS) {
                sendQueries(current);
            }
        }
    }

    /** Whether {@link #takeSeal} has a seal to propose. */
    public boolean hasUnproposedSeal() {
        return change != null && change.isApproved && change.seal == null;
    }

    public Seal takeSeal(long timestamp) {
        Change current = Objects.requireNonNull(change);
        current.sealTimestamp = timestamp;
        current.seal = new Seal(
                current.successor.withStartMicros(Seal.computeEndMicros(timestamp)),
                current.founders,
                current.learnerNonces,
                listFormerMembers(current.successor));
        return current.seal;
    }

    private List<Member> listFormerMembers(Epoch successor) {
        List<Member> members = Stream.concat(
                        config.membership().getFormerMembers().stream(),
                        epoch.listReplicas().stream().filter(replica -> !successor.hasReplica(replica.id())))
                .map(support::addConfiguredAddress)
                .toList();
        return members.subList(Math.max(0, members.size() - MAX_FORMER_MEMBER_COUNT), members.size());
    }

    /** Reports that the own instance at {@code timestamp} has become Nop. */
    public void onNotExecuted(long timestamp) {
        if (change != null && change.seal != null && change.sealTimestamp == timestamp) {
            change.seal = null;
        }
    }

    public void onSealed(Seal seal) {
        closingSeal = seal;
        if (change != null) {
            finishChange(
                    seal.equals(change.seal)
                            ? new ChangeResult.Committed(seal.successor())
                            : new ChangeResult.Refused("another change was decided first"));
        }
    }

    /** Ends the change in progress, if any. */
    public void abandonChange(String reason) {
        if (change != null) {
            finishChange(change.seal == null ? new ChangeResult.Refused(reason) : new ChangeResult.Unknown());
        }
    }

    private void sendQueries(Change current) {
        current.queriedAt = clock.getMonotonicMicros();
        outbox.sendToEach(findQueriedMask(current), new ChangeQuery(current.nonce, current.successor));
    }

    /** Returns the members of the next epoch that have not replied as founders. */
    private int findMissingMask(Change current) {
        return SuccessorRules.findContinuingMask(epoch, current.successor) & ~current.founderMask;
    }

    private int findQueriedMask(Change current) {
        return findMissingMask(current) | findUnconfirmedMask(current);
    }

    /** Returns the members and learners that stay, and have yet to confirm that they support a new version or capacity. */
    private int findUnconfirmedMask(Change current) {
        return epoch.hasSameStateLayout(current.successor)
                ? 0
                : selectReplicas(index -> current.successor.hasReplica(epoch.getMemberId(index)))
                        & ~current.repliedMask;
    }

    /**
     * Returns the voters that stay, but whose disks may still be in an earlier epoch. With a larger f, they and the tolerated old
     * disks could be all members of that epoch, which knows nothing of the learners.
     */
    private int findOutdatedMask(Change current) {
        if (current.successor.maxFailures() <= epoch.maxFailures()
                || epoch.getLearners().isEmpty()) {
            return 0;
        }
        return findMissingMask(current)
                & selectReplicas(index ->
                        index < config.getReplicaCount() && rejoin.getRecords().getPosition(index) == 0);
    }

    private int selectReplicas(IntPredicate condition) {
        return IntStream.range(0, epoch.listReplicas().size())
                .filter(condition)
                .map(index -> 1 << index)
                .sum();
    }

    private Optional<String> findMissingSupport(Change current) {
        Epoch successor = current.successor;
        int continuingMask = SuccessorRules.findContinuingMask(epoch, successor);
        int voterMask = (1 << epoch.members().size()) - 1;
        int missingMask = findMissingMask(current);
        if ((missingMask & ~voterMask) != 0) {
            return Optional.of("these learners have not caught up: " + nameReplicas(missingMask & ~voterMask));
        }
        if (Integer.bitCount(current.founderMask) < successor.getQuorumSize()) {
            return Optional.of(
                    "no quorum would be left: the next epoch needs %d votes, but these members do not serve: %s"
                            .formatted(successor.getQuorumSize(), nameReplicas(missingMask)));
        }
        boolean needsCopies = (voterMask & ~continuingMask) != 0 || successor.maxFailures() > epoch.maxFailures();
        if (needsCopies && Integer.bitCount(current.historyMask) <= successor.maxFailures()) {
            return Optional.of(
                    "%d members that stay must have the whole history, but these are down or still copy it: %s"
                            .formatted(
                                    successor.maxFailures() + 1, nameReplicas(continuingMask & ~current.historyMask)));
        }
        int outdatedMask = findOutdatedMask(current);
        if (outdatedMask != 0) {
            return Optional.of("f rises to %d only once every member has run in epoch %d; start or remove these: %s"
                    .formatted(successor.maxFailures(), epoch.number(), nameReplicas(outdatedMask)));
        }
        int silentMask = findUnconfirmedMask(current);
        return silentMask != 0
                ? Optional.of("every member must confirm that it supports the change, but these do not answer: "
                        + nameReplicas(silentMask))
                : Optional.empty();
    }

    /** Takes the names from the next epoch, since the first stores none. */
    private String nameReplicas(int replicaMask) {
        Epoch successor = Objects.requireNonNull(change).successor;
        return IntStream.range(0, Integer.SIZE)
                .filter(index -> (replicaMask >> index & 1) != 0)
                .mapToObj(index -> successor
                        .getReplica(successor.findReplicaIndex(epoch.getMemberId(index)))
                        .name())
                .collect(joining(", "));
    }

    private void finishChange(ChangeResult result) {
        Consumer<ChangeResult> listener = Objects.requireNonNull(change).listener;
        change = null;
        listener.accept(result);
    }
}
