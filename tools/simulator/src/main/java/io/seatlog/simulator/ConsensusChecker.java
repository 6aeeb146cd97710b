package io.seatlog.simulator;

import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.seatlog.command.BatchReader;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Unused;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks Agreement and Visibility over every decision that a replica has synced, sent or passed to its executor. */
final class ConsensusChecker {
    private record Decision(InstanceId id, TimestampVector deps, Set<Long> keys) {}

    private record Ballot(InstanceId id, long number) {}

    private record NopBallot(int coordinator, long number) {}

    private record Acceptance(TimestampVector deps, int replicaMask) {}

    private final Thresholds thresholds;
    private final Map<InstanceId, Proposal> proposals = new LinkedHashMap<>();
    private final Map<Ballot, Acceptance> acceptances = new HashMap<>();
    private final Map<NopBallot, RangeMap<Long, Integer>> nopAcceptorMasks = new HashMap<>();
    private final NavigableMap<InstanceId, Decision> decisions = new TreeMap<>();
    private final List<NavigableSet<Long>> committedTimestamps = new ArrayList<>();
    private final List<IntervalSet> nops = new ArrayList<>();
    private final List<LeaseChecker> leaseCheckers = new ArrayList<>();
    private final AnnouncementChecker announcements = new AnnouncementChecker();
    private final BatchReader reader = new BatchReader();

    ConsensusChecker(Thresholds thresholds) {
        this.thresholds = thresholds;
        for (int coordinator = 0; coordinator < thresholds.replicaCount(); coordinator++) {
            committedTimestamps.add(new TreeSet<>());
            nops.add(new IntervalSet());
            leaseCheckers.add(new LeaseChecker());
        }
    }

    Collection<Proposal> getProposals() {
        return proposals.values();
    }

    Proposal getProposal(InstanceId id) {
        Proposal proposal = proposals.get(id);
        if (proposal == null) {
            throw new Violation(Property.AGREEMENT, "%s is committed, but no replica has synced its proposal", id);
        }
        return proposal;
    }

    long getLastCommittedTimestamp() {
        return decisions.isEmpty() ? 0 : decisions.lastKey().timestamp();
    }

    /** In the order of their IDs. */
    List<Proposal> listCommittedProposals() {
        return decisions.keySet().stream().map(this::getProposal).toList();
    }

    int countCommittedCommands() {
        return decisions.keySet().stream()
                .mapToInt(id -> getProposal(id).batch().commandCount())
                .sum();
    }

    void checkMessage(int replica, Message message) {
        switch (message) {
            case Payload(Proposal proposal) -> checkProposal(replica, proposal);
            case PreAccept(Proposal proposal) -> checkProposal(replica, proposal);
            case Accept(var _, long _, var _, Proposal proposal)
            when proposal != null -> checkProposal(replica, proposal);
            case Unused(Interval interval) -> checkUnused(replica, interval);
            case AcceptOk ok -> checkAcceptance(replica, ok);
            case AcceptNopOk ok -> checkNopAcceptance(replica, ok);
            case Commit commit -> checkCommit(replica, commit.id(), commit.deps());
            case CommitNop commit -> commit.intervals().forEach(nop -> checkNop(replica, commit.coordinator(), nop));
            case Heartbeat heartbeat -> checkAnnouncement(replica, heartbeat.announcement());
            default -> {}
        }
    }

    void checkExecutorInput(int replica, ExecutorInput input) {
        switch (input) {
            case ExecutorInput.Proposed(Proposal proposal) -> checkProposal(replica, proposal);
            case ExecutorInput.Committed committed -> checkCommit(replica, committed.id(), committed.deps());
            case ExecutorInput.Discarded(InstanceId id) ->
                checkNop(replica, id.coordinator(), Interval.createSingleton(id.timestamp()));
            default -> {}
        }
    }

    private void checkAnnouncement(int replica, @Nullable Announcement announcement) {
        if (announcement != null) {
            checkUnused(replica, announcement.unused());
            leaseCheckers.get(replica).checkLease(announcement.leaseFrom(), announcement.leaseThrough());
        }
    }

