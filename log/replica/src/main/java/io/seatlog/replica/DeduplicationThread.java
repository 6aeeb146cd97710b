package io.seatlog.replica;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The thread that takes half of the executor's work while that has a backlog. */
public final class DeduplicationThread {
    /** With fewer cores the two threads would only take turns. */
    private static final int MIN_CORE_COUNT = 4;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private DeduplicationThread() {}

    /** The thread ends when it is idle, so the result needs no closing. The applier bounds its queue. */
    public static Executor createExecutor() {
        return Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT
                ? Runnable::run
                : createExecutor(IDLE_TIMEOUT);
    }

    /** Has no core thread: one that has timed out would restart with a new task, ahead of those in the queue. */
    static Executor createExecutor(Duration idleTimeout) {
        return new ThreadPoolExecutor(
                0,
                1,
                idleTimeout.toNanos(),
                TimeUnit.NANOSECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("seatlog-deduplication").factory());
    }
}
