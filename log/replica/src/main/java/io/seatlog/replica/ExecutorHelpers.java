package io.seatlog.replica;

import io.seatlog.applier.CommandApplier;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that take over all of the executor's work outside the state machine while it has a backlog. */
public final class ExecutorHelpers {
    /** With fewer cores the threads would only take turns. */
    private static final int MIN_CORE_COUNT = 4;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private ExecutorHelpers() {}

    /** The threads end when they are idle, so the result needs no closing. The applier bounds its queue. */
    public static Executor createExecutor() {
        if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
            return Runnable::run;
        }
        var pool = new ThreadPoolExecutor(
                CommandApplier.MAX_HELPER_COUNT,
                CommandApplier.MAX_HELPER_COUNT,
                IDLE_TIMEOUT.toNanos(),
                TimeUnit.NANOSECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("seatlog-helper").factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
