package io.seatlog.core.protocol;

import io.seatlog.command.BatchReader;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * Finds known instances that conflict with an instance, where the initial dependencies of neither cover the other.
 *
 * <p>Only concurrent instances qualify: none with lookahead, and never more than the staleness bound on either side.
 * Comparing them pairwise, latest first, is much cheaper than an index of all keys; see journal/conflict-detection.md.
 */
final class ConflictFinder {
    private final Ledger ledger;
    private final BatchReader reader = new BatchReader();

    ConflictFinder(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Returns the initial dependencies, raised to cover every such instance. */
    TimestampVector computeVote(Instance instance) {
        TimestampVector vote = instance.proposal.initialDeps();
        for (Instance conflict : listConflicts(instance, true)) {
            vote = vote.union(TimestampVector.create(
                    vote.getSize(), index -> index == conflict.id.coordinator() ? conflict.timestamp : 0));
        }
        return vote;
    }

    List<Instance> listConflicts(Instance instance) {
        return listConflicts(instance, false);
    }

    private List<Instance> listConflicts(Instance instance, boolean onlyLatestPerCoordinator) {
        List<Instance> conflicts = new ArrayList<>(0);
        LongHashSet keys = null;
        for (int coordinator = 0; coordinator < ledger.getReplicaCount(); coordinator++) {
            var instances = ledger.getLog(coordinator).instances;
            long after = instance.proposal.initialDeps().get(coordinator);
            for (Instance candidate : instances
                    .listEntries(after, instances.findLastNotCovering(instance.id))
                    .reversed()) {
                keys = keys != null ? keys : createKeySet(instance);
                if (containsAny(keys, getKeys(candidate))) {
                    conflicts.add(candidate);
                    if (onlyLatestPerCoordinator) {
                        break;
                    }
                }
            }
        }
        return conflicts;
    }

    private LongHashSet createKeySet(Instance instance) {
        long[] keys = getKeys(instance);
        // A sparse table ends most probes at their first slot.
        var set = new LongHashSet(4 * keys.length);
        for (long key : keys) {
            set.add(key);
        }
        return set;
    }

    private long[] getKeys(Instance instance) {
        if (instance.cachedKeys == null) {
            instance.cachedKeys = ConflictKeys.listKeys(reader.load(instance.proposal.batch()));
        }
        return instance.cachedKeys;
    }

    private static boolean containsAny(LongHashSet set, long[] keys) {
        for (long key : keys) {
            if (set.contains(key)) {
                return true;
            }
        }
        return false;
    }
}
