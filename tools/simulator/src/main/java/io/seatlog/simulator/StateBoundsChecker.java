package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.Metric;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.model.Proposal;
import io.seatlog.simulator.Violation.Property;
import io.seatlog.storage.WriteAheadLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no fault takes an instance store beyond its limit, and that a healthy cluster under load keeps only recent instances
 * in memory, and recent records in its logs.
 */
final class StateBoundsChecker {
    private static final long SETTLING_MICROS = 6 * SECOND;

    private static final long WINDOW_MICROS = 5 * SECOND;
    /** Bounds the age of a proposal that has arrived since the last periodic check, clock skew included. */
    private static final long ARRIVAL_MICROS = 500 * MILLISECOND;

    private static final long MAX_INSTANCE_OVERHEAD_BYTES = 400;
    private static final long MAX_COMMAND_BYTES = 64;

    private static final long SAMPLE_INTERVAL_MICROS = 250 * MILLISECOND;

    /** A replay stops 1.5 s before the decided watermark, and the log can lack the announcements of another second. */
    private static final long REPLAY_LAG_MICROS = 2500 * MILLISECOND;

    private static final long MARGIN_MICROS = Proposal.STALENESS_BOUND_MICROS + ARRIVAL_MICROS;

    /**
     * @param highestWatermark the highest executed watermark of any replica
     * @param restartBytes what the next process may hold after its replay
     * @param rollbackBytes the highest {@code restartBytes} so far, which applies to an earlier state of the disk
     */
    private record Sample(
            @Nullable ReplicaProcess process,
            long clusterMicros,
            long retainedBytes,
            long watermark,
            long highestWatermark,
            long restartBytes,
            long rollbackBytes) {}

    private StateBoundsChecker() {}

    static void startSampling(Cluster cluster) {
        startSampling(cluster, StateBoundsChecker::getRetainedBytes);
    }

    static void startSampling(Cluster cluster, ToLongFunction<Host> getStoreBytes) {
        cluster.hosts.forEach(host -> sampleStore(cluster, host, new Sample(null, 0, 0, 0, 0, 0, 0), getStoreBytes));
    }

    private static void sampleStore(Cluster cluster, Host host, Sample previous, ToLongFunction<Host> getStoreBytes) {
        long maxBytes = cluster.context.scenario().getMaxStoreBytes();
        ReplicaProcess process = host.getProcess();
        long retainedBytes = process == null ? 0 : getStoreBytes.applyAsLong(host);
        long restartBytes = previous.process == null
                ? Math.max(maxBytes, previous.restartBytes)
                : Math.max(maxBytes, previous.retainedBytes) + countReplayedBytes(cluster, previous);
        long rollbackBytes = Math.max(restartBytes, previous.rollbackBytes);
        if (cluster.checkers.diskLosses.isLost(host.index)) {
            restartBytes = rollbackBytes;
        }
        if (process != null) {
            // A stuck replica cannot drop an earlier excess, but only instances that are exempt now may add to it.
            long inheritedBytes = process.equals(previous.process) ? previous.retainedBytes : restartBytes;
            long allowedBytes = takeAllowedBytes(process, inheritedBytes, previous);
            if (retainedBytes > maxBytes) {
                cluster.checkers.coverage.addCount(Coverage.Event.FULL_STORE, 1);
                requireAtMost(
                        host,
                        retainedBytes,
                        Math.max(allowedBytes, maxBytes + countExemptBytes(cluster, process, previous)));
            }
        }
        long highestWatermark = cluster.hosts.stream()
                .mapToLong(StateBoundsChecker::getWatermark)
                .filter(other -> other != 0)
                .max()
                .orElse(previous.highestWatermark);
        // A stopped or starting process has no watermark, and 0 would exempt every instance.
        long watermark = getWatermark(host) == 0 ? previous.watermark : getWatermark(host);
        var sample = new Sample(
                process,
                cluster.getClusterMicros(),
                retainedBytes,
                watermark,
                highestWatermark,
                restartBytes,
                rollbackBytes);
        cluster.context
                .scheduler()
                .schedule(SAMPLE_INTERVAL_MICROS, () -> sampleStore(cluster, host, sample, getStoreBytes));
    }

    /**
     * Counts the instances that no replica could drop at the previous sample, which admission bounds, and those that only
     * waited for the executor of {@code process}, which the queue limit of the real driver bounds. Its commands in flight
     * stand for the proposals that it has not synced, which the checker has not seen.
     */
    private static long countExemptBytes(Cluster cluster, ReplicaProcess process, Sample previous) {
        long decided = process.getMetric(Metric.DECIDED_WATERMARK_MICROS);
        long unsyncedBytes =
                process.getMetric(Metric.IN_FLIGHT_COMMANDS) * (MAX_INSTANCE_OVERHEAD_BYTES + MAX_COMMAND_BYTES);
        return unsyncedBytes
                + countBytes(
                        cluster,
                        timestamp -> timestamp > previous.highestWatermark - MARGIN_MICROS
                                || (timestamp > previous.watermark - MARGIN_MICROS && timestamp <= decided));
    }

