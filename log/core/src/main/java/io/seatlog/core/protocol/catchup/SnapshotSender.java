package io.seatlog.core.protocol.catchup;

import com.google.common.collect.Sets;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves snapshots to lagging peers. Each is captured on request and sent from memory. */
public final class SnapshotSender {
    /** The part index of the answer to an unknown snapshot ID. */
    static final int UNKNOWN_SNAPSHOT_INDEX = EnvelopeDecoder.MAX_SNAPSHOT_PART_COUNT;

    /** A transfer ends once its peer has neither requested a part nor advanced for this long. */
    private static final long TRANSFER_LIFETIME = 10_000_000;

    /** @param tableBytes the size of the deduplication table at the capture */
    private record Capture(Snapshot snapshot, long tableBytes) {}

    private static final class Transfer {
        final long snapshotId;
        final long byteCount;
        final int[] firstPartIndexes;

        /** Null once {@link #packs} is empty. */
        @Nullable
        Capture capture;

        /** Empty once the peer has stopped requesting them. */
        List<List<byte[]>> packs;

        /** That of the snapshot, and then the peer's decided watermark while it pulls the instances that follow. */
        long watermark;

        boolean hasSentLastPart;
        long requestedAt;
        long advancedAt;

        Transfer(long snapshotId, Capture capture) {
            Snapshot snapshot = capture.snapshot;
            this.snapshotId = snapshotId;
            this.byteCount = snapshot.countBytes();
            this.watermark = snapshot.watermark();
            this.capture = capture;
            this.packs = SnapshotPacks.groupParts(snapshot.encodeParts());
            firstPartIndexes = new int[packs.size() + 1];
            for (int index = 0; index < packs.size(); index++) {
                firstPartIndexes[index + 1] =
                        firstPartIndexes[index] + packs.get(index).size();
            }
        }

        byte[] encodePack(int packIndex) {
            byte[] pack = SnapshotPacks.encodePack(packs.get(packIndex));
            IntStream.range(firstPartIndexes[packIndex], firstPartIndexes[packIndex + 1])
                    .forEach(Objects.requireNonNull(capture).snapshot::verifyEncodedPart);
            return pack;
        }

        void releaseSnapshot() {
            capture = null;
            packs = List.of();
        }
    }

    private final HeapBudget heap;
    private final SnapshotFetcher fetcher;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final RandomGenerator random;
    private final Map<Integer, Transfer> transfers = new TreeMap<>();
    private final Set<Integer> waitingPeers = new TreeSet<>();
    private boolean isCapturing;
    private long lastCapturedBytes;

    public SnapshotSender(
            CoreConfig config,
            SnapshotFetcher fetcher,
            InstanceStore store,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            RandomGenerator random) {
        heap = config.heap();
        this.fetcher = fetcher;
        this.store = store;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
        this.random = random;
    }

    public void onRequest(int sender, SnapshotRequest request) {
        Transfer transfer = transfers.get(sender);
        if (request.snapshotId() == 0) {
            // A repeated request must not replace the snapshot whose first part may be on its way.
            if (transfer != null && canContinue(transfer)) {
                sendPart(sender, transfer, 0);
            } else if (!waitingPeers.contains(sender)) {
                replaceTransfer(sender);
            }
        } else if (transfer == null || transfer.packs.isEmpty() || transfer.snapshotId != request.snapshotId()) {
            outbox.send(sender, new SnapshotPart(request.snapshotId(), UNKNOWN_SNAPSHOT_INDEX, 0, new byte[0]));
        } else if (request.partIndex() < transfer.packs.size()) {
            sendPart(sender, transfer, request.partIndex());
        }
    }

    /** A capture can copy the whole state, so all who need one meanwhile share it. */
    void requestCapture() {
        if (!isCapturing) {
            isCapturing = true;
            outbox.sendToExecutor(new ExecutorInput.CaptureSnapshot());
        }
    }

    public void onSnapshotCaptured(Snapshot captured, long tableBytes) {
        isCapturing = false;
        lastCapturedBytes = captured.countBytes();
        if (waitingPeers.isEmpty()) {
            return;
        }
        transfers.keySet().removeAll(waitingPeers);
        Capture capture =
                Objects.requireNonNullElse(shareOrReleaseSnapshots(waitingPeers), new Capture(captured, tableBytes));
        waitingPeers.forEach(peer -> startTransfer(peer, capture));
        waitingPeers.clear();
    }

    /** Returns the size of the snapshots that are being sent. One that several peers share counts once. */
    public long countBytes() {
        Set<Capture> counted = Sets.newIdentityHashSet();
        long byteCount = 0;
        for (Transfer transfer : transfers.values()) {
            byteCount += transfer.capture != null && counted.add(transfer.capture) ? transfer.byteCount : 0;
        }
        return byteCount;
    }

