package io.seatlog.server;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** Passes a task's exception to the thread's handler. The JDK only stores it in a future, and never runs a periodic task again. */
public final class SupervisedScheduler extends ScheduledThreadPoolExecutor {
    public SupervisedScheduler(int threadCount, ThreadFactory threadFactory) {
        super(threadCount, threadFactory);
    }

    /** Creates one with a single daemon thread. */
    public SupervisedScheduler(String threadName) {
        this(1, Thread.ofPlatform().daemon().name(threadName).factory());
    }

    @Override
    protected void afterExecute(Runnable task, @Nullable Throwable unused) {
        // A shutdown interrupts tasks, and rejects their successors.
        if (task instanceof Future<?> future && future.state() == Future.State.FAILED && !isShutdown()) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, future.exceptionNow());
        }
    }
}
