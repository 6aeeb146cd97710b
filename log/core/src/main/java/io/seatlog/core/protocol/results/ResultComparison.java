package io.seatlog.core.protocol.results;

import static io.seatlog.core.model.ResultSums.NO_CHECKPOINT;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.execution.CapturePlan;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message.Disputes;
import io.seatlog.core.message.Message.Diverged;
import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.message.Message.StateLoss;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceSums;
import io.seatlog.core.model.ReplicaSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.runtime.Outbox;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares this replica's {@link ResultSums} with those of its peers and of their snapshots. A <em>dispute</em> is a peer's
 * differing sum at one checkpoint. It is open until the peer withdraws it or a quorum confirms this replica's sum. This
 * replica has diverged if a quorum confirms the peer's. See journal/result-comparison.md.
 */
public final class ResultComparison {
    /** A report overlaps those of the last 2 s. */
    private static final int REPORT_ENTRY_COUNT = 10;

    /** In the timestamps of executed commands, so that an idle executor gets no input. */
    private static final long RETENTION_INTERVAL = 5_000_000;

    /** A snapshot whose results differ from this replica's in the incomplete {@code checkpoint}. */
    private record RejectedSnapshot(int source, long checkpoint) {}

    private final int self;
    private final int replicaCount;
    private final ExecutorFeed feed;
    private final Rejoin rejoin;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Runnable onChange;
    private final PeerReports reports;
    private final Map<Integer, ReplicaSums> disputesByPeer = new TreeMap<>();

    /** Sums are cumulative, so each later report of these peers would open a dispute until the quorum's reports arrive. */
    private int outvotedMask;

    private @Nullable Diverged divergence;
    private @Nullable RejectedSnapshot rejectedSnapshot;
    private long stateLossIncarnation;
    private long nextReportAt;
    private long nextRetentionCheckpoint;

    /** @param onChange runs when this replica diverges, and when its disputes change */
    public ResultComparison(
            CoreConfig config, ExecutorFeed feed, Rejoin rejoin, ClusterClock clock, Outbox outbox, Runnable onChange) {
        this.self = config.self();
        replicaCount = config.getReplicaCount();
        this.feed = feed;
        this.rejoin = rejoin;
        this.clock = clock;
        this.outbox = outbox;
        this.onChange = onChange;
        reports = new PeerReports(config.thresholds());
    }

    public boolean hasDiverged() {
        return divergence != null;
    }

    public boolean isDisputed() {
        return !disputesByPeer.isEmpty();
    }

    public boolean hasDisputedPeer() {
        return reports.hasDisputes();
    }

    public void markDiverged(Diverged record) {
        divergence = record;
        onChange.run();
    }

    public void restoreState(Disputes record) {
        disputesByPeer.clear();
        record.disputes().forEach(dispute -> disputesByPeer.put(dispute.replica(), dispute));
    }

    public void restoreState(StateLoss record) {
        stateLossIncarnation = record.incarnation();
    }

    /**
     * Takes over what the previous epoch knew about the members of this one.
     *
     * @param previousIndexes by replica, its index in the previous epoch, or -1
     */
    public void continueComparison(ResultComparison previous, int[] previousIndexes) {
        stateLossIncarnation = previous.stateLossIncarnation;
        for (int peer = 0; peer < replicaCount; peer++) {
            ReplicaSums dispute = previous.disputesByPeer.get(previousIndexes[peer]);
            if (dispute != null) {
                disputesByPeer.put(peer, new ReplicaSums(peer, dispute.incarnation(), dispute.sums()));
            }
        }
        appendState();
    }

    /** Keeps the last state loss and the open disputes in a log that is about to be truncated. */
    public void appendState() {
        if (stateLossIncarnation > 0) {
            outbox.appendRecord(new StateLoss(stateLossIncarnation), 0);
        }
        if (isDisputed()) {
            outbox.appendRecord(new Disputes(listDisputes()), 0);
        }
    }

    /** Unchanged sums are sent too, since a report can be lost and a peer can restart. */
    public void sendReportIfDue() {
        recordStateLoss();
        if (clock.getMonotonicMicros() >= nextReportAt) {
            nextReportAt = clock.getMonotonicMicros() + ResultSums.CHECKPOINT_MICROS;
            outbox.sendToPeers(new ResultReport(
                    getOwnSums().selectLastEntries(REPORT_ENTRY_COUNT), stateLossIncarnation, listDisputes()));
            retainSumsIfDue();
        }
    }

