package io.seatlog.client;

import io.netty.channel.EventLoop;
import io.seatlog.client.internal.TaskScheduler;
import java.util.concurrent.TimeUnit;

/** Runs a client's tasks in real time. */
record EventLoopScheduler(EventLoop loop) implements TaskScheduler {
    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public void executeTask(Runnable task) {
        loop.execute(task);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void scheduleTask(long delayNanos, Runnable task) {
        loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
}