    /** Ends the transfers if a snapshot that this replica receives needs their memory. Its source can serve their peers too. */
    public void releaseIfOverBudget() {
        if (!fitsBesideIncomingSnapshot(countBytes())) {
            transfers.values().forEach(Transfer::releaseSnapshot);
        }
    }

    private boolean fitsBesideIncomingSnapshot(long byteCount) {
        long incomingBytes = fetcher.getRetainedBytes();
        return incomingBytes == 0 || incomingBytes + byteCount <= heap.maxSnapshotBytes();
    }

    /**
     * Returns the lowest watermark from which a peer is about to continue, or Long.MAX_VALUE.
     *
     * @param currentWatermark a peer that has decided everything through this timestamp has caught up
     */
    long findPinnedWatermark(long currentWatermark) {
        long now = clock.getMonotonicMicros();
        transfers.forEach((peer, transfer) -> {
            long decidedWatermark = detector.getPeer(peer).getDecidedWatermark();
            if (decidedWatermark > transfer.watermark) {
                transfer.watermark = decidedWatermark;
                transfer.advancedAt = decidedWatermark < currentWatermark ? now : transfer.advancedAt;
            }
            if (now - transfer.requestedAt > TRANSFER_LIFETIME) {
                transfer.releaseSnapshot();
            }
        });
        transfers
                .values()
                .removeIf(transfer -> transfer.packs.isEmpty() && now - transfer.advancedAt > TRANSFER_LIFETIME);
        return transfers.values().stream()
                .mapToLong(transfer -> transfer.watermark)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Makes room before the capture, which is assumed to be as large as the last one. */
    private void replaceTransfer(int peer) {
        Transfer previous = transfers.get(peer);
        if (previous != null) {
            previous.releaseSnapshot();
        }
        Capture shared = shareOrReleaseSnapshots(Set.of(peer));
        if (shared != null) {
            startTransfer(peer, shared);
        } else if (fitsBesideIncomingSnapshot(countBytes() + lastCapturedBytes)) {
            waitingPeers.add(peer);
            requestCapture();
        }
    }

    private void startTransfer(int peer, Capture capture) {
        var transfer = new Transfer(random.nextLong() | 1, capture);
        transfers.put(peer, transfer);
        sendPart(peer, transfer, 0);
    }

    /**
     * A snapshot keeps in memory what the executor has since replaced. If another does not fit, the peers share one that
     * is still usable, or else the earlier transfers end. Returns null if there is room for a new one afterwards.
     */
    private @Nullable Capture shareOrReleaseSnapshots(Set<Integer> peers) {
        if (countBytes() + lastCapturedBytes <= heap.maxSnapshotBytes()) {
            return null;
        }
        for (Transfer transfer : transfers.values()) {
            Capture capture = transfer.capture;
            if (capture != null && peers.stream().allMatch(peer -> isUsable(capture, detector.getPeer(peer)))) {
                return capture;
            }
        }
        transfers.values().forEach(Transfer::releaseSnapshot);
        return null;
    }

    /** A peer chooses its source by the current watermark and table, which say nothing about an earlier capture. */
    private boolean isUsable(Capture capture, Peer peer) {
        long watermark = capture.snapshot.watermark();
        long peerLimitBytes =
                peer.heartbeat == null ? Long.MAX_VALUE : peer.heartbeat.table().maxBytes();
        boolean isOversized = peerLimitBytes < heap.maxDeduplicationBytes()
                && HeapBudget.isTableOversized(capture.tableBytes, peerLimitBytes);
        return !isOversized
                && watermark - Proposal.STALENESS_BOUND_MICROS > peer.getDecidedWatermark()
                && retainsInstancesAfter(watermark);
    }

    private boolean retainsInstancesAfter(long watermark) {
        return store.getTruncatedThrough() <= watermark - Proposal.STALENESS_BOUND_MICROS;
    }

    private boolean canContinue(Transfer transfer) {
        return !transfer.hasSentLastPart
                && !transfer.packs.isEmpty()
                && transfer.advancedAt == 0
                && retainsInstancesAfter(transfer.watermark);
    }

    private void sendPart(int peer, Transfer transfer, int index) {
        transfer.hasSentLastPart |= index == transfer.packs.size() - 1;
        transfer.requestedAt = clock.getMonotonicMicros();
        outbox.sendBulk(
                peer, new SnapshotPart(transfer.snapshotId, index, transfer.packs.size(), transfer.encodePack(index)));
    }
}