    /** The own checkpoint is for the replicas that copy this state. */
    private void retainSumsIfDue() {
        long checkpoint = getOwnSums().entries().getLast().checkpoint();
        if (checkpoint > nextRetentionCheckpoint) {
            nextRetentionCheckpoint = checkpoint + RETENTION_INTERVAL;
            outbox.sendToExecutor(new ExecutorInput.RetainSums(TimestampVector.create(
                    replicaCount, replica -> replica == self ? checkpoint : reports.getCheckpoint(replica))));
        }
    }

    /** It is logged, since a peer that has a dispute with the lost state can be down for any time. */
    private void recordStateLoss() {
        long incarnation = rejoin.getRecords().getIncarnation(self);
        if (incarnation > stateLossIncarnation
                && rejoin.getDiskState() == DiskState.LOST
                && !feed.hasRestoredSnapshot()) {
            stateLossIncarnation = incarnation;
            outbox.appendRecord(new StateLoss(incarnation), 0);
        }
    }

    public void onReport(int sender, ResultReport report) {
        if (!reports.addReport(sender, rejoin.getRecords().getIncarnation(sender), report)) {
            outvotedMask &= ~(1 << sender);
        }
        if (report.sums().origin() > getOwnSums().origin()) {
            outbox.sendToExecutor(new ExecutorInput.RaiseSumOrigin(report.sums().origin()));
        }
        runChecks();
    }

    /** Also needed without a new report, since this replica can reach a checkpoint after the peer has fallen silent. */
    public void runChecks() {
        for (ReplicaSums peer : reports.listSums()) {
            if (peer.sums().agreesThrough(getOwnSums(), 0)) {
                outvotedMask &= ~(1 << peer.replica());
            }
        }
        compareSums(reports.listSumsAndDisputes());
    }

    public boolean canSendSnapshot() {
        return !isDisputed();
    }

    /** Returns whether a peer's snapshot may be installed. It can show that this replica has diverged. */
    public boolean checkSnapshot(Snapshot snapshot, InstanceSums ownInstanceSums) {
        ResultSums sums = snapshot.resultSums();
        ResultSums comparableSums = snapshot.selectComparableSums(self, getOwnSums());
        // Sums are cumulative, so a quorum that confirms the recent ones confirms the retained ones too.
        stopIfOutvoted(sums, comparableSums.findDifference(getOwnSums()));
        int source = sums.lineage().transfers().getLast().source();
        compareSums(List.of(attributeSums(source, comparableSums)));
        long checkpoint = ownInstanceSums.findDifference(snapshot.retainedSums().instanceSums());
        if (checkpoint > getOwnSums().through()) {
            // Without an own sum at that checkpoint, no dispute could end.
            stopIfOutvoted(sums, checkpoint);
            rejectedSnapshot = new RejectedSnapshot(source, checkpoint);
            return false;
        }
        // The installation would erase this replica's side of an open dispute.
        return !hasDiverged()
                && comparableSums.findDifference(getOwnSums()) == NO_CHECKPOINT
                && listDisputes().stream()
                        .allMatch(dispute -> isOutvoted(dispute, sums)
                                || (comparableSums.confirms(
                                                getOwnSums(), dispute.sums().through())
                                        && reports.isWithdrawn(dispute, sums)))
                && findDisputes(reports.listSumsAndDisputes(), sums).stream()
                        .allMatch(dispute -> reports.isWithdrawn(dispute, sums) || isOutvoted(dispute, sums));
    }