    private void checkUnused(int replica, Interval unused) {
        checkNop(replica, replica, unused);
        announcements.recordAnnouncement(replica, unused);
    }

    private void checkProposal(int replica, Proposal proposal) {
        InstanceId id = proposal.id();
        Proposal first = proposals.putIfAbsent(id, proposal);
        if (first == null) {
            announcements.checkProposal(id);
            leaseCheckers.get(id.coordinator()).checkProposal(proposal);
            checkNop(replica, id.coordinator(), new Interval(proposal.previousTimestamp(), id.timestamp() - 1));
        } else if (!first.equals(proposal)) {
            throw new Violation(Property.AGREEMENT, "R%d has %s, but the first was %s", replica, proposal, first);
        }
    }

    /** A value that a quorum has accepted in one ballot is decided, even if no replica learns that. */
    private void checkAcceptance(int replica, AcceptOk ok) {
        var ballot = new Ballot(ok.id(), ok.ballot());
        Acceptance previous = acceptances.getOrDefault(ballot, new Acceptance(ok.deps(), 0));
        if (!previous.deps.equals(ok.deps())) {
            throw new Violation(
                    Property.AGREEMENT, "R%d sends %s, but that ballot has the value %s", replica, ok, previous.deps);
        }
        int replicaMask = previous.replicaMask | 1 << replica;
        acceptances.put(ballot, new Acceptance(ok.deps(), replicaMask));
        if (thresholds.isQuorum(replicaMask)) {
            checkCommit(replica, ok.id(), ok.deps());
        }
    }

    private void checkNopAcceptance(int replica, AcceptNopOk ok) {
        RangeMap<Long, Integer> masks = nopAcceptorMasks.computeIfAbsent(
                new NopBallot(ok.coordinator(), ok.ballot()), _ -> TreeRangeMap.create());
        for (Interval interval : ok.intervals()) {
            for (Interval gap : nops.get(ok.coordinator()).listGaps(interval)) {
                masks.merge(gap.toRange(), 1 << replica, (first, second) -> first | second);
                masks.subRangeMap(gap.toRange()).asMapOfRanges().forEach((range, mask) -> {
                    if (thresholds.isQuorum(mask)) {
                        checkNop(replica, ok.coordinator(), Interval.fromRange(range));
                    }
                });
            }
        }
    }

    private void checkCommit(int replica, InstanceId id, TimestampVector deps) {
        Decision first = decisions.get(id);
        if (first != null) {
            if (!first.deps.equals(deps)) {
                throw new Violation(
                        Property.AGREEMENT, "R%d commits %s with %s, but it has %s", replica, id, deps, first.deps);
            }
            return;
        }
        if (nops.get(id.coordinator()).contains(id.timestamp())) {
            throw new Violation(Property.AGREEMENT, "R%d commits %s with %s, but it is Nop", replica, id, deps);
        }
        long[] keys = ConflictKeys.listKeys(reader.load(getProposal(id).batch()));
        var decision = new Decision(id, deps, Arrays.stream(keys).boxed().collect(Collectors.toSet()));
        // deps covers every earlier instance.
        for (Decision other :
                decisions.tailMap(new InstanceId(0, deps.getMinimum())).values()) {
            if (!deps.covers(other.id) && !other.deps.covers(id) && !Collections.disjoint(decision.keys, other.keys)) {
                throw new Violation(
                        Property.VISIBILITY,
                        "%s with %s conflicts with %s with %s, and neither covers the other",
                        id,
                        deps,
                        other.id,
                        other.deps);
            }
        }
        decisions.put(id, decision);
        committedTimestamps.get(id.coordinator()).add(id.timestamp());
    }

    private void checkNop(int replica, int coordinator, Interval interval) {
        Long timestamp = committedTimestamps.get(coordinator).higher(interval.after());
        if (timestamp != null && timestamp <= interval.through()) {
            throw new Violation(
                    Property.AGREEMENT,
                    "R%d decides Nop for %s, but %s is committed",
                    replica,
                    interval,
                    new InstanceId(coordinator, timestamp));
        }
        if (!nops.get(coordinator).encloses(interval)) {
            nops.get(coordinator).add(interval);
        }
    }
}
