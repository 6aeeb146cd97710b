package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("slow")
class DeduplicationThreadTest {
    private static final int TASKS_PER_ROUND = 3;
    private static final int MAX_TASK_COUNT = 90_000;

    /** Limits the number of rounds on a slow machine. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(4);

    @Test
    void runsTasksInOrderWhileItsThreadTimesOut() {
        Executor executor = DeduplicationThread.createExecutor(Duration.ofNanos(1));
        var runCount = new AtomicInteger();
        var misorderedCount = new AtomicInteger();
        long startNanos = System.nanoTime();
        int taskCount = 0;
        do {
            for (int task = 0; task < TASKS_PER_ROUND; task++) {
                int expectedIndex = taskCount++;
                executor.execute(() -> {
                    misorderedCount.addAndGet(runCount.get() == expectedIndex ? 0 : 1);
                    runCount.incrementAndGet();
                });
            }
            // Blocking would miss the moment at which the thread ends.
            while (runCount.get() < taskCount) {
                Thread.onSpinWait();
            }
        } while (taskCount < MAX_TASK_COUNT && System.nanoTime() - startNanos < MAX_DURATION.toNanos());

        assertThat(misorderedCount).hasValue(0);
    }
}
