package io.seatlog.applier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatchSchedulerTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final int BATCH_COUNT = 20;

    @Test
    void appliesAllBatchesAlthoughNoHelperStarts() {
        List<Integer> reportedIndexes = new ArrayList<>();

        applyBatches(_ -> {}, (batchIndex, _, _) -> reportedIndexes.add(batchIndex));

        assertThat(reportedIndexes)
                .isEqualTo(IntStream.range(0, BATCH_COUNT).boxed().toList());
    }

    @Test
    void rethrowsFailureOfHelper() {
        var failure = new IllegalStateException("the helper's step has failed");
        Thread caller = Thread.currentThread();
        Executor otherThread = task -> CompletableFuture.runAsync(task, step -> new Thread(step).start())
                .join();
        var observer = new BatchObserver() {
            @Override
            public void onStored(int batchIndex, Results results, long[] requestHashes) {
                if (!Thread.currentThread().equals(caller)) {
                    throw failure;
                }
            }

            @Override
            public void onApplied(int batchIndex, Results results, long resultSum) {}
        };

        assertThatThrownBy(() -> applyBatches(otherThread, observer)).isSameAs(failure);
    }

    private static void applyBatches(Executor helpers, BatchObserver observer) {
        List<OrderedBatch> batches = IntStream.range(0, BATCH_COUNT)
                .mapToObj(index -> Request.createBatch(List.of(new Request(new UUID(NOW_MILLIS << 16, index), 1, ""))))
                .map(batch -> new OrderedBatch(batch, NOW_MILLIS * 1000, null))
                .toList();
        new CommandApplier(new SequenceStateMachine(), 60_000_000, 0, new Helpers(helpers, 0))
                .applyBatches(batches, true, observer);
    }
}
