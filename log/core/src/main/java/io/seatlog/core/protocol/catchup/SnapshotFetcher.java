package io.seatlog.core.protocol.catchup;

import io.seatlog.command.Metric;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.ChunkPacks;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Receives a peer's checkpoint, with a window of outstanding requests: first its manifest, and then the chunks that this replica
 * lacks. They go to the disk, where a later transfer from any source finds them.
 */
public final class SnapshotFetcher {
    /** The window doubles per round trip, since a new flow starts slowly. */
    private static final int MIN_WINDOW_PARTS = 4;

    private static final int MAX_WINDOW_PARTS = 512;
    private static final long MAX_WINDOW_BYTES = 32 << 20;

    /** If all peers are silent for this long at once, the cause is at this replica and not at the source. */
    private static final long LOCAL_STALL = 4 * Timeouts.HEARTBEAT_INTERVAL;

    private static final long PART_TIMEOUT = 500_000;

    /** A source that sends nothing for this long is replaced. */
    private static final long TRANSFER_TIMEOUT = 1_200_000;

    /** A transfer with fewer bytes, up to the end of its next pack, loses almost nothing by restarting at another source. */
    private static final long CHEAP_RESTART_BYTES = 64 << 10;

    /** Parts this small cannot fill a queue, so a silence means that all outstanding ones are lost. */
    private static final int SMALL_PART_BYTES = 16 << 10;

    /** A snapshot with more parts has large packs, even if its manifest is small. */
    private static final int MAX_SMALL_PART_COUNT = 2 * ChunkPacks.MIN_PACK_COUNT;

    /** Replacing a source costs a capture and the parts in flight, so its parts extend the timeout up to here, while it is in contact. */
    private static final long MAX_TRANSFER_TIMEOUT = 8_000_000;

    private static final long MAX_TIMEOUT_PER_PART = 250_000;

    /**
     * A transfer outlasts a silence of its duration divided by this, also without contact, which a saturated link loses
     * often. A long transfer would otherwise restart at each such stall, and never finish.
     */
    private static final long DURATION_PER_TIMEOUT = 4;

    /** Allows 19 s for the first pack. A link that needs longer has hardly the bandwidth for heartbeats. */
    private static final long MAX_TIMEOUT_FACTOR = 16;

    /** A source must capture its changes and hash its table before the first part. Its table's size reflects both. */
    private static final long CAPTURE_BYTES_PER_MICRO = 50;

    /** After a longer transfer under load, fetching the changes since is faster than executing their commands. */
    private static final long MAX_INSTALLED_AGE = 20_000_000;

    /** A restart of this replica loses the parts of about this long. */
    private static final long COMMIT_INTERVAL = 1_000_000;

    private final int self;
    private final HeapBudget heap;
    private final CheckpointTracker tracker;
    private final ExecutorFeed feed;
    private final Counters counters;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final NavigableMap<Integer, byte[]> manifestPieces = new TreeMap<>();

    /** The parts to request. */
    private final BitSet missingParts = new BitSet();

    /** The outstanding requests, in the order of sending. */
    private final SequencedMap<Integer, Long> requestTimes = new LinkedHashMap<>();

    /** The parts that were requested again after a later one. The answer to the first request may still arrive. */
    private final BitSet overtakenParts = new BitSet();

    /** By peer, when its last transfer failed without a local stall. A complete transfer clears it. */
    private final Map<Integer, Long> failureTimes = new TreeMap<>();

    private int source = -1;
    private long snapshotId;
    private int pieceCount;
    private int partCount;
    /** The index of the first part without records. */
    private int firstTablePart;

    private boolean isPreliminary;
    private int receivedPartCount;

    /** Null until the manifest has been compared with the stored chunks. */
    private @Nullable Checkpoint plan;

    /** What has been received, but not yet written. */
    private long unwrittenBytes;

    /** The mean size of the packs to fetch, or 0. */
    private long packBytes;

    /** What the last two transfers had to fetch at their starts, or Long.MAX_VALUE. */
    private long missingBytes = Long.MAX_VALUE;

    private long previousMissingBytes = Long.MAX_VALUE;
    private boolean isMostlyRecords;

    /** The {@link #missingBytes} of the last complete transfer if that was preliminary, or Long.MAX_VALUE. */
    private long preliminaryBytes = Long.MAX_VALUE;

    private long committedAt;
    private long startedAt;
    private long progressAt;
    private long receivedBytes;
    private long watermark;

    /** The sources whose transfers have timed out. A late part from one of them shows that it was only slow. */
    private int timedOutMask;

    /** Doubles with each transfer that timed out although its parts were on their way. A complete transfer resets it. */
    private long timeoutFactor = 1;

    private boolean hasStalledLocally;
    private boolean isInstalling;

