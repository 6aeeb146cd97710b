package io.seatlog.simulator;

import io.seatlog.command.ExecutionListener;
import io.seatlog.simulator.Violation.Property;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Stands for the change feeds, and checks that a replica gives up its log only for changes that its feed has. A committed command
 * is in f+1 logs, so it then stays on f+1 disks.
 *
 * <p>A write takes some time, and the history in a peer's snapshot must come from a running replica that has executed it.
 */
final class SimulatedFeeds {
    private static final long MAX_WRITE_MICROS = 150_000;

    enum Event {
        COPIED_HISTORY,
        MISSING_HISTORY
    }

    private final Context context;
    private final Coverage coverage;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Feed> feedsByReplica = new HashMap<>();
    private boolean isEnabled;

    SimulatedFeeds(Context context, Coverage coverage) {
        this.context = context;
        this.coverage = coverage;
    }

    /** The delays change a seed's schedule. Call before the first process starts. */
    void enableFeeds() {
        isEnabled = true;
    }

    ExecutionListener startFeed(int replica, BooleanSupplier isStopped) {
        var feed = new Feed(isStopped);
        feedsByReplica.put(replica, feed);
        return feed;
    }

    void checkSave(int replica, long watermarkMicros) {
        Feed feed = feedsByReplica.get(replica);
        if (isEnabled && feed != null && watermarkMicros > feed.durableMicros) {
            throw new Violation(
                    Property.HISTORY,
                    "R%d saves a checkpoint at %d, but its feed ends at %d",
                    replica,
                    watermarkMicros,
                    feed.durableMicros);
        }
    }

    private final class Feed implements ExecutionListener {
        private final BooleanSupplier isStopped;
        private long headMicros;
        private long durableMicros;
        private long requestedMicros;
        private long writtenAt;

        Feed(BooleanSupplier isStopped) {
            this.isStopped = isStopped;
        }

        @Override
        public void onWatermarkAdvanced(long watermarkMicros) {
            headMicros = watermarkMicros;
        }

        @Override
        public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
            headMicros = watermarkMicros;
        }

        @Override
        public boolean requestHistory(long reportedMicros, long snapshotMicros) {
            return requestDurability(snapshotMicros);
        }

        @Override
        public boolean requestDurability(long watermarkMicros) {
            if (!isEnabled || watermarkMicros <= durableMicros) {
                return true;
            }
            if (watermarkMicros != requestedMicros) {
                requestedMicros = watermarkMicros;
                writtenAt = context.getTime() + random.nextLong(MAX_WRITE_MICROS);
            }
            if (context.getTime() < writtenAt) {
                return false;
            }
            if (feedsByReplica.values().stream()
                    .noneMatch(feed -> feed.headMicros >= watermarkMicros && !feed.isStopped.getAsBoolean())) {
                coverage.addCount(Event.MISSING_HISTORY, 1);
                return false;
            }
            coverage.addCount(Event.COPIED_HISTORY, watermarkMicros > headMicros ? 1 : 0);
            durableMicros = watermarkMicros;
            return true;
        }
    }
}
