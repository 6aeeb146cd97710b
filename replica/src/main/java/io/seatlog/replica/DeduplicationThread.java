package io.seatlog.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The thread that takes half of the executor's work while that has a backlog. */
public final class DeduplicationThread {
    /** With fewer cores the two threads would only take turns. */
    private static final int MIN_CORE_COUNT = 4;

    private static final long IDLE_TIMEOUT_SECONDS = 10;

    private DeduplicationThread() {}

    /** The thread ends when it is idle, so the result needs no closing. The applier bounds its queue. */
    public static Executor createExecutor() {
        if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
            return Runnable::run;
        }
        var executor = new ThreadPoolExecutor(
                1,
                1,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("seatlog-deduplication").factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