    public SnapshotFetcher(
            CoreConfig config,
            CheckpointTracker tracker,
            ExecutorFeed feed,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            Counters counters) {
        this.tracker = tracker;
        this.feed = feed;
        this.counters = counters;
        self = config.self();
        heap = config.heap();
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
    }

    public boolean isActive() {
        return source >= 0 || isInstalling;
    }

    /** Returns the watermark of the snapshot that is arriving or being installed, or 0. A preliminary one has none. */
    public long getWatermark() {
        return isActive() && !isPreliminary ? watermark : 0;
    }

    /** Whether this transfer has taken so long that another round follows instead of an installation. It needs no instances. */
    public boolean isPreliminary() {
        return isPreliminary;
    }

    /** Returns what has been received of the snapshot that is arriving or being installed, or 0. */
    public long getReceivedBytes() {
        return isActive() ? receivedBytes : 0;
    }

    /** Whether each transfer leaves less for the next. Only records last, since the deduplication table keeps expiring. */
    boolean isConverging() {
        return isPreliminary || (isMostlyRecords && missingBytes < previousMissingBytes);
    }

    long countRemainingBytes() {
        return Math.max(0, missingBytes - getReceivedBytes());
    }

    void forgetTransfers() {
        missingBytes = isActive() ? missingBytes : Long.MAX_VALUE;
    }

    boolean isSource(Peer peer) {
        return peer.index == source;
    }

    /** Returns the share of the current transfer's parts that have arrived, or 0. */
    double getReceivedRatio() {
        return plan == null
                ? 0
                : (double) receivedPartCount / (receivedPartCount + requestTimes.size() + missingParts.cardinality());
    }

    /**
     * Returns the peers whose deduplication table does not fit into this replica's heap. They have heard its limit by now,
     * and refuse commands until the table has shrunk. A peer with the same limit always fits.
     */
    int getOversizedMask() {
        long maxBytes = heap.maxDeduplicationBytes();
        return detector.getPeerMask(peer -> peer.heartbeat != null
                && peer.heartbeat.table().maxBytes() > maxBytes
                && heap.isTableOversized(peer.heartbeat.table().byteCount()));
    }

    /** Ends a transfer whose source no longer has the instances above {@code after}, which must follow the snapshot. */
    void cancelIfSourceTruncated(long after) {
        if (plan != null && !isPreliminary && detector.getPeer(source).truncatedThrough > after) {
            endTransfer();
        }
    }

    /**
     * Starts with the nearest unsuspected candidate whose last transfer has not failed. Earlier suspicions do not count,
     * since a replica that has just started suspects every peer at some time. No transfer may be active. None starts if
     * all candidates are in {@link #getOversizedMask}.
     */
    void startTransfer(int candidateMask) {
        int fittingMask = candidateMask & ~getOversizedMask();
        if (fittingMask == 0) {
            return;
        }
        source = detector.getPeers().stream()
                .filter(peer -> (fittingMask >> peer.index & 1) != 0)
                .min(Comparator.<Peer>comparingLong(peer -> failureTimes.getOrDefault(peer.index, 0L))
                        .thenComparing(peer -> peer.isSuspected)
                        .thenComparingLong(peer -> peer.roundTripMicros))
                .orElseThrow()
                .index;
        snapshotId = 0;
        receivedPartCount = 0;
        packBytes = 0;
        receivedBytes = 0;
        watermark = 0;
        hasStalledLocally = false;
        startedAt = clock.getMonotonicMicros();
        progressAt = startedAt;
        committedAt = startedAt;
        requestPart(0);
    }

    /**
     * Restarts a transfer that has received little, if its source has missed a retransmission timeout and another
     * candidate is unsuspected and has not failed recently. Each faulty peer would otherwise cost a {@link #TRANSFER_TIMEOUT}.
     * If all sources are merely slow, all soon count as failed, and the full timeout applies.
     */
    void replaceOverdueSource(int candidateMask) {
        if (source < 0
                || requestTimes.isEmpty()
                || hasStalledLocally
                || timeoutFactor > 1
                || receivedBytes + packBytes >= CHEAP_RESTART_BYTES) {
            return;
        }
        // A local stall that delays the answer must be detected before the source is blamed.
        long timeout = LOCAL_STALL
                + estimateCaptureMicros()
                + Math.min(detector.getPeer(source).getRetransmissionTimeout(), detector.getRetransmissionTimeout());
        long recentSince = clock.getMonotonicMicros() - 2 * TRANSFER_TIMEOUT;
        int replacementMask = candidateMask
                & ~getOversizedMask()
                & detector.getPeerMask(peer -> peer.index != source
                        && !peer.isSuspected
                        && failureTimes.getOrDefault(peer.index, 0L) < recentSince);
        if (replacementMask != 0 && clock.getMonotonicMicros() - progressAt > timeout) {
            abandonTransfer();
            startTransfer(replacementMask);
        }
    }

