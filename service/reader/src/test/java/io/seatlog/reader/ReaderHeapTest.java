package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.client.RequestIds;
import io.seatlog.server.memory.HeapShares;
import io.seatlog.server.memory.MemoryAccount;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReaderHeapTest {
    @Test
    void capacityAndBackupMustFitTheHeap() throws Exception {
        var inventory = new Inventory(3_000_000, 1000);
        try (var memory =
                new MemoryAccount(inventory, () -> HeapShares.computeReaderShares(inventory, 16L << 30, 300 << 20))) {
            memory.checkCapacity(500_000_000);
            memory.checkStateBytes("the backup has", 7L << 30);

            assertThatThrownBy(() -> memory.checkCapacity(600_000_000))
                    .hasMessageStartingWith("catalog_seats = 600000000 and the numbered seats need ")
                    .hasMessageEndingWith("expected at most 12436 MiB, so the reader needs a larger heap (-Xmx)");
            assertThatThrownBy(() -> memory.checkStateBytes("the backup has", 13L << 30))
                    .hasMessageStartingWith("the backup has 13312 MiB");
        }
    }

    @Test
    @Tag("slow")
    void readerWhoseStateOutgrowsItsHeapRefusesStaleReadsAndStillForwards(@TempDir Path directory) throws Exception {
        try (var cluster = new ReaderFixture(directory)) {
            var empty = new Inventory(cluster.config.getSeatCount(), cluster.config.getCatalogSeats());
            long emptyBytes = empty.getAllocatedBytes();
            assertThatThrownBy(() -> cluster.startReader("tiny", 1 << 20)).hasMessageContaining("a larger heap");

            try (ReadReplica reader = cluster.startReader("small", ((64 << 20) + emptyBytes + 10_000) * 32 / 25)) {
                int port = reader.getHttpPort();
                cluster.awaitStatusCode(port, "/health/ready", 200);
                for (int eventId = 1; eventId <= 20; eventId++) {
                    assertThat(cluster.sendPost(port, "/v1/events", formatEvent(eventId))
                                    .body())
                            .contains("\"OK\"");
                }

                cluster.awaitStatusCode(port, "/v1/events/1", 503);
                cluster.sellSeat(port, 5);
                cluster.awaitLoadCount(reader, 1);
                assertThat(cluster.sendGet(port, "/health/ready").statusCode()).isEqualTo(503);
            }
        }
    }

    private static String formatEvent(int eventId) {
        return """
                {"requestId": "%s", "eventId": %d, "state": "OPEN", "sections": [{"kind": "GENERAL", "capacity": 1}]}""".formatted(RequestIds.createRequestId(), eventId);
    }
}
