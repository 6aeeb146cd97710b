package io.seatlog.server.feed;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the next pages of a consumer that is behind on several threads. One thread encodes fewer than 2 million changes of
 * carts per second; see journal/feed-columns-and-index.md. Not thread-safe.
 */
final class ParallelFeedReader implements AutoCloseable {
    private static final int MAX_STARTED_PAGES = 6;

    private record Page(long throughMicros, FutureTask<List<ChangeBatch.Builder>> batches) {}

    private final FeedReader reader;
    private final Executor executor;
    private final Semaphore permits;
    private final Queue<Long> unstartedEndsMicros = new ArrayDeque<>();
    /** They are adjacent, and follow the position of {@link #reader}. */
    private final Deque<Page> pages = new ArrayDeque<>();

    private final Queue<ChangeBatch.Builder> batches = new ArrayDeque<>();
    private boolean hasPermit;

    /** @param permits bound the consumers that have encoded pages in memory; any other uses one thread */
    ParallelFeedReader(FeedReader reader, Executor executor, Semaphore permits) {
        this.reader = reader;
        this.executor = executor;
        this.permits = permits;
    }

    /** See {@link FeedReader#pollBatch}. */
    ChangeBatch.@Nullable Builder pollBatch() throws StatusException {
        if (batches.isEmpty()) {
            startPages();
            if (pages.isEmpty() || !finishPage(pages.remove())) {
                close();
                return reader.pollBatch(Integer.MAX_VALUE);
            }
        }
        return batches.remove();
    }

    private void startPages() {
        if (!hasPermit && permits.availablePermits() == 0) {
            return;
        }
        long afterMicros = pages.isEmpty() ? reader.getCompleteMicros() : pages.getLast().throughMicros;
        if (unstartedEndsMicros.isEmpty()) {
            LongStream.of(reader.listPageEnds(afterMicros)).forEach(unstartedEndsMicros::add);
        }
        hasPermit = hasPermit || (!unstartedEndsMicros.isEmpty() && permits.tryAcquire());
        while (hasPermit && pages.size() < MAX_STARTED_PAGES && !unstartedEndsMicros.isEmpty()) {
            long throughMicros = unstartedEndsMicros.remove();
            var task = new FutureTask<>(reader.createRangeReader(afterMicros, throughMicros)::readRange);
            pages.add(new Page(throughMicros, task));
            executor.execute(task);
            afterMicros = throughMicros;
        }
    }

    /** Returns false after a failure, which {@link #reader} then reports with the consumer's own cursor. */
    private boolean finishPage(Page page) {
        // The executor may be busy with another consumer, or shut down.
        page.batches.run();
        try {
            batches.addAll(Uninterruptibles.getUninterruptibly(page.batches));
        } catch (ExecutionException _) {
            return false;
        }
        reader.skipThrough(page.throughMicros);
        return true;
    }

    /** Drops the pages, and releases the permit. */
    @Override
    public void close() {
        pages.forEach(page -> page.batches.cancel(false));
        pages.clear();
        unstartedEndsMicros.clear();
        if (hasPermit) {
            hasPermit = false;
            permits.release();
        }
    }
}
