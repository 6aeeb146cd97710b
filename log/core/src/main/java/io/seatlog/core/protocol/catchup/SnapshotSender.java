package io.seatlog.core.protocol.catchup;

import com.google.common.collect.Sets;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Serves snapshots to lagging peers. Each is captured on request and sent from memory. */
public final class SnapshotSender {
    /** The part index of the answer to an unknown snapshot ID. */
    static final int UNKNOWN_SNAPSHOT_INDEX = EnvelopeDecoder.MAX_SNAPSHOT_PART_COUNT;

    /** A transfer ends once its peer has neither requested a part nor advanced for this long. */
    private static final long TRANSFER_LIFETIME = 10_000_000;

    private static final class Transfer {
        final long snapshotId;
        final long byteCount;

        /** Null once {@link #packs} is empty. */
        @Nullable
        Snapshot snapshot;

        /** Empty once the peer has stopped requesting them. */
        List<List<byte[]>> packs;

        /** That of the snapshot, and then the peer's decided watermark while it pulls the instances that follow. */
        long watermark;

        boolean hasSentLastPart;
        long requestedAt;
        long advancedAt;

        Transfer(long snapshotId, Snapshot snapshot) {
            this.snapshotId = snapshotId;
            this.byteCount = snapshot.countBytes();
            this.watermark = snapshot.watermark();
            this.snapshot = snapshot;
            this.packs = SnapshotPacks.groupParts(snapshot.encodeParts());
        }

        void releaseSnapshot() {
            snapshot = null;
            packs = List.of();
        }
    }

    private final long maxBytes;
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
            InstanceStore store,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            RandomGenerator random) {
        maxBytes = config.heap().maxSnapshotBytes();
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

    public void onSnapshotCaptured(Snapshot captured) {
        isCapturing = false;
        lastCapturedBytes = captured.countBytes();
        if (waitingPeers.isEmpty()) {
            return;
        }
        transfers.keySet().removeAll(waitingPeers);
        Snapshot snapshot = Objects.requireNonNullElse(shareOrReleaseSnapshots(), captured);
        waitingPeers.forEach(peer -> startTransfer(peer, snapshot));
        waitingPeers.clear();
    }

    /** Returns the size of the snapshots that are being sent. One that several peers share counts once. */
    public long countBytes() {
        Set<Snapshot> counted = Sets.newIdentityHashSet();
        long byteCount = 0;
        for (Transfer transfer : transfers.values()) {
            byteCount += transfer.snapshot != null && counted.add(transfer.snapshot) ? transfer.byteCount : 0;
        }
        return byteCount;
    }

    /** Ends the transfers if a snapshot that this replica receives needs their memory. Its source can serve their peers too. */
    public void releaseIfOverBudget(long incomingBytes) {
        if (incomingBytes > 0 && incomingBytes + countBytes() > maxBytes) {
            transfers.values().forEach(Transfer::releaseSnapshot);
        }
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
        Snapshot shared = shareOrReleaseSnapshots();
        if (shared != null) {
            startTransfer(peer, shared);
        } else {
            waitingPeers.add(peer);
            requestCapture();
        }
    }

    private void startTransfer(int peer, Snapshot snapshot) {
        var transfer = new Transfer(random.nextLong() | 1, snapshot);
        transfers.put(peer, transfer);
        sendPart(peer, transfer, 0);
    }

    /**
     * A snapshot keeps in memory what the executor has since replaced. If another does not fit, the peers share one that
     * is still usable, or else the earlier transfers end. Returns null if there is room for a new one afterwards.
     */
    private @Nullable Snapshot shareOrReleaseSnapshots() {
        List<Snapshot> snapshots = transfers.values().stream()
                .map(transfer -> transfer.snapshot)
                .filter(Objects::nonNull)
                .toList();
        if (countBytes() + lastCapturedBytes <= maxBytes) {
            return null;
        }
        for (Snapshot snapshot : snapshots) {
            if (retainsInstancesAfter(snapshot.watermark())) {
                return snapshot;
            }
        }
        transfers.values().forEach(Transfer::releaseSnapshot);
        return null;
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
                peer,
                new SnapshotPart(
                        transfer.snapshotId,
                        index,
                        transfer.packs.size(),
                        SnapshotPacks.encodePack(transfer.packs.get(index))));
    }
}
