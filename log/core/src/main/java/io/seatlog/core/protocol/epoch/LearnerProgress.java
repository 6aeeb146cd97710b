package io.seatlog.core.protocol.epoch;

import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.results.ResultComparison;
import io.seatlog.core.protocol.runtime.Timeouts;

/** A learner's view of whether it could serve as soon as it votes. */
public record LearnerProgress(
        FailureDetector detector, ExecutorFeed feed, ResultComparison comparison, ClusterClock clock) {
    public boolean hasCaughtUp() {
        long watermark = feed.getProgress().watermark();
        long decidedWatermark = detector.getPeers().stream()
                .mapToLong(Peer::getDecidedWatermark)
                .max()
                .orElseThrow();
        return watermark > 0
                && decidedWatermark - watermark < Timeouts.STUCK_LAG / 2
                && detector.hasQuorum()
                && clock.isSynchronized()
                && !comparison.isDisputed();
    }
}
