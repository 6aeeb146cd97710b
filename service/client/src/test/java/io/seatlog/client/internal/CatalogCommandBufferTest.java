package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class CatalogCommandBufferTest {
    private final CatalogCommandBuffer buffer = new CatalogCommandBuffer();

    @Test
    void retryOfSomeCommandsKeepsEachWithItsRequestId() throws Exception {
        for (int index = 0; index < 4; index++) {
            buffer.addCommand(index, index, -index, createHold(100 * index));
        }

        var retry = CatalogRequestBatch.parseFrom(buffer.takeBatch(0, 1).encodeCommands(new int[] {1, 3}, 77, true));

        assertThat(retry.getFirstSequence()).isEqualTo(77);
        assertThat(retry.getMayHaveExecuted()).isTrue();
        assertThat(retry.getRequestsList()).containsExactly(createHold(100), createHold(300));
        assertThat(retry.getRequestIds().toByteArray())
                .isEqualTo(ByteBuffer.allocate(32)
                        .putLong(1)
                        .putLong(-1)
                        .putLong(3)
                        .putLong(-3)
                        .array());
    }

    @Test
    void largeCommandsFillTheBufferBelowTheMessageLimit() {
        while (!buffer.isFull()) {
            buffer.addCommand(0, 0, 0, createHold(CatalogCommandBuffer.MAX_COMMAND_BYTES - 100));
        }

        assertThat(buffer.takeCommands().getMessage().size()).isLessThan(1 << 20);
    }

    private static CatalogRequest createHold(int channelLength) {
        return CatalogRequest.newBuilder()
                .setHold(CatalogRequest.Hold.newBuilder().setChannel("x".repeat(channelLength)))
                .build();
    }
}
