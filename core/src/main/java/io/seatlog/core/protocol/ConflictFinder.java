package io.seatlog.core.protocol;

import io.seatlog.command.BatchReader;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds known instances that conflict with a proposal, where the initial dependencies of neither cover the other. */
final class ConflictFinder {
    private final Ledger ledger;
    private final BatchReader reader = new BatchReader();

    ConflictFinder(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Returns the initial dependencies, raised to cover every such instance. */
    TimestampVector computeVote(Proposal proposal) {
        TimestampVector vote = proposal.initialDeps();
        for (Instance conflict : listConflicts(proposal, true)) {
            TimestampVector previous = vote;
            vote = TimestampVector.create(
                    previous.getSize(),
                    index -> index == conflict.id.coordinator() ? conflict.timestamp : previous.get(index));
        }
        return vote;
    }

    List<Instance> listConflicts(Proposal proposal) {
        return listConflicts(proposal, false);
    }

    private List<Instance> listConflicts(Proposal proposal, boolean onlyLatestPerCoordinator) {
        List<Instance> conflicts = new ArrayList<>(0);
        long[] keys = null;
        for (int coordinator = 0; coordinator < ledger.getReplicaCount(); coordinator++) {
            CoordinatorLog log = ledger.getLog(coordinator);
            long after = proposal.initialDeps().get(coordinator);
            long through = log.instances.findLastNotCovering(proposal.id());
            if (through <= after) {
                continue;
            }
            if (keys == null) {
                keys = ConflictKeys.listKeys(reader.load(proposal.batch()));
            }
            log.conflicts.indexEntries(after, through);
            if (onlyLatestPerCoordinator) {
                addLatestConflict(log, keys, after, through, conflicts);
            } else {
                conflicts.addAll(findAllConflicts(log, keys, after, through));
            }
        }
        return conflicts;
    }

    private static void addLatestConflict(
            CoordinatorLog log, long[] keys, long after, long through, List<Instance> conflicts) {
        Instance latest = null;
        for (int index = 0; index < keys.length && after < through; index++) {
            Instance conflict = log.conflicts.findLatest(keys[index], through);
            if (conflict != null && conflict.timestamp > after) {
                latest = conflict;
                after = conflict.timestamp;
            }
        }
        if (latest != null) {
            conflicts.add(latest);
        }
    }

    private static Set<Instance> findAllConflicts(CoordinatorLog log, long[] keys, long after, long through) {
        Set<Instance> conflicts = new LinkedHashSet<>();
        for (long key : keys) {
            Instance conflict = log.conflicts.findLatest(key, through);
            while (conflict != null && conflict.timestamp > after) {
                conflicts.add(conflict);
                conflict = log.conflicts.findLatest(key, conflict.timestamp - 1);
            }
        }
        return conflicts;
    }
}
