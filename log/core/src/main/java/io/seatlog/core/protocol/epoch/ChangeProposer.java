package io.seatlog.core.protocol.epoch;

import static java.util.stream.Collectors.joining;

import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.Member;
import io.seatlog.core.message.Message.ChangeQuery;
import io.seatlog.core.message.Message.ChangeReply;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.admission.Readiness;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.runtime.Outbox;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes one change at a time from its request to its seal. It first asks the continuing members, and answers such queries. */
public final class ChangeProposer {
    private static final long QUERY_INTERVAL_MICROS = 300_000;
    private static final long QUERY_TIMEOUT_MICROS = 1_500_000;
    private static final long CHANGE_TIMEOUT_MICROS = 10_000_000;

    private static final class Change {
        final Epoch successor;
        final Consumer<ChangeResult> listener;
        final long nonce;
        final long requestedAt;
        final Set<Integer> repliedIds = new HashSet<>();
        final Map<Integer, Long> founders = new TreeMap<>();
        long queriedAt;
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

    private final Epoch epoch;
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
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            RandomGenerator random) {
        epoch = config.getEpoch();
        support = config.membership().support();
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

    public void onQuery(int sender, ChangeQuery query) {
        Epoch successor = query.successor();
        String objection = successor.clusterVersion() > support.getMaxClusterVersion()
                ? "its binary supports cluster versions up to %d, not %d"
                        .formatted(support.getMaxClusterVersion(), successor.clusterVersion())
                : support.findObjection(epoch, successor).orElse("");
        boolean isServing = rejoin.isVoting() && readiness.getState().isServing();
        outbox.send(sender, new ChangeReply(query.nonce(), isServing, objection));
    }

    public void onReply(int sender, ChangeReply reply) {
        if (change == null || change.nonce != reply.nonce() || change.isApproved) {
            return;
        }
        Member member = epoch.members().get(sender);
        if (!reply.objection().isEmpty()) {
            finishChange(new ChangeResult.Refused(member.name() + " objects: " + reply.objection()));
            return;
        }
        change.repliedIds.add(member.id());
        if (reply.isServing()) {
            change.founders.put(member.id(), rejoin.getRecords().getIncarnation(sender));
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
            int awaitedMask = findMissingMask(current) & ~detector.getSuspectedMask();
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
        current.seal = new Seal(current.successor.withStartMicros(Seal.computeEndMicros(timestamp)), current.founders);
        return current.seal;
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
        outbox.sendToEach(findMissingMask(current), new ChangeQuery(current.nonce, current.successor));
    }

    /** Returns the continuing members that have not replied as founders. */
    private int findMissingMask(Change current) {
        return listContinuingMembers(current).stream()
                .filter(member -> !current.founders.containsKey(member.id()))
                .mapToInt(member -> 1 << epoch.findIndex(member.id()))
                .sum();
    }

    private Optional<String> findMissingSupport(Change current) {
        Epoch successor = current.successor;
        if (current.founders.size() < successor.getQuorumSize()) {
            return Optional.of(
                    "no quorum would be left: the next epoch needs %d votes, but these members do not serve: %s"
                            .formatted(
                                    successor.getQuorumSize(), nameMembersOutside(current, current.founders.keySet())));
        }
        String silentNames = nameMembersOutside(current, current.repliedIds);
        boolean needsAllMembers = successor.clusterVersion() != epoch.clusterVersion()
                || !successor.capacity().equals(epoch.capacity());
        return needsAllMembers && !silentNames.isEmpty()
                ? Optional.of("every member must confirm that it supports the change, but these do not answer: "
                        + silentNames)
                : Optional.empty();
    }

    private String nameMembersOutside(Change current, Set<Integer> memberIds) {
        return listContinuingMembers(current).stream()
                .filter(member -> !memberIds.contains(member.id()))
                .map(Member::name)
                .collect(joining(", "));
    }

    private List<Member> listContinuingMembers(Change current) {
        return SuccessorRules.listContinuingMembers(epoch, current.successor);
    }

    private void finishChange(ChangeResult result) {
        Consumer<ChangeResult> listener = Objects.requireNonNull(change).listener;
        change = null;
        listener.accept(result);
    }
}
