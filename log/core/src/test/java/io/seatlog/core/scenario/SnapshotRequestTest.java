package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import org.junit.jupiter.api.Test;

class SnapshotRequestTest extends Scenario {
    @Test
    void repeatedRequestGetsTheSameSnapshotUntilItsLastPartIsSent() {
        startCluster();
        submitRequest(R0, createRequest("x", KEY));
        runFor(SECOND);
        SnapshotPart first = requestPart(0, 0);
        assertThat(requestPart(0, 0).snapshotId()).isEqualTo(first.snapshotId());

        requestPart(first.snapshotId(), first.partCount() - 1);
        assertThat(requestPart(0, 0).snapshotId()).isNotEqualTo(first.snapshotId());
    }

    private SnapshotPart requestPart(long snapshotId, int index) {
        cluster.deliverPacket(new Packet(R1, R0, 0, 0, new SnapshotRequest(snapshotId, index)));
        return listSent(SnapshotPart.class, R0).getLast();
    }
}