    /** Returns the checkpoint once it is complete and recent. No other transfer starts until {@link #finishInstallation}. */
    public @Nullable Checkpoint onPart(int sender, SnapshotPart part) {
        if (part.partIndex() == SnapshotSender.UNKNOWN_SNAPSHOT_INDEX) {
            if (sender == source && part.snapshotId() == snapshotId) {
                abandonTransfer();
            }
            return null;
        }
        // On a slow link, the parts of an ended transfer delay those of the next. Restarting again would only add to
        // them.
        if (part.data().length >= SMALL_PART_BYTES || part.partCount() > MAX_SMALL_PART_COUNT) {
            progressAt = clock.getMonotonicMicros();
            if ((timedOutMask >> sender & 1) != 0) {
                timedOutMask = 0;
                timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
            }
        }
        // Any first part will do, so that sources that all need longer than the timeout for it still succeed.
        if (source >= 0 && snapshotId == 0 && part.partIndex() == 0) {
            source = sender;
        }
        if (sender != source
                || (snapshotId != 0 && part.snapshotId() != snapshotId)
                || !requestTimes.containsKey(part.partIndex())) {
            return null;
        }
        repeatOvertakenRequests(part.partIndex());
        requestTimes.remove(part.partIndex());
        receivedBytes += part.data().length;
        snapshotId = part.snapshotId();
        partCount = part.partCount();
        progressAt = clock.getMonotonicMicros();
        receivedPartCount++;
        counters.add(Metric.SNAPSHOT_RECEIVED_BYTES_TOTAL, part.data().length);
        if (plan == null) {
            addManifestPiece(part);
        } else {
            storePack(part.data());
            markIfPreliminary(plan);
        }
        fillWindow();
        if (plan == null || !requestTimes.isEmpty() || !missingParts.isEmpty()) {
            return null;
        }
        Checkpoint checkpoint = plan.withHeader(plan.header().recordTransfer(source));
        isInstalling = !isPreliminary;
        preliminaryBytes = isInstalling ? Long.MAX_VALUE : missingBytes;
        endTransfer();
        failureTimes.clear();
        timeoutFactor = 1;
        timedOutMask = 0;
        return isInstalling ? checkpoint : null;
    }

    /**
     * Each round must be smaller by a third, so that the rounds end. A small table shows that few commands are missing. Most of the
     * table expires before the next round ends, so only a round that may be installed fetches it.
     */
    private void markIfPreliminary(Checkpoint checkpoint) {
        if (!isPreliminary
                && isMostlyRecords
                && progressAt - startedAt > MAX_INSTALLED_AGE
                && missingParts.previousSetBit(firstTablePart - 1) >= 0
                && missingBytes < preliminaryBytes / 3 * 2
                && Chunk.sumBytes(checkpoint.parts()) > heap.maxSavedTableBytes()) {
            isPreliminary = true;
            missingParts.clear(Math.min(firstTablePart, partCount - 1), partCount - 1);
        }
    }

    public void onDownloadPlanned(CheckpointEvent.DownloadPlanned planned) {
        if (source < 0 || planned.snapshotId() != snapshotId || plan != null || manifestPieces.size() < pieceCount) {
            return;
        }
        plan = planned.plan();
        watermark = plan.getWatermark();
        planned.missingPacks().stream().forEach(packIndex -> missingParts.set(pieceCount + packIndex));
        // This request tells the source that the next transfer needs a new snapshot.
        missingParts.set(partCount - 1);
        firstTablePart = pieceCount + planned.recordPackCount();
        previousMissingBytes = missingBytes;
        missingBytes = planned.missingBytes();
        isMostlyRecords = Chunk.sumBytes(plan.records().listChunks()) > Chunk.sumBytes(plan.parts());
        packBytes = planned.missingBytes() / missingParts.cardinality();
        resumeRequests();
    }

    public void onPackStored(CheckpointEvent.PackStored stored) {
        // The pack can be from an earlier epoch.
        unwrittenBytes = Math.max(0, unwrittenBytes - stored.byteCount());
        if (source >= 0 && plan != null) {
            resumeRequests();
        }
    }

    private void addManifestPiece(SnapshotPart part) {
        if (part.partIndex() == 0) {
            pieceCount = ChunkPacks.readPieceCount(part.data());
            missingParts.set(1, pieceCount);
        }
        manifestPieces.put(part.partIndex(), part.data());
        if (manifestPieces.size() == pieceCount) {
            outbox.addCheckpointTask(new CheckpointTask.PlanDownload(
                    self,
                    snapshotId,
                    List.copyOf(manifestPieces.values()),
                    tracker.getBase(),
                    feed.getProgress().resultSums()));
        }
    }

