package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.checkpoint.ChunkPacks;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Several peers request snapshots from one source. */
@Tag("slow")
class SnapshotSharingTest extends Scenario {
    private static final long MAX_TABLE_BYTES = 200_000;
    private static final long RETRY_WINDOW = 8 * SECOND;

    /** R3 fetches slowly from R0, the only source of R4, whose smaller heap holds the table only after it has expired. */
    @Test
    void peerWithSmallerHeapGetsNoEarlierSnapshotWhoseTableDoesNotFit() {
        startCluster(createSettings().setRetryWindowMicros(RETRY_WINDOW).enableEagerCompaction());
        crashReplicas(R3, R4);
        for (int step = 0; step < 200; step++) {
            long firstKey = 100L * step;
            cluster.submitRequests(
                    R0,
                    LongStream.range(firstKey, firstKey + 100)
                            .mapToObj(key -> createRequest("x" + key, 10 + key % 100))
                            .toList());
            runFor(10 * MILLISECOND);
        }
        assertThat(getReplica(R0).getMetric(Metric.DEDUPLICATION_BYTES)).isGreaterThan(2 * MAX_TABLE_BYTES);
        SnapshotPart earlier = requestPart(R3, R0, 0);

        cluster.addDropRule(packet -> packet.hasType(SnapshotRequest.class) && packet.receiver() != R0);
        getReplica(R4).config = createSettings()
                .setRetryWindowMicros(RETRY_WINDOW)
                .setMaxDeduplicationBytes(MAX_TABLE_BYTES)
                .createConfig(R4);
        getReplica(R4).startProcess();
        for (int second = 0; second < 20; second++) {
            requestPart(R3, R0, earlier.snapshotId());
            runFor(SECOND);
        }

        assertThat(getReplica(R4).getSavedSnapshot())
                .isNotNull()
                .extracting(Snapshot::watermark)
                .isNotEqualTo(readWatermark(earlier));
        requireProgress(R0, R4);
    }

    /** A replica with an oversized table asks even a peer that retains all instances for a snapshot. */
    @Test
    void peerGetsNoSnapshotThatItHasPassed() {
        startCluster(createSettings());
        submitRequest(R0, createRequest("x", KEY));
        runFor(SECOND);
        requestPart(R3, R0, 0);

        for (int peer : new int[] {R4, R3, R4}) {
            runFor(3 * SECOND);
            long decidedWatermark = getReplica(peer).getMetric(Metric.DECIDED_WATERMARK_MICROS);
            assertThat(readWatermark(requestPart(peer, R0, 0))).isGreaterThan(decidedWatermark - SECOND);
            finishTransfer(peer);
        }
    }

    private static Settings createSettings() {
        return new Settings();
    }

    private void finishTransfer(int peer) {
        SnapshotPart part = listSent(SnapshotPart.class, R0).getLast();
        cluster.deliverPacket(new Packet(peer, R0, 0, 0, new SnapshotRequest(part.snapshotId(), part.partCount() - 1)));
    }

    /** Requests the first part. */
    private SnapshotPart requestPart(int peer, int source, long snapshotId) {
        cluster.deliverPacket(new Packet(peer, source, 0, 0, new SnapshotRequest(snapshotId, 0)));
        return listSent(SnapshotPart.class, source).getLast();
    }

    private static long readWatermark(SnapshotPart firstPart) {
        return ChunkPacks.joinManifest(List.of(firstPart.data())).getWatermark();
    }
}
