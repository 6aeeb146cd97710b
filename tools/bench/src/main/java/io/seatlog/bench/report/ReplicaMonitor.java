package io.seatlog.bench.report;

import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.timing.PhaseTimesResponse;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.command.Metric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Polls one replica on a thread of its own, so that a paused replica delays no other measurement. Thread-safe. */
final class ReplicaMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private record DecidedSample(long unixMillis, long watermarkMicros) {}

    final String name;

    private final LocalCluster cluster;
    private final Thread poller;
    private final Map<Metric, Long> increases = new EnumMap<>(Metric.class);
    private final Map<Metric, Long> maximums = new EnumMap<>(Metric.class);
    /** One per answered poll: 20 MB in the longest run. */
    private final List<DecidedSample> decidedSamples = new ArrayList<>();

    private final NavigableSet<Long> readyUnixMillis = new TreeSet<>();

    private final double initialCpuSeconds;
    private Map<String, Long> metrics = Map.of();
    private @Nullable String state;
    private volatile PhaseTimesResponse initialPhaseTimes = PhaseTimesResponse.getDefaultInstance();
    private long peakRetainedBytes;
    /** The first of the polls that have all found the replica ready, up to the latest; null if that one did not. */
    private @Nullable Long readySinceUnixMillis;

    ReplicaMonitor(LocalCluster cluster, String name) {
        this.cluster = cluster;
        this.name = name;
        initialCpuSeconds = cluster.getCpuSeconds(name);
        poller = Thread.ofPlatform().daemon().name("monitor-" + name).start(this::pollUntilClosed);
    }

    private void pollUntilClosed() {
        initialPhaseTimes = cluster.fetchPhaseTimes(name);
        try {
            while (true) {
                Optional<ReplicaStatus> status = cluster.fetchStatus(name);
                if (!Thread.currentThread().isInterrupted()) {
                    recordStatus(status);
                }
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    private synchronized void recordStatus(Optional<ReplicaStatus> status) {
        state = status.map(ReplicaStatus::getState).orElse(null);
        long nowMillis = System.currentTimeMillis();
        if (status.isEmpty() || !status.get().getReady()) {
            readySinceUnixMillis = null;
        } else if (readySinceUnixMillis == null) {
            readySinceUnixMillis = nowMillis;
        }
        if (status.isEmpty()) {
            return;
        }
        if (status.get().getReady()) {
            readyUnixMillis.add(nowMillis);
        }
        decidedSamples.add(new DecidedSample(
                nowMillis, status.get().getMetricsOrDefault(getKey(Metric.DECIDED_WATERMARK_MICROS), 0)));
        // Until a restarted replica has a watermark, its lag is the time since 1970.
        boolean hasWatermark = status.get().getMetricsOrDefault(getKey(Metric.EXECUTED_WATERMARK_MICROS), 0) > 0;
        for (Metric metric : Metric.values()) {
            String key = getKey(metric);
            long value = status.get().getMetricsOrDefault(key, 0);
            long previousValue = metrics.getOrDefault(key, value);
            // A counter that has decreased was reset by a restart.
            increases.merge(metric, value >= previousValue ? value - previousValue : value, Long::sum);
            if (hasWatermark) {
                maximums.merge(metric, value, Math::max);
            }
        }
        metrics = status.get().getMetricsMap();
        peakRetainedBytes = Math.max(peakRetainedBytes, metrics.getOrDefault(getKey(Metric.RETAINED_BYTES), 0L));
    }

    private static String getKey(Metric metric) {
        return metric.name().toLowerCase(Locale.ROOT);
    }

    /** Returns how much a counter has grown since the first poll, across restarts. */
    synchronized long getIncrease(Metric counter) {
        return increases.getOrDefault(counter, 0L);
    }

    /** Returns the largest value of a gauge since the previous call, or 0 if the replica has not answered. */
    synchronized long takeMaximum(Metric gauge) {
        Long maximum = maximums.remove(gauge);
        return maximum == null ? 0 : maximum;
    }

    /** Returns the time of the first poll from {@code startUnixMillis} on that found the replica ready. */
    synchronized Optional<Long> findFirstReadyUnixMillis(long startUnixMillis) {
        return Optional.ofNullable(readyUnixMillis.ceiling(startUnixMillis));
    }

    /** Returns the phases of the commands since the first poll. */
    PhaseTimesResponse fetchPhaseTimes() {
        return PhaseReport.subtractTimes(cluster.fetchPhaseTimes(name), initialPhaseTimes);
    }

    /** Stops polling, and returns the replica's last measurements. */
    BenchReport.Replica finishMonitoring(Disturbance disturbance) {
        close();
        double cpuSeconds = Math.round(1e3 * (cluster.getCpuSeconds(name) - initialCpuSeconds)) / 1e3;
        recordStatus(cluster.fetchStatus(name));
        synchronized (this) {
            return new BenchReport.Replica(
                    state,
                    cluster.getPeakRssMib(name),
                    peakRetainedBytes >> 20,
                    cpuSeconds,
                    readySinceUnixMillis == null
                            ? null
                            : Math.max(0, readySinceUnixMillis - disturbance.endUnixMillis()),
                    measureDecisionMillis(disturbance.firstKillUnixMillis()),
                    new TreeMap<>(metrics));
        }
    }

    /** Returns the time from the kill to the first poll that found every instance up to the kill decided. */
    private @Nullable Long measureDecisionMillis(long killUnixMillis) {
        return decidedSamples.stream()
                .filter(sample -> killUnixMillis > 0 && sample.watermarkMicros >= killUnixMillis * 1_000)
                .map(sample -> Math.max(0, sample.unixMillis - killUnixMillis))
                .findFirst()
                .orElse(null);
    }

    @Override
    public void close() {
        poller.interrupt();
    }
}
