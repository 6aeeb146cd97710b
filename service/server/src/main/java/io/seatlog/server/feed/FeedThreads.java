package io.seatlog.server.feed;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A thread pool for short tasks that may read files. It replaces each thread that the disk blocks, so that the tasks which need only memory
 * continue. Thread-safe.
 */
final class FeedThreads implements Executor, AutoCloseable {
    static final long MIN_BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final long MIN_HUNG_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** More than the streams and requests that can start before {@link #isDiskHung} refuses further ones. */
    private static final int MAX_THREAD_COUNT = 512;

    private final int threadCount;
    private final LongSupplier readNanos;
    private final ThreadPoolExecutor executor;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();

    FeedThreads(String threadName, int threadCount, LongSupplier readNanos) {
        this.threadCount = threadCount;
        this.readNanos = readNanos;
        executor = new ThreadPoolExecutor(
                threadCount,
                MAX_THREAD_COUNT,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(threadName, 0).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> {
            startNanosByThread.put(Thread.currentThread(), readNanos.getAsLong());
            try {
                task.run();
            } finally {
                startNanosByThread.remove(Thread.currentThread());
            }
        });
    }

    /** Call it regularly, on a thread that never blocks. */
    void replaceBlockedThreads() {
        int count = Math.min(MAX_THREAD_COUNT, threadCount + countTasks(MIN_BLOCKED_NANOS));
        // A maximum at the core size ends the surplus threads also while all are busy.
        executor.setMaximumPoolSize(Math.max(count, executor.getCorePoolSize()));
        executor.setCorePoolSize(count);
        executor.setMaximumPoolSize(count);
    }

    /** Whether a task has been blocked for so long that no further one should read a file. */
    boolean isDiskHung() {
        return countTasks(MIN_HUNG_NANOS) > 0;
    }

    private int countTasks(long minAgeNanos) {
        long nowNanos = readNanos.getAsLong();
        return (int) startNanosByThread.values().stream()
                .filter(startNanos -> nowNanos - startNanos >= minAgeNanos)
                .count();
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
