package io.seatlog.core.protocol;

import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message.SnapshotSaved;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;

/** Bounds memory and disk: drops executed instances, and saves the snapshots that let the log be truncated. */
final class Compaction {
    /** An idle replica logs only limits. It takes a snapshot after this many records. */
    private static final long IDLE_RECORD_COUNT = 20_000;

    /** Above this rate the snapshot interval shrinks, which bounds the log and its replay. See journal/throughput.md. */
    private static final long MAX_INTERVAL_COMMANDS_PER_MILLI = 600;

    private static final long TRUNCATION_STEP = 20_000;

    private final CoreConfig config;
    private final Ledger ledger;
    private final ExecutorFeed feed;
    private final SnapshotSender snapshotSender;
    private final ClusterClock clock;
    private final Outbox outbox;

    private boolean isCapturing;
    private int savingCount;
    private long highestSavedWatermark;
    private long capturedAt;
    private long capturedCommandCount;
    private long capturedPosition;

    Compaction(
            CoreConfig config,
            Ledger ledger,
            ExecutorFeed feed,
            SnapshotSender snapshotSender,
            ClusterClock clock,
            Outbox outbox) {
        this.config = config;
        this.ledger = ledger;
        this.feed = feed;
        this.snapshotSender = snapshotSender;
        this.clock = clock;
        this.outbox = outbox;
    }

    /** Staggers the replicas, so that those that share a disk do not all write at once. */
    void start(long snapshotWatermark) {
        highestSavedWatermark = snapshotWatermark;
        capturedAt = clock.getMonotonicMicros()
                - config.snapshotIntervalMicros() * config.self() / (config.getReplicaCount() + 1);
    }

    void runChecks() {
        truncateLedger();
        long now = clock.getMonotonicMicros();
        long commandCount = feed.getProgress().executedCommandCount();
        long elapsedMicros = Math.max(
                now - capturedAt, (commandCount - capturedCommandCount) * 1000 / MAX_INTERVAL_COMMANDS_PER_MILLI);
        if (!isCapturing
                && savingCount == 0
                && elapsedMicros >= config.snapshotIntervalMicros()
                && (commandCount > capturedCommandCount
                        || outbox.getPosition() - capturedPosition > IDLE_RECORD_COUNT)) {
            isCapturing = true;
            capturedAt = now;
            capturedCommandCount = commandCount;
            capturedPosition = outbox.getPosition();
            outbox.sendToExecutor(new ExecutorInput.CaptureSnapshot());
        }
    }

    void onSnapshotCaptured(Snapshot snapshot) {
        if (isCapturing) {
            isCapturing = false;
            saveSnapshot(snapshot);
        }
    }

    /** Returns false for a snapshot older than the one on disk, since the log no longer reaches back to it. */
    boolean saveSnapshot(Snapshot snapshot) {
        if (snapshot.watermark() < highestSavedWatermark) {
            return false;
        }
        highestSavedWatermark = snapshot.watermark();
        savingCount++;
        outbox.saveSnapshot(snapshot);
        return true;
    }

    void onSnapshotSaved(Snapshot snapshot) {
        savingCount--;
        outbox.appendRecord(new SnapshotSaved(snapshot.watermark()), 0);
        outbox.truncateLog(snapshot.watermark() - Proposal.STALENESS_BOUND_MICROS);
    }

    private void truncateLedger() {
        // An installed snapshot can reflect an instance whose decision never arrives here. It must not pin the prefix.
        long executedThrough = feed.getProgress().watermark() - Proposal.STALENESS_BOUND_MICROS;
        if (ledger.getDecidedWatermark() < executedThrough) {
            ledger.truncate(executedThrough);
        }
        long watermark = Math.min(feed.getProgress().watermark(), ledger.getDecidedWatermark());
        ledger.dropCachedKeys(watermark - Proposal.STALENESS_BOUND_MICROS);
        // Every undecided instance covers all up to here, so no vote or validation needs them.
        long limit = watermark - Proposal.STALENESS_BOUND_MICROS;
        long pinnedLimit = snapshotSender.findPinnedWatermark(limit) - Proposal.STALENESS_BOUND_MICROS;
        truncateOldest(Math.min(limit, pinnedLimit), config.retentionBytes(), watermark - Timeouts.RETENTION);
        // A peer that needs more than this must start again with a newer snapshot.
        truncateOldest(limit, config.maxLedgerBytes(), 0);
    }

    /** Drops instances up to {@code limit} while the ledger exceeds {@code maxBytes} or has any below {@code minTimestamp}. */
    private void truncateOldest(long limit, long maxBytes, long minTimestamp) {
        long oldest = ledger.findOldestTimestamp();
        while (oldest <= limit && (ledger.getRetainedBytes() > maxBytes || oldest < minTimestamp)) {
            ledger.truncate(Math.min(limit, oldest + TRUNCATION_STEP));
            oldest = ledger.findOldestTimestamp();
        }
    }
}
