package io.seatlog.core.protocol.results;

import static io.seatlog.core.model.ResultSums.NO_CHECKPOINT;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Message.Diverged;
import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares this replica's {@link ResultSums} with those of its peers and of their snapshots. This replica has diverged
 * if a quorum has one sum at a checkpoint and it has another. See journal/result-comparison.md.
 */
public final class ResultComparison {
    /** A peer that has stopped must not block snapshots or keep an alert firing. */
    private static final long REPORT_LIFETIME = 2_000_000;

    /** A report overlaps every earlier one that has not expired. */
    private static final int REPORT_ENTRY_COUNT = (int) (REPORT_LIFETIME / ResultSums.CHECKPOINT_MICROS) + 2;

    private record PeerSums(ResultSums sums, long receivedAt) {}

    private final CoreConfig config;
    private final ExecutorFeed feed;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Runnable onDiverged;
    private final Map<Integer, PeerSums> sumsByPeer = new TreeMap<>();
    private @Nullable Diverged divergence;
    private long nextReportAt;

    public ResultComparison(
            CoreConfig config, ExecutorFeed feed, ClusterClock clock, Outbox outbox, Runnable onDiverged) {
        this.config = config;
        this.feed = feed;
        this.clock = clock;
        this.outbox = outbox;
        this.onDiverged = onDiverged;
    }

    public boolean hasDiverged() {
        return divergence != null;
    }

    public void markDiverged(Diverged record) {
        divergence = record;
        onDiverged.run();
    }

    /** Unchanged sums are sent too, since a report can be lost and a peer can restart. */
    public void sendReportIfDue() {
        if (clock.getMonotonicMicros() >= nextReportAt) {
            nextReportAt = clock.getMonotonicMicros() + ResultSums.CHECKPOINT_MICROS;
            outbox.sendToPeers(new ResultReport(getOwnSums().selectLastEntries(REPORT_ENTRY_COUNT)));
        }
    }

    public void onReport(int sender, ResultSums report) {
        PeerSums previous = sumsByPeer.get(sender);
        sumsByPeer.put(
                sender,
                new PeerSums(
                        previous == null ? report : previous.sums.mergeReport(report), clock.getMonotonicMicros()));
        if (report.origin() > getOwnSums().origin()) {
            outbox.sendToExecutor(new ExecutorInput.RaiseSumOrigin(report.origin()));
        }
        stopIfOutvoted(report);
    }

    public void expireReports() {
        sumsByPeer.values().removeIf(peer -> clock.getMonotonicMicros() - peer.receivedAt > REPORT_LIFETIME);
    }

    public boolean canSendSnapshot() {
        return !isDisputed(getOwnSums());
    }

    /** Returns whether a snapshot with {@code sums} may be installed. It can show that this replica has diverged. */
    public boolean checkSnapshot(ResultSums sums) {
        stopIfOutvoted(sums);
        return !hasDiverged() && !isDisputed(sums);
    }

    public void addStatus(Map<Metric, Long> metrics, List<String> notices) {
        int differingMask = divergence != null
                ? divergence.quorumMask()
                : findReplicaMask(sums -> sums.findDifference(getOwnSums()) != NO_CHECKPOINT);
        metrics.put(Metric.DIVERGED, hasDiverged() ? 1L : 0L);
        metrics.put(Metric.DIFFERING_PEERS, (long) Integer.bitCount(differingMask));
        if (divergence != null) {
            notices.add(
                    "Stopped permanently: its results through " + Instant.ofEpochMilli(divergence.checkpoint() / 1000)
                            + " differ from those of the quorum " + LogStatus.describeReplicas(differingMask)
                            + ". Keep its data directory, which may hold the correct state; see docs/operations.md#divergence.");
        } else if (differingMask != 0) {
            notices.add("Its results differ from those of " + LogStatus.describeReplicas(differingMask)
                    + "; see docs/operations.md#divergence.");
        }
    }

    private void stopIfOutvoted(ResultSums reference) {
        long checkpoint = reference.findDifference(getOwnSums());
        if (checkpoint == NO_CHECKPOINT || hasDiverged()) {
            return;
        }
        int agreeingMask = findAgreeingMask(reference, checkpoint);
        if (config.thresholds().isQuorum(agreeingMask)) {
            var record = new Diverged(checkpoint, agreeingMask);
            outbox.appendRecord(record, 0);
            // The operator compares this final state with the quorum's.
            outbox.sendToExecutor(new ExecutorInput.CaptureSnapshot());
            markDiverged(record);
        }
    }

    /** Whether some replica differs from {@code reference} at a checkpoint at which no quorum confirms it. */
    private boolean isDisputed(ResultSums reference) {
        return Stream.concat(
                        Stream.of(getOwnSums()), sumsByPeer.values().stream().map(PeerSums::sums))
                .mapToLong(reference::findDifference)
                .anyMatch(checkpoint -> checkpoint != NO_CHECKPOINT
                        && !config.thresholds().isQuorum(findAgreeingMask(reference, checkpoint)));
    }

    private int findAgreeingMask(ResultSums reference, long checkpoint) {
        return findReplicaMask(sums -> sums.agreesThrough(reference, checkpoint));
    }

    private int findReplicaMask(Predicate<ResultSums> condition) {
        int replicaMask = condition.test(getOwnSums()) ? 1 << config.self() : 0;
        for (Map.Entry<Integer, PeerSums> peer : sumsByPeer.entrySet()) {
            replicaMask |= condition.test(peer.getValue().sums) ? 1 << peer.getKey() : 0;
        }
        return replicaMask;
    }

    private ResultSums getOwnSums() {
        return feed.getProgress().resultSums();
    }
}
