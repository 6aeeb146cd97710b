package io.seatlog.core.protocol;

import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.CriticalPeers;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Derives the interval between turns, and the peers that must not wait for one, from the round trips. A replica whose quorum is
 * nearer than that of most commands waits more, which does not delay the cluster's slowest commands. See journal/turns-with-slack.md.
 */
final class TurnPacing {
    /** A reply that is not critical waits for a turn at both ends, and either may have doubled its turns. */
    private static final int MAX_DEFERRED_INTERVALS = 4;

    /** With doubled turns, a command also waits longer for its batch and for the other replicas' decisions. */
    private static final int MIN_SLACK_INTERVALS = 2 * MAX_DEFERRED_INTERVALS;

    private static final double SLACK_FACTOR = 2;

    private final CoreConfig config;
    private final FailureDetector detector;
    private long intervalMicros;
    private boolean hasSlack;
    private CriticalPeers criticalPeers;

    TurnPacing(CoreConfig config, FailureDetector detector) {
        this.config = config;
        this.detector = detector;
        criticalPeers = new CriticalPeers(config.getEpoch(), config.self(), 0, 0);
    }

    long getIntervalMicros() {
        return intervalMicros;
    }

    /** @param factor multiplies the usual interval. One below 1 also suspends the longer turns of a replica with slack */
    long scaleIntervalMicros(double factor) {
        return Math.round(intervalMicros * (hasSlack && factor >= 1 ? Math.max(factor, SLACK_FACTOR) : factor));
    }

    CriticalPeers getCriticalPeers() {
        return criticalPeers;
    }

    void updateEstimates(LoadReport ownReport) {
        int mode = Integer.getInteger("pacing.mode", 3);
        List<LoadReport> reports = new ArrayList<>(List.of(ownReport));
        int voterMask = detector.getContactMask() & ~detector.getSuspectedMask();
        for (Peer peer : detector.getPeers()) {
            if (peer.heartbeat != null && (voterMask >> peer.index & 1) != 0) {
                reports.add(peer.heartbeat.load());
            }
        }
        long ownMicros = ownReport.quorumRoundTripMicros();
        long slackMicros = mode == 0 ? 0 : Math.max(0, findMedianRoundTripMicros(reports) - ownMicros);
        intervalMicros = Math.min(
                (ownMicros + Math.min(slackMicros, ownMicros)) / Timeouts.TURNS_PER_ROUND_TRIP, Long.getLong("pacing.max", Timeouts.MAX_TURN_INTERVAL));
        hasSlack = mode >= 3 && slackMicros > MIN_SLACK_INTERVALS * intervalMicros;
        int coordinatorMask = detector.getPeerMask(
                peer -> peer.heartbeat != null && (peer.heartbeat.load().criticalMask() >> config.self() & 1) != 0);
        criticalPeers = new CriticalPeers(
                config.getEpoch(), config.self(), findCriticalAcceptors(voterMask, mode >= 2 ? slackMicros : 0), coordinatorMask);
    }

    /** Returns the quorum round trip of the median command. Without load, each report counts equally. */
    static long findMedianRoundTripMicros(List<LoadReport> reports) {
        long totalWeight =
                reports.stream().mapToLong(report -> report.commandRate() + 1).sum();
        long weight = 0;
        for (LoadReport report : reports.stream()
                .sorted(Comparator.comparingLong(LoadReport::quorumRoundTripMicros))
                .toList()) {
            weight += report.commandRate() + 1;
            if (2 * weight >= totalWeight) {
                return report.quorumRoundTripMicros();
            }
        }
        return 0;
    }

    /** Returns the members of the nearest fast quorum whose deferred reply could arrive over {@code slackMicros} after the nearest quorum's last. */
    private int findCriticalAcceptors(int voterMask, long slackMicros) {
        List<Peer> nearest = detector.getPeers().stream()
                .filter(peer -> (voterMask >> peer.index & 1) != 0)
                .sorted(Comparator.comparingLong(peer -> peer.roundTripMicros))
                .limit(config.thresholds().getFastQuorumSize() - 1L)
                .toList();
        int requiredCount = Math.min(nearest.size(), config.thresholds().getQuorumSize() - 1);
        int mask = 0;
        for (Peer peer : nearest) {
            long leadMicros = nearest.get(Math.max(0, requiredCount - 1)).roundTripMicros - peer.roundTripMicros;
            mask |= Math.max(0, leadMicros) + slackMicros <= MAX_DEFERRED_INTERVALS * intervalMicros ? 1 << peer.index : 0;
        }
        return mask;
    }
}