    private void storePack(byte[] pack) {
        boolean commitsDownload = progressAt - committedAt >= COMMIT_INTERVAL;
        committedAt = commitsDownload ? progressAt : committedAt;
        unwrittenBytes += pack.length;
        outbox.addCheckpointTask(new CheckpointTask.StorePack(pack, commitsDownload));
    }

    /** The wait for this replica's disk does not count against the source. */
    private void resumeRequests() {
        progressAt = requestTimes.isEmpty() ? clock.getMonotonicMicros() : progressAt;
        fillWindow();
    }

    private void fillWindow() {
        // The window must fit into the source's send queue, whose limit follows its heap.
        long windowBytes = Math.min(MAX_WINDOW_BYTES, heap.getMaxSendQueueBytes() / 2);
        long maxWindow = Math.min(MAX_WINDOW_PARTS, windowBytes / Math.max(packBytes, ChunkPacks.PACK_BYTES));
        long window = Math.clamp(maxWindow, 1, MIN_WINDOW_PARTS + receivedPartCount);
        for (int index = missingParts.nextSetBit(0);
                index >= 0 && requestTimes.size() < window && unwrittenBytes < windowBytes;
                index = missingParts.nextSetBit(index)) {
            missingParts.clear(index);
            requestPart(index);
        }
    }

    public void finishInstallation() {
        isInstalling = false;
    }

    public void runChecks() {
        if (requestTimes.isEmpty()) {
            return;
        }
        long now = clock.getMonotonicMicros();
        hasStalledLocally |= detector.getPeerMask(peer -> now - peer.heartbeatReceivedAt < LOCAL_STALL) == 0;
        long extension = Math.min(
                Timeouts.TRANSFER_PER_BYTE * (receivedBytes + packBytes), MAX_TIMEOUT_PER_PART * receivedPartCount);
        long timeout = detector.getPeer(source).isInContact(now)
                ? Math.min(TRANSFER_TIMEOUT + extension, MAX_TRANSFER_TIMEOUT) * timeoutFactor
                        + estimateCaptureMicros()
                        + 2 * detector.getSyncDelayMicros()
                : TRANSFER_TIMEOUT;
        long minTimeout = Math.min((progressAt - startedAt) / DURATION_PER_TIMEOUT, MAX_TRANSFER_TIMEOUT);
        if (now - progressAt > Math.max(timeout, minTimeout)) {
            timedOutMask |= 1 << source;
            abandonTransfer();
            return;
        }
        // After a silence the parts may be lost or only queued. The answer to the last request shows which, without
        // doubling the queue.
        Map.Entry<Integer, Long> last = requestTimes.lastEntry();
        if (snapshotId != 0 && now - progressAt > PART_TIMEOUT / 2 && now - last.getValue() > PART_TIMEOUT) {
            boolean isSmall = plan != null && packBytes < SMALL_PART_BYTES;
            (isSmall ? List.copyOf(requestTimes.keySet()) : List.of(last.getKey())).forEach(this::requestPart);
        }
    }

    /** Asking the next peer sooner would make all of them write a checkpoint at once. */
    private long estimateCaptureMicros() {
        Peer peer = detector.getPeer(source);
        return snapshotId != 0
                        || peer.heartbeat == null
                        || peer.heartbeat.table().byteCount() <= heap.maxSavedTableBytes()
                ? 0
                : peer.heartbeat.table().byteCount() / CAPTURE_BYTES_PER_MICRO;
    }

    /**
     * Parts arrive in the order of their requests, so those requested before {@code receivedIndex} are probably lost. An overtaken
     * part shows no loss: if it was only late, it would repeat the whole window, and so would each part of that window.
     */
    private void repeatOvertakenRequests(int receivedIndex) {
        if (overtakenParts.get(receivedIndex)) {
            return;
        }
        long now = clock.getMonotonicMicros();
        requestTimes.entrySet().stream()
                .takeWhile(request -> request.getKey() != receivedIndex)
                .filter(request -> now - request.getValue() > PART_TIMEOUT)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(index -> {
                    requestPart(index);
                    overtakenParts.set(index);
                });
    }

    private void requestPart(int index) {
        overtakenParts.clear(index);
        requestTimes.putLast(index, clock.getMonotonicMicros());
        outbox.send(source, new SnapshotRequest(snapshotId, index));
    }

    private void abandonTransfer() {
        detector.getPeer(source).failedAt = clock.getMonotonicMicros();
        if (!hasStalledLocally) {
            failureTimes.put(source, clock.getMonotonicMicros());
        }
        endTransfer();
    }

    private void endTransfer() {
        source = -1;
        plan = null;
        isPreliminary = false;
        manifestPieces.clear();
        missingParts.clear();
        requestTimes.clear();
    }
}
