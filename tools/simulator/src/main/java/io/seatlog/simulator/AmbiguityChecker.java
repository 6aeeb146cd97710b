package io.seatlog.simulator;

import com.google.common.primitives.Longs;
import io.seatlog.command.BatchReader;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.storage.WriteAheadLog;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Reads all disks, and searches for the only evidence that allows a complete cluster to wait for the operator: two
 * instances that exclude each other, each of which had a fast quorum if some f disks were rolled back.
 */
final class AmbiguityChecker {
    private final Thresholds thresholds;
    private final Map<InstanceId, Map<Integer, TimestampVector>> votes = new TreeMap<>();
    private final Set<InstanceId> accepted = new HashSet<>();
    private final Map<Integer, DiskState> diskStates = new HashMap<>();

    private AmbiguityChecker(Thresholds thresholds) {
        this.thresholds = thresholds;
    }

    static boolean hasTwoHistories(Cluster cluster) {
        Scenario scenario = cluster.context.scenario();
        var checker = new AmbiguityChecker(scenario.thresholds());
        var decoder = new EnvelopeDecoder(scenario.getReplicaCount());
        for (Host host : cluster.hosts) {
            WriteAheadLog.open(
                            host.disk.copy(),
                            scenario.segmentBytes(),
                            record -> decoder.decode(record)
                                    .messages()
                                    .forEach(message -> checker.addRecord(host.index, message)))
                    .close();
        }
        List<Proposal> open = checker.votes.keySet().stream()
                .filter(id -> !checker.accepted.contains(id))
                .map(cluster.checkers.consensus::getProposal)
                .toList();
        return open.stream()
                .anyMatch(first -> open.stream()
                        .anyMatch(second ->
                                checker.canHaveCommitted(first, second) && checker.canHaveCommitted(second, first)));
    }

    private void addRecord(int replica, Message record) {
        switch (record) {
            case Vote vote ->
                votes.computeIfAbsent(vote.id(), _ -> new HashMap<>()).put(replica, vote.deps());
            case AcceptOk ok -> accepted.add(ok.id());
            case Commit commit -> accepted.add(commit.id());
            case MembershipState state -> diskStates.put(replica, state.diskState());
            default -> {}
        }
    }

    private boolean canHaveCommitted(Proposal proposal, Proposal rival) {
        return !proposal.initialDeps().covers(rival.id())
                && !Collections.disjoint(listKeys(proposal), listKeys(rival))
                && IntStream.rangeClosed(0, thresholds.getAllMask())
                        .anyMatch(mask -> hadFastQuorum(proposal, rival, mask));
    }

    private boolean hadFastQuorum(Proposal proposal, Proposal rival, int rolledBackMask) {
        int matchCount = 0;
        for (int replica = 0; replica < thresholds.replicaCount(); replica++) {
            boolean isRolledBack = (rolledBackMask >> replica & 1) != 0;
            if (diskStates.get(replica) == (isRolledBack ? DiskState.CURRENT : DiskState.LOST)) {
                return false;
            }
            TimestampVector vote = votes.getOrDefault(proposal.id(), Map.of()).get(replica);
            boolean knewRival = replica == rival.id().coordinator()
                    || votes.getOrDefault(rival.id(), Map.of()).containsKey(replica);
            matchCount += (vote == null ? isRolledBack && !knewRival : vote.equals(proposal.initialDeps())) ? 1 : 0;
        }
        return matchCount >= thresholds.getFastQuorumSize()
                && Integer.bitCount(rolledBackMask) <= thresholds.maxFailures()
                && (rolledBackMask >> proposal.id().coordinator() & 1) != 0;
    }

    private static List<Long> listKeys(Proposal proposal) {
        return Longs.asList(ConflictKeys.listKeys(new BatchReader().load(proposal.batch())));
    }
}
