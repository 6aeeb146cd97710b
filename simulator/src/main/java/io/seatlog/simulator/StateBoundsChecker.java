package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.Metric;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.simulator.Violation.Property;
import io.seatlog.storage.WriteAheadLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Checks that a healthy cluster under load keeps only recent instances in memory, and recent records in its logs. */
final class StateBoundsChecker {
    private static final long SETTLING_MICROS = 6 * SECOND;

    private static final long WINDOW_MICROS = 5 * SECOND;
    /** Bounds the age of a proposal that has arrived since the last periodic check, clock skew included. */
    private static final long ARRIVAL_MICROS = 500 * MILLISECOND;

    private static final long MAX_INSTANCE_OVERHEAD_BYTES = 400;

    private StateBoundsChecker() {}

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
        return cluster.consensus.getProposals().stream()
                .filter(proposal -> proposal.id().timestamp() > windowStart)
                .mapToLong(proposal ->
                        MAX_INSTANCE_OVERHEAD_BYTES + proposal.batch().getByteCount())
                .sum();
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