    public void addStatus(Map<Metric, Long> metrics, List<String> notices) {
        int differingMask = divergence != null
                ? divergence.quorumMask()
                : disputesByPeer.keySet().stream().mapToInt(peer -> 1 << peer).sum();
        metrics.put(Metric.CONFIRMED_RESULTS_MICROS, reports.findConfirmedCheckpoint(getOwnSums()));
        metrics.put(Metric.DIVERGED, hasDiverged() ? 1L : 0L);
        metrics.put(Metric.DIFFERING_PEERS, (long) Integer.bitCount(differingMask));
        if (divergence != null) {
            // The protocol has stopped, so advice such as --trust-disk would have no effect.
            notices.clear();
            notices.add(
                    "Stopped permanently: its results through " + Instant.ofEpochMilli(divergence.checkpoint() / 1000)
                            + " differ from those of the quorum " + LogStatus.describeReplicas(differingMask)
                            + ". Peers count it as down, also when they wait for all replicas. To replace it, move its data directory aside,"
                            + " keep that since it may hold the correct state, and start the replica again; see docs/operations.md#divergence.");
        } else if (differingMask != 0) {
            notices.add("Serves nothing: its results differ from those of " + LogStatus.describeReplicas(differingMask)
                    + ", and no quorum confirms them; see docs/operations.md#disputed-results.");
        } else if (rejectedSnapshot != null
                && rejectedSnapshot.checkpoint > getOwnSums().through()) {
            notices.add("Installs no snapshot: its last results differ from those of "
                    + LogStatus.describeReplicas(1 << rejectedSnapshot.source)
                    + ", and no quorum confirms either; see docs/operations.md#disputed-results.");
        }
    }

    private void compareSums(List<ReplicaSums> others) {
        others.forEach(other -> stopIfOutvoted(other.sums(), other.sums().findDifference(getOwnSums())));
        if (hasDiverged()) {
            return;
        }
        List<ReplicaSums> previousDisputes = listDisputes();
        disputesByPeer.values().removeIf(this::settleDispute);
        for (ReplicaSums dispute : findDisputes(others, getOwnSums())) {
            if (!disputesByPeer.containsKey(dispute.replica()) && !settleDispute(dispute)) {
                disputesByPeer.put(dispute.replica(), dispute);
            }
        }
        if (!listDisputes().equals(previousDisputes)) {
            outbox.appendRecord(new Disputes(listDisputes()), 0);
            onChange.run();
        }
    }

    /** @param checkpoint one at which this replica differs from the state of {@code reference}, or NO_CHECKPOINT */
    private void stopIfOutvoted(ResultSums reference, long checkpoint) {
        if (checkpoint == NO_CHECKPOINT || hasDiverged()) {
            return;
        }
        ReplicaSums ownSums = attributeSums(
                self,
                getOwnSums().selectCheckpoint(Math.min(checkpoint, getOwnSums().through())));
        int quorumMask = reports.findQuorumMask(reference, checkpoint, ownSums);
        if (quorumMask != 0) {
            var record = new Diverged(checkpoint, quorumMask);
            outbox.appendRecord(record, 0);
            // The operator compares this final state with the quorum's.
            outbox.sendToExecutor(new ExecutorInput.StartCapture(CapturePlan.FINAL));
            markDiverged(record);
        }
    }

    /** Returns false if {@code dispute} remains open. A restart can replay a fault in memory away. */
    private boolean settleDispute(ReplicaSums dispute) {
        if (getOwnSums().confirms(dispute.sums(), dispute.sums().through())
                || reports.isWithdrawn(dispute, getOwnSums())) {
            return true;
        }
        boolean isOutvoted = isOutvoted(dispute, getOwnSums());
        outvotedMask |= isOutvoted ? 1 << dispute.replica() : 0;
        return isOutvoted;
    }

    private boolean isOutvoted(ReplicaSums dispute, ResultSums reference) {
        return reports.findQuorumMask(reference, dispute.sums().through(), attributeSums(self, getOwnSums())) != 0;
    }

    /** Returns the sums of the peers in {@code others} that differ from {@code reference}, each at one checkpoint. */
    private List<ReplicaSums> findDisputes(List<ReplicaSums> others, ResultSums reference) {
        return others.stream()
                .filter(other -> other.replica() != self && (outvotedMask >> other.replica() & 1) == 0)
                .<ReplicaSums>mapMulti((other, disputes) -> {
                    long checkpoint = other.sums().findDifference(reference);
                    if (checkpoint != NO_CHECKPOINT) {
                        disputes.accept(new ReplicaSums(
                                other.replica(),
                                other.incarnation(),
                                other.sums().selectCheckpoint(checkpoint)));
                    }
                })
                .toList();
    }

    private List<ReplicaSums> listDisputes() {
        return List.copyOf(disputesByPeer.values());
    }

    private ReplicaSums attributeSums(int replica, ResultSums sums) {
        return new ReplicaSums(replica, rejoin.getRecords().getIncarnation(replica), sums);
    }

    private ResultSums getOwnSums() {
        return feed.getProgress().resultSums();
    }
}
