package io.seatlog.core.protocol.commit;

import io.seatlog.command.BatchReader;
import io.seatlog.core.model.ConflictIndex;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Timeline;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.agrona.collections.LongHashSet;

/**
 * Finds known instances that conflict with an instance, where the initial dependencies of neither cover the other.
 *
 * <p>Only concurrent instances qualify: none with lookahead, and never more than the staleness bound on either side.
 * Large batches are compared pairwise, latest first; many small ones are indexed. See journal/conflict-detection.md.
 */
public final class ConflictFinder {
    /** With more candidates than this per command of the instance, the index is cheaper. */
    private static final int CANDIDATES_PER_COMMAND = 8;

    private final InstanceStore store;
    private final BatchReader reader = new BatchReader();
    private final Queue<Instance> instancesWithKeys = new ArrayDeque<>();

    ConflictFinder(InstanceStore store) {
        this.store = store;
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

    private List<Instance> listConflicts(Instance instance, boolean isLatestEnough) {
        List<Instance> conflicts = new ArrayList<>(0);
        LongHashSet keys = null;
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            CoordinatorLog log = store.getLog(coordinator);
            long after = instance.proposal.initialDeps().get(coordinator);
            long through = log.instances.findLastNotCovering(instance.id);
            if (!log.instances.hasEntries(after, through)) {
                continue;
            }
            if (isIndexCheaper(instance, log.instances, after, through)) {
                conflicts.addAll(searchIndex(log.conflicts, getKeys(instance), after, through, isLatestEnough));
            } else {
                keys = keys != null ? keys : createKeySet(instance);
                conflicts.addAll(compareCandidates(log.instances.listEntries(after, through), keys, isLatestEnough));
            }
        }
        return conflicts;
    }

    /** Only a small batch limit puts instances closer together than the batch interval. Other batches may be large. */
    private static boolean isIndexCheaper(Instance instance, Timeline<Instance> instances, long after, long through) {
        int candidateCount = instances.countEntries(after, through);
        long firstTimestamp = Objects.requireNonNull(instances.getHigher(after)).timestamp;
        return candidateCount
                        > CANDIDATES_PER_COMMAND * instance.proposal.batch().commandCount()
                && candidateCount > 2 * (through - firstTimestamp) / Timeouts.MIN_BATCH_INTERVAL;
    }

    private List<Instance> compareCandidates(List<Instance> candidates, LongHashSet keys, boolean isLatestEnough) {
        List<Instance> conflicts = new ArrayList<>(0);
        for (Instance candidate : candidates.reversed()) {
            if (containsAny(keys, getKeys(candidate))) {
                conflicts.add(candidate);
                if (isLatestEnough) {
                    break;
                }
            }
        }
        return conflicts;
    }

    private static Set<Instance> searchIndex(
            ConflictIndex<Instance> index, long[] keys, long after, long through, boolean isLatestEnough) {
        index.indexEntries(after, through);
        Set<Instance> conflicts = new LinkedHashSet<>();
        for (long key : keys) {
            Instance conflict = index.findLatest(key, through);
            while (conflict != null && conflict.timestamp > after) {
                conflicts.add(conflict);
                conflict = isLatestEnough ? null : index.findLatest(key, conflict.timestamp - 1);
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
            // Decoded keys take up to eight times the bytes that the store counts, and only concurrent instances need
            // them.
            while (!instancesWithKeys.isEmpty()
                    && Math.abs(instance.timestamp - instancesWithKeys.element().timestamp)
                            > 2 * Proposal.STALENESS_BOUND_MICROS) {
                instancesWithKeys.remove().cachedKeys = null;
            }
            instancesWithKeys.add(instance);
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