    /** Counts the instances that may have arrived since the previous sample, and the executed ones that a replay restores. */
    private static long countReplayedBytes(Cluster cluster, Sample previous) {
        return countBytes(
                cluster,
                timestamp -> timestamp > previous.highestWatermark - MARGIN_MICROS
                        || (timestamp > previous.watermark - MARGIN_MICROS - REPLAY_LAG_MICROS
                                && timestamp <= previous.watermark));
    }

    /** A stuck replica must vote on the new proposals of peers that have not reported a truncation: they may be the only quorum. */
    private static long takeAllowedBytes(ReplicaProcess process, long inheritedBytes, Sample previous) {
        long decided = process.getMetric(Metric.DECIDED_WATERMARK_MICROS);
        boolean isStuck = previous.highestWatermark > decided + Proposal.STALENESS_BOUND_MICROS;
        return process.storeCredit.takeAllowedBytes(
                inheritedBytes, decided, isStuck ? previous.clusterMicros - ARRIVAL_MICROS : Long.MAX_VALUE);
    }

    private static long getWatermark(Host host) {
        ReplicaProcess process = host.getProcess();
        return process == null ? 0 : process.getMetric(Metric.EXECUTED_WATERMARK_MICROS);
    }

    static void checkBounds(Cluster cluster) {
        Scenario scenario = cluster.context.scenario();
        Scheduler scheduler = cluster.context.scheduler();
        scheduler.advanceTime(SETTLING_MICROS);
        List<Long> startPositions = cluster.hosts.stream()
                .map(host -> readLog(host, scenario).lastKey())
                .toList();
        scheduler.advanceTime(WINDOW_MICROS + scenario.snapshotIntervalMicros());
        long maxBytes = Math.max(scenario.retentionBytes(), countRecentBytes(cluster, WINDOW_MICROS));
        // A replica applies the limit in its periodic check, and stores new proposals in between.
        long maxPeakBytes = Math.max(maxBytes, scenario.retentionBytes() + countRecentBytes(cluster, ARRIVAL_MICROS));
        for (Host host : cluster.hosts) {
            requireAtMost(host, getRetainedBytes(host), maxPeakBytes);
            // Only whole segments are deleted, so one may hold both obsolete and recent records.
            long obsoleteBytes = readLog(host, scenario).headMap(startPositions.get(host.index), true).values().stream()
                    .mapToLong(Integer::longValue)
                    .sum();
            if (obsoleteBytes > scenario.segmentBytes()) {
                throw new Violation(
                        Property.BOUNDED_STATE,
                        "R%d keeps %d bytes of obsolete log records; expected at most %d",
                        host.index,
                        obsoleteBytes,
                        scenario.segmentBytes());
            }
        }
        long[] minBytes = cluster.hosts.stream()
                .mapToLong(StateBoundsChecker::getRetainedBytes)
                .toArray();
        for (int sample = 0; sample < 50; sample++) {
            scheduler.advanceTime(MILLISECOND);
            cluster.hosts.forEach(
                    host -> minBytes[host.index] = Math.min(minBytes[host.index], getRetainedBytes(host)));
        }
        cluster.hosts.forEach(host -> requireAtMost(host, minBytes[host.index], maxBytes));
    }

    private static long countRecentBytes(Cluster cluster, long windowMicros) {
        long windowStart = cluster.getClusterMicros() - windowMicros;
        return countBytes(cluster, timestamp -> timestamp > windowStart);
    }

    private static long countBytes(Cluster cluster, LongPredicate isTimestampCounted) {
        return cluster.checkers.consensus.getProposals().stream()
                .filter(proposal -> isTimestampCounted.test(proposal.id().timestamp()))
                .mapToLong(StateBoundsChecker::getMaxBytes)
                .sum();
    }

    private static long getMaxBytes(Proposal proposal) {
        return MAX_INSTANCE_OVERHEAD_BYTES + proposal.batch().getByteCount();
    }

    private static long getRetainedBytes(Host host) {
        return Objects.requireNonNull(host.getProcess()).getMetric(Metric.RETAINED_BYTES);
    }

    private static void requireAtMost(Host host, long retainedBytes, long maxBytes) {
        if (retainedBytes > maxBytes) {
            throw new Violation(
                    Property.BOUNDED_STATE,
                    "R%d retains %d bytes; expected at most %d",
                    host.index,
                    retainedBytes,
                    maxBytes);
        }
    }

    /** Returns the size in bytes of each retained record, by position. */
    private static NavigableMap<Long, Integer> readLog(Host host, Scenario scenario) {
        NavigableMap<Long, Integer> sizes = new TreeMap<>();
        var decoder = new EnvelopeDecoder(scenario.getReplicaCount());
        WriteAheadLog.open(
                        host.disk.copy(),
                        scenario.segmentBytes(),
                        record -> sizes.put(decoder.decode(record).position(), record.length))
                .close();
        return sizes;
    }
}
