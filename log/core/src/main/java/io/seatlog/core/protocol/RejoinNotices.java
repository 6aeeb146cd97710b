package io.seatlog.core.protocol;

import static io.seatlog.command.LogStatus.describeReplicas;

import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.recovery.Recovery;
import io.seatlog.core.protocol.rejoin.Rejoin;
import java.util.List;

/** Tells the operator why this replica does not vote, and what it waits for. */
record RejoinNotices(Thresholds thresholds, Rejoin rejoin, FailureDetector detector, Recovery recovery) {
    List<String> listNotices() {
        if (!rejoin.isRejoining() || rejoin.isLearner()) {
            return List.of();
        }
        String cause = rejoin.getDiskState() == DiskState.LOST
                ? "Not voting: the disk was empty, damaged or rolled back. "
                : "Not voting: no position marker shows that the disk is current, as after a reboot. ";
        return List.of(cause + describeWait());
    }

    private String describeWait() {
        if (rejoin.isBlockedByInheritedLimit()) {
            return "An earlier release has reserved timestamps that are ahead of cluster time. Waiting until all replicas"
                    + " have reported them as unused, or until the used ones have passed.";
        }
        if (thresholds.isQuorum(detector.getContactMask())) {
            return "Catching up from the voting replicas.";
        }
        if (!rejoin.isVerified() && Integer.bitCount(rejoin.getLostMask()) > thresholds.maxFailures()) {
            return "More than %d replicas have lost state (%s). Start one on its current disk, or restore a backup."
                    .formatted(thresholds.maxFailures(), describeReplicas(rejoin.getLostMask()));
        }
        String advice = rejoin.getDiskState() == DiskState.LOST
                ? ""
                : " If this disk was certainly not rolled back, restart once with --trust-disk.";
        if (rejoin.getSilentMask() != 0) {
            return "Waiting for %d voting peers or for all replicas; no answer from %s.%s"
                    .formatted(thresholds.getQuorumSize(), describeReplicas(rejoin.getSilentMask()), advice);
        }
        if (rejoin.getAwaitedLearnerMask() != 0) {
            return "Waiting for the learners, which may have become voters; no answer from %s. Start them.%s"
                    .formatted(describeReplicas(rejoin.getAwaitedLearnerMask()), advice);
        }
        if (!rejoin.isVerified()) {
            return "Waiting until all replicas reach each other." + advice;
        }
        int waitingMask = recovery.getWaitingCoordinatorMask();
        return Integer.bitCount(waitingMask) < 2
                ? "Deciding the open commands with all replicas."
                : "Waiting for the operator: commands of %s conflict, and each may have been acknowledged.%s"
                        .formatted(describeReplicas(waitingMask), advice);
    }
}
