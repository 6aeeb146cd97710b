package io.seatlog.feed;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Reads files on other threads, so that a hung disk does not take those that also serve changes from memory. Thread-safe. */
final class ReadTimeout {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("feed-disk-", 0).factory());

    interface Read<T> extends Callable<T> {
        @Override
        T call() throws IOException;
    }

    private final Set<Future<?>> overdueReads = ConcurrentHashMap.newKeySet();

    /** @throws InterruptedIOException after the timeout, and at once while an earlier read still hangs */
    <T> T runRead(Read<T> read) throws IOException {
        overdueReads.removeIf(Future::isDone);
        if (overdueReads.isEmpty()) {
            Future<T> result = THREADS.submit(read);
            try {
                return Uninterruptibles.getUninterruptibly(result, TIMEOUT);
            } catch (ExecutionException exception) {
                Throwable cause = Objects.requireNonNull(exception.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IOException(cause);
            } catch (TimeoutException _) {
                overdueReads.add(result);
            }
        }
        throw new InterruptedIOException("a read has taken over " + TIMEOUT.toSeconds() + " s");
    }
}
