package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DeadlineQueueTest {
    private final DeadlineQueue queue = new DeadlineQueue(0);

    @Test
    void expiresEachIncompleteBatchOnceAtItsDeadline() {
        PendingBatch first = addBatch(100);
        queue.removeBatch(addBatch(150));
        PendingBatch last = addBatch(200);

        assertThat(expireBatches(99)).isEmpty();
        assertThat(expireBatches(100)).containsExactly(first);
        assertThat(expireBatches(200)).containsExactly(last);
    }

    @Test
    void expiresBatchThatWasAddedAfterOneWithLaterDeadline() {
        PendingBatch first = addBatch(200);
        PendingBatch second = addBatch(100);
        PendingBatch third = addBatch(200);

        assertThat(expireBatches(100)).containsExactly(second);
        assertThat(expireBatches(200)).containsExactly(first, third);
    }

    @Test
    void suspendsExpiryBrieflyAfterAPause() {
        PendingBatch batch = addBatch(100);

        assertThat(expireBatches(1_000)).isEmpty();
        assertThat(expireBatches(1_019)).isEmpty();
        assertThat(expireBatches(1_020)).containsExactly(batch);
    }

    @Test
    void consecutivePausesDoNotExtendTheSuspension() {
        PendingBatch batch = addBatch(100);

        assertThat(expireBatches(1_000)).isEmpty();
        assertThat(expireBatches(2_000)).containsExactly(batch);
    }

    private PendingBatch addBatch(long deadlineMillis) {
        var batch = new PendingBatch(
                new SeatCommandBuffer().takeCommands(), new long[1], 0, TimeUnit.MILLISECONDS.toNanos(deadlineMillis));
        queue.addBatch(batch);
        return batch;
    }

    private List<PendingBatch> expireBatches(long nowMillis) {
        List<PendingBatch> expired = new ArrayList<>();
        queue.expireBatches(TimeUnit.MILLISECONDS.toNanos(nowMillis), expired::add);
        return expired;
    }
}
