package io.seatlog.server.catalog;

import com.google.common.base.Throwables;
import io.seatlog.config.ThreadPriority;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Runs a restore at a low priority. The replica votes and pulls meanwhile, and every command of the cluster waits for its
 * announcements. See journal/restart-at-the-peak.md.
 */
public final class RestoreThreads {
    /** About 25 MB. More threads would only contend for the counters of code that is not yet optimized. */
    private static final int CHUNKS_PER_THREAD = 128;

    private RestoreThreads() {}

    /** The parallel streams of {@code restore} use the same threads. A small restore runs on the calling thread. */
    public static void runRestore(Runnable restore, int chunkCount) {
        if (chunkCount < CHUNKS_PER_THREAD) {
            restore.run();
            return;
        }
        // One of the threads mostly waits for the disk.
        int threadCount = 1
                + Math.min(chunkCount / CHUNKS_PER_THREAD, Runtime.getRuntime().availableProcessors());
        try (var pool = new ForkJoinPool(threadCount, Worker::new, null, false)) {
            CompletableFuture.runAsync(restore, pool).join();
        } catch (CompletionException exception) {
            if (exception.getCause() != null) {
                Throwables.throwIfUnchecked(exception.getCause());
            }
            throw exception;
        }
    }

    private static final class Worker extends ForkJoinWorkerThread {
        Worker(ForkJoinPool pool) {
            super(pool);
            setName("seatlog-restore");
        }

        @Override
        protected void onStart() {
            ThreadPriority.lowerCurrentThread();
        }
    }
}
