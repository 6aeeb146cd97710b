package io.seatlog.core.protocol;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.protocol.admission.AdmissionController;
import io.seatlog.core.protocol.admission.ClusterLoad;
import io.seatlog.core.protocol.admission.Readiness;
import io.seatlog.core.protocol.admission.TableLimit;
import io.seatlog.core.protocol.catchup.CatchUpMonitor;
import io.seatlog.core.protocol.catchup.SnapshotFetcher;
import io.seatlog.core.protocol.clock.ClockNotices;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.LookaheadPolicy;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.results.ResultComparison;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Collects a replica's state, metrics and notices. */
record StatusReporter(
        HeapBudget heap,
        Counters counters,
        ClusterClock clock,
        InstanceStore store,
        FailureDetector detector,
        Rejoin rejoin,
        RejoinNotices rejoinNotices,
        LookaheadPolicy policy,
        SnapshotFetcher snapshotFetcher,
        CatchUpMonitor catchUpMonitor,
        ExecutorFeed feed,
        ResultComparison comparison,
        ClusterLoad load,
        TableLimit tableLimit,
        Readiness readiness,
        AdmissionController admission) {
    LogStatus getStatus() {
        ExecutorOutput.Progress progress = feed.getProgress();
        counters.add(Metric.STORED_COMMAND_BYTES_TOTAL, store.takeStoredCommandBytes());
        Map<Metric, Long> metrics = counters.copyMetrics();
        metrics.put(Metric.EXECUTED_COMMANDS_TOTAL, progress.executedCommandCount());
        metrics.put(Metric.IN_FLIGHT_COMMANDS, admission.getInFlightCommandCount());
        metrics.put(Metric.ADMISSION_RATE_LIMIT, admission.getRateLimit());
        metrics.put(Metric.QUEUE_DELAY_MICROS, load.getOwnDelayMicros());
        metrics.put(Metric.EXECUTION_LAG_MICROS, progress.watermark() == 0 ? 0 : readiness.getExecutionLagMicros());
        metrics.put(Metric.EXECUTED_WATERMARK_MICROS, progress.watermark());
        metrics.put(Metric.DECIDED_WATERMARK_MICROS, store.getDecidedWatermark());
        metrics.put(Metric.CLOCK_OFFSET_MICROS, clock.getWallClockLeadMicros());
        metrics.put(Metric.CLUSTER_TIME_OFFSET_MICROS, clock.getLeadOverMajorityMicros());
        metrics.put(Metric.CLUSTER_TIME_DISAGREEMENTS_TOTAL, clock.getDisagreementCount());
        metrics.put(Metric.GRAPH_INSTANCES, (long) progress.graphInstanceCount());
        metrics.put(Metric.LARGEST_COMPONENT_INSTANCES, (long) progress.largestComponentSize());
        metrics.put(Metric.LOOKAHEAD_ON, policy.isOn() ? 1L : 0L);
        metrics.put(Metric.WARM_PEERS, (long) Integer.bitCount(getWarmPeerMask()));
        metrics.put(Metric.DISK_LOST, rejoin.getDiskState() == DiskState.LOST ? 1L : 0L);
        metrics.put(Metric.RETAINED_BYTES, store.getRetainedBytes());
        metrics.put(Metric.SNAPSHOT_TRANSFER_BYTES, snapshotFetcher.getReceivedBytes());
        metrics.put(
                Metric.SPARE_HEAP_BYTES,
                heap.computeSpareBytes(store.getRetainedBytes(), progress.deduplicationBytes()));
        metrics.put(Metric.DEDUPLICATION_BYTES, progress.deduplicationBytes());
        metrics.put(Metric.DEDUPLICATION_LIMIT_BYTES, tableLimit.findMaxBytes());
        List<Integer> suspected = detector.getPeers().stream()
                .filter(peer -> peer.isSuspected)
                .map(peer -> peer.index)
                .toList();
        List<String> notices = new ArrayList<>(rejoinNotices.listNotices());
        notices.addAll(ClockNotices.listNotices(clock));
        comparison.addStatus(metrics, notices);
        catchUpMonitor.addNotices(notices, comparison.hasDisputedPeer());
        return new LogStatus(admission.getState(), suspected, metrics, notices);
    }

    private int getWarmPeerMask() {
        return detector.getContactMask()
                & detector.getPeerMask(peer -> peer.heartbeat != null && peer.heartbeat.isWarm());
    }
}
