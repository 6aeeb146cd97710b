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
        long windowStart = cluster.getMedianWallMicros() - WINDOW_MICROS;
        long recentBytes = cluster.consensus.getProposals().stream()
                .filter(proposal -> proposal.id().timestamp() > windowStart)
                .mapToLong(proposal ->
                        MAX_INSTANCE_OVERHEAD_BYTES + proposal.batch().getByteCount())
                .sum();
        for (Host host : cluster.hosts) {
            long retainedBytes = findMinRetainedBytes(Objects.requireNonNull(host.getProcess()), scheduler);
            long maxBytes = Math.max(scenario.retentionBytes(), recentBytes);
            if (retainedBytes > maxBytes) {
                throw new Violation(
                        Property.BOUNDED_STATE,
                        "R%d retains %d bytes; expected at most %d",
                        host.index,
                        retainedBytes,
                        maxBytes);
            }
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
    }

    /** A replica applies the retention limit in its periodic check, and stores new proposals in between. */
    private static long findMinRetainedBytes(ReplicaProcess process, Scheduler scheduler) {
        long minBytes = Long.MAX_VALUE;
        for (int sample = 0; sample < 50; sample++) {
            minBytes = Math.min(minBytes, process.getMetric(Metric.RETAINED_BYTES));
            scheduler.advanceTime(MILLISECOND);
        }
        return minBytes;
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
