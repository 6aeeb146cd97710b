package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.replica.pipeline.Stage;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each item runs in the step, and returns the step's timeout. */
@Timeout(60)
class WorkerTest implements Stage<LongSupplier> {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final BlockingQueue<Thread> stepThreads = new LinkedBlockingQueue<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Worker<LongSupplier> worker = new Worker<>(this, failure::complete);
    private Thread workerThread;

    @BeforeEach
    void startWorker() throws InterruptedException {
        worker.start();
        workerThread = stepThreads.take();
        while (workerThread.getState() != Thread.State.TIMED_WAITING) {
            Thread.yield();
        }
    }

    @AfterEach
    void stopWorker() {
        worker.requestStop();
        worker.awaitStop();
    }

    @Test
    void idleStageStepsInTheCallingThreadAndKeepsAnEarlierTimeout() throws InterruptedException {
        worker.addWithoutWakeup(() -> 1_000);
        worker.runStep();

        assertThat(stepThreads.take()).isSameAs(Thread.currentThread());
        assertThat(stepThreads.take()).isSameAs(workerThread);
    }

    @Test
    void stepsDoNotNest() throws InterruptedException {
        worker.addWithoutWakeup(() -> {
            worker.runStep();
            return HOUR_MICROS;
        });
        worker.runStep();

        assertThat(stepThreads.take()).isSameAs(Thread.currentThread());
        assertThat(stepThreads.take()).isSameAs(workerThread);
    }

    @Test
    void failureInTheCallingThreadStopsTheStage() {
        var cause = new IllegalStateException("planted");
        worker.addWithoutWakeup(() -> {
            throw cause;
        });
        worker.runStep();
        stepThreads.clear();
        worker.runStep();

        assertThat(failure).isCompletedWithValue(cause);
        assertThat(stepThreads).isEmpty();
    }

    @Override
    public Kind getKind() {
        return Kind.PROTOCOL;
    }

    @Override
    public long countBytes(LongSupplier item) {
        return 0;
    }

    @Override
    public long step(List<LongSupplier> items) {
        stepThreads.add(Thread.currentThread());
        return items.stream().mapToLong(LongSupplier::getAsLong).min().orElse(HOUR_MICROS);
    }
}
