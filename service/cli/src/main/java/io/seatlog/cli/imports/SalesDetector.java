package io.seatlog.cli.imports;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Tells whether a cluster executes commands other than the import's. One thread takes the samples, and another sends. */
public final class SalesDetector {
    /** The import's commands in flight at both ends hide as many others, so a slow sale shows only over several samples. */
    private static final int MAX_SAMPLE_COUNT = 10;

    /** Allows for monitoring, and for hedged commands of the import. */
    private static final int MAX_IDLE_COMMANDS_PER_SAMPLE = 20;

    /** @param answeredCount the import's commands that had an answer before {@code executedCount} was read */
    private record Sample(long executedCount, long answeredCount) {}

    private final Supplier<OptionalLong> fetchExecutedCount;
    private final AtomicLong sentCount = new AtomicLong();
    private final AtomicLong answeredCount = new AtomicLong();
    private final Deque<Sample> samples = new ArrayDeque<>();
    private volatile boolean isIdle;

    /** @param fetchExecutedCount returns the commands that one replica has executed since its start, unless it is not ready */
    public SalesDetector(Supplier<OptionalLong> fetchExecutedCount) {
        this.fetchExecutedCount = fetchExecutedCount;
    }

    /** Returns false while that is unknown. */
    boolean isIdle() {
        return isIdle;
    }

    void recordSend() {
        sentCount.incrementAndGet();
    }

    void recordAnswer() {
        answeredCount.incrementAndGet();
    }

    /** Call this about once per second. */
    public void takeSample() {
        long answeredBefore = answeredCount.get();
        OptionalLong executedCount = fetchExecutedCount.get();
        if (executedCount.isEmpty()
                || (!samples.isEmpty() && executedCount.getAsLong() < samples.getLast().executedCount)) {
            samples.clear();
            isIdle = false;
            return;
        }
        if (!samples.isEmpty()) {
            Sample first = samples.getFirst();
            long maxOwnCount = sentCount.get() - first.answeredCount;
            isIdle = executedCount.getAsLong() - first.executedCount - maxOwnCount
                    <= (long) MAX_IDLE_COMMANDS_PER_SAMPLE * samples.size();
        }
        samples.addLast(new Sample(executedCount.getAsLong(), answeredBefore));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }
}
