package io.seatlog.core.protocol.catchup;

import io.seatlog.command.chunk.Chunk;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.ChunkPacks;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Serves checkpoints to lagging peers. Each is captured on request. */
public final class SnapshotSender {
    /** The part index of the answer to an unknown snapshot ID. */
    static final int UNKNOWN_SNAPSHOT_INDEX = EnvelopeDecoder.MAX_SNAPSHOT_PART_COUNT;

    /** A transfer ends once its peer has neither requested a part nor advanced for this long. */
    private static final long TRANSFER_LIFETIME = 10_000_000;

    private record Content(Checkpoint checkpoint, List<byte[]> manifestPieces, List<List<Chunk>> packs) {
        int getPartCount() {
            return manifestPieces.size() + packs.size();
        }
    }

    private static final class Transfer {
        final long snapshotId;

        /** The parts that are being read. A repeated request must not lengthen the queue of a slow disk. */
        final BitSet pendingParts = new BitSet();

        /** Null once the peer has stopped requesting parts. */
        @Nullable
        Content content;

        /** That of the checkpoint, and then the peer's decided watermark while it pulls the instances that follow. */
        long watermark;

        boolean hasSentLastPart;
        long requestedAt;
        long advancedAt;

        Transfer(long snapshotId, Content content) {
            this.snapshotId = snapshotId;
            this.content = content;
            watermark = content.checkpoint.getWatermark();
        }
    }

    private final CheckpointTracker tracker;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final RandomGenerator random;
    private final Map<Integer, Transfer> transfers = new TreeMap<>();
    private final Set<Integer> waitingPeers = new TreeSet<>();

    /** The instances above this timestamp must stay for the {@link #waitingPeers}, however long the capture's last writes take. */
    private long waitingWatermark;

    public SnapshotSender(
            CheckpointTracker tracker,
            InstanceStore store,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            RandomGenerator random) {
        this.tracker = tracker;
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
            } else if (waitingPeers.add(sender)) {
                tracker.requestCapture();
            }
        } else if (transfer == null || transfer.content == null || transfer.snapshotId != request.snapshotId()) {
            sendUnknownSnapshot(sender, request.snapshotId());
        } else if (request.partIndex() < transfer.content.getPartCount()) {
            sendPart(sender, transfer, request.partIndex());
        }
    }

    public void onSealed(@Nullable Checkpoint checkpoint) {
        if (waitingPeers.isEmpty() || checkpoint == null) {
            return;
        }
        var content = new Content(checkpoint, ChunkPacks.splitManifest(checkpoint), ChunkPacks.groupChunks(checkpoint));
        for (int peer : waitingPeers) {
            var transfer = new Transfer(random.nextLong() | 1, content);
            transfers.put(peer, transfer);
            sendPart(peer, transfer, 0);
        }
        waitingPeers.clear();
    }

    /** Returns whether the pack has a damaged chunk. The peer then turns to another source. */
    public boolean onPackRead(CheckpointEvent.PackRead read) {
        Transfer transfer = transfers.get(read.peer());
        if (transfer == null || transfer.content == null || transfer.snapshotId != read.snapshotId()) {
            return false;
        }
        transfer.pendingParts.clear(read.partIndex());
        if (read.pack() == null) {
            transfer.content = null;
            sendUnknownSnapshot(read.peer(), read.snapshotId());
            return true;
        }
        outbox.sendBulk(
                read.peer(),
                new SnapshotPart(read.snapshotId(), read.partIndex(), transfer.content.getPartCount(), read.pack()));
        return false;
    }

    /** Whether a peer waits for this replica's disk. */
    public boolean isServing() {
        return !waitingPeers.isEmpty() || transfers.values().stream().anyMatch(transfer -> transfer.content != null);
    }

    /** Returns the checkpoints whose chunks peers can still request. */
    public List<Checkpoint> listCheckpoints() {
        return transfers.values().stream()
                .map(transfer -> transfer.content)
                .filter(Objects::nonNull)
                .map(Content::checkpoint)
                .toList();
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
                transfer.content = null;
            }
        });
        transfers
                .values()
                .removeIf(transfer -> transfer.content == null && now - transfer.advancedAt > TRANSFER_LIFETIME);
        waitingWatermark = waitingPeers.isEmpty() ? currentWatermark : waitingWatermark;
        // A peer that has discarded the first of those instances needs a later checkpoint anyway.
        return transfers.entrySet().stream()
                .filter(entry -> !hasDiscardedAbove(entry.getKey(), entry.getValue().watermark))
                .mapToLong(entry -> entry.getValue().watermark)
                .reduce(waitingPeers.isEmpty() ? Long.MAX_VALUE : waitingWatermark, Math::min);
    }

    private boolean hasDiscardedAbove(int peerIndex, long watermark) {
        Peer peer = detector.getPeer(peerIndex);
        return peer.hasDiscardedInstances() && peer.truncatedThrough > watermark - Proposal.STALENESS_BOUND_MICROS;
    }

    private boolean canContinue(Transfer transfer) {
        return !transfer.hasSentLastPart
                && transfer.content != null
                && transfer.watermark == transfer.content.checkpoint.getWatermark()
                && store.getTruncatedThrough() <= transfer.watermark - Proposal.STALENESS_BOUND_MICROS;
    }

    private void sendUnknownSnapshot(int peer, long snapshotId) {
        outbox.send(peer, new SnapshotPart(snapshotId, UNKNOWN_SNAPSHOT_INDEX, 0, new byte[0]));
    }

    private void sendPart(int peer, Transfer transfer, int index) {
        Content content = Objects.requireNonNull(transfer.content);
        transfer.hasSentLastPart |= index == content.getPartCount() - 1;
        transfer.requestedAt = clock.getMonotonicMicros();
        int packIndex = index - content.manifestPieces.size();
        if (packIndex < 0) {
            outbox.sendBulk(
                    peer,
                    new SnapshotPart(
                            transfer.snapshotId, index, content.getPartCount(), content.manifestPieces.get(index)));
        } else if (!transfer.pendingParts.get(index)) {
            transfer.pendingParts.set(index);
            outbox.addCheckpointTask(
                    new CheckpointTask.ReadPack(peer, transfer.snapshotId, index, content.packs.get(packIndex)));
        }
    }
}
