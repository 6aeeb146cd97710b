package io.seatlog.core.protocol.results;

import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.model.ReplicaSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Thresholds;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The latest {@link ResultReport} of each peer. Reports never expire: a silent peer may be the correct one. */
final class PeerReports {
    private record Report(ReplicaSums sums, long stateLossIncarnation, List<ReplicaSums> disputes) {}

    private final Thresholds thresholds;
    private final Map<Integer, Report> reportsByPeer = new TreeMap<>();

    PeerReports(Thresholds thresholds) {
        this.thresholds = thresholds;
    }

    /** Returns whether the report is about the same state as the peer's previous one. */
    boolean addReport(int peer, long incarnation, ResultReport report) {
        Report previous = reportsByPeer.get(peer);
        ResultSums sums = report.sums();
        boolean isSameState = false;
        if (previous != null
                && previous.sums.incarnation() == incarnation
                && previous.sums.sums().lineage().equals(sums.lineage())) {
            sums = previous.sums.sums().mergeReport(sums);
            isSameState = true;
        }
        reportsByPeer.put(
                peer,
                new Report(new ReplicaSums(peer, incarnation, sums), report.stateLossIncarnation(), report.disputes()));
        return isSameState;
    }

    List<ReplicaSums> listSums() {
        return reportsByPeer.values().stream().map(Report::sums).toList();
    }

    /** Returns the last checkpoint of the peer's report, or 0. */
    long getCheckpoint(int peer) {
        Report report = reportsByPeer.get(peer);
        return report == null ? 0 : report.sums.sums().through();
    }

    boolean hasDisputes() {
        return reportsByPeer.values().stream().anyMatch(report -> !report.disputes.isEmpty());
    }

    /** Returns the peers' own sums, and those that dispute theirs, which may come from replicas that are silent now. */
    List<ReplicaSums> listSumsAndDisputes() {
        return Stream.concat(
                        listSums().stream(),
                        reportsByPeer.values().stream().flatMap(report -> report.disputes.stream()))
                .toList();
    }

    /** Whether the replica of {@code dispute} has since lost that state, or has reported the results of {@code reference}. */
    boolean isWithdrawn(ReplicaSums dispute, ResultSums reference) {
        Report report = reportsByPeer.get(dispute.replica());
        return report != null
                && (report.stateLossIncarnation > dispute.incarnation()
                        || report.sums.sums().confirms(reference, dispute.sums().through()));
    }

    /**
     * Returns a quorum of replicas that confirm {@code reference} at {@code checkpoint}, or 0. Replicas whose states have
     * one root count once, since one fault can explain all their results.
     */
    int findQuorumMask(ResultSums reference, long checkpoint, ReplicaSums ownSums) {
        Set<Integer> rootReplicas = new HashSet<>();
        int quorumMask = 0;
        for (ReplicaSums candidate :
                Stream.concat(Stream.of(ownSums), listSums().stream()).toList()) {
            if (candidate.sums().confirms(reference, checkpoint) && rootReplicas.add(candidate.findRootReplica())) {
                quorumMask |= 1 << candidate.replica();
            }
        }
        return thresholds.isQuorum(quorumMask) ? quorumMask : 0;
    }

    /** Returns the last checkpoint through which a quorum has {@code ownSums}, or 0. No other results can then win a dispute. */
    long findConfirmedCheckpoint(ResultSums ownSums) {
        return Stream.concat(Stream.of(ownSums), listSums().stream().map(ReplicaSums::sums))
                .filter(sums -> sums.agreesThrough(ownSums, 0))
                .map(sums -> sums.findCommonCheckpoint(ownSums))
                .sorted(Comparator.reverseOrder())
                .skip(thresholds.getQuorumSize() - 1)
                .findFirst()
                .orElse(0L);
    }
}
