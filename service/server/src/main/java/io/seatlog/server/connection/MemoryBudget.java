package io.seatlog.server.connection;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.util.internal.PlatformDependent;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds one kind of memory for all client connections in this process. Above the limit, it evicts the connections that
 * hold the most, unauthenticated ones first and stalled ones next. See journal/client-limits.md. Thread-safe.
 */
public final class MemoryBudget {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryBudget.class);
    // The minimum admits four messages of 4 MiB, in frames of 16 KiB.
    private static final long REQUEST_LIMIT_BYTES = Math.max(64 << 20, PlatformDependent.maxDirectMemory() / 4);
    // Clients that read need little, however large the heap is.
    private static final long RESPONSE_LIMIT_BYTES = Math.min(256 << 20, REQUEST_LIMIT_BYTES);
    // An account is rounded down to a multiple of this, so that most changes write no shared memory.
    private static final long GRANULARITY_BYTES = 16 << 10;

    public static final MemoryBudget REQUESTS = new MemoryBudget("Open requests", REQUEST_LIMIT_BYTES);
    public static final MemoryBudget RESPONSES = new MemoryBudget("Unsent responses", RESPONSE_LIMIT_BYTES);

    private record Candidate(ClientConnection connection, boolean isAuthenticated, boolean isReading, long byteCount) {}

    private final String description;
    private final long limitBytes;
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
    // Includes evicted connections, until their event loops have released the buffers.
    private final AtomicLong totalBytes = new AtomicLong();
    private final RateLimiter warningLimiter = RateLimiter.create(1);

    private MemoryBudget(String description, long limitBytes) {
        this.description = description;
        this.limitBytes = limitBytes;
    }

    Account createAccount(ClientConnection connection) {
        return new Account(connection);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return totalBytes.get();
    }

    public boolean isExceeded() {
        return getUsedBytes() > limitBytes;
    }

    /** Frees a quarter of the limit, so that the candidates are not sorted again on the next read. */
    private synchronized void evictConnections() {
        List<Candidate> candidates = accounts.stream()
                .filter(account -> account.publishedBytes > 0 && !account.connection.isEvicted())
                .map(account -> new Candidate(
                        account.connection,
                        account.connection.isAuthenticated(),
                        !account.connection.isStalled(),
                        account.publishedBytes))
                .sorted(Comparator.comparing(Candidate::isAuthenticated)
                        .thenComparing(Candidate::isReading)
                        .thenComparingLong(candidate -> -candidate.byteCount()))
                .toList();
        long remainingBytes =
                candidates.stream().mapToLong(Candidate::byteCount).sum();
        if (remainingBytes <= limitBytes) {
            return;
        }
        int evictedCount = 0;
        while (remainingBytes > limitBytes / 4 * 3) {
            remainingBytes -= candidates.get(evictedCount++).byteCount();
        }
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "{} exceed the limit of {} MiB; closing {} connection(s), the first from {}",
                    description,
                    limitBytes >> 20,
                    evictedCount,
                    candidates.getFirst().connection().channel.remoteAddress());
        }
        candidates
                .subList(0, evictedCount)
                .forEach(candidate -> candidate.connection().evictConnection());
    }

    /** The share of one connection. Call its methods on that connection's event loop. */
    public final class Account {
        private final ClientConnection connection;
        private long currentBytes;
        private volatile long publishedBytes;
        private boolean isRegistered;
        private boolean isClosed;

        private Account(ClientConnection connection) {
            this.connection = connection;
        }

        public void addBytes(long deltaBytes) {
            currentBytes += deltaBytes;
            long changeBytes = (isClosed ? 0 : currentBytes & -GRANULARITY_BYTES) - publishedBytes;
            if (changeBytes == 0) {
                return;
            }
            if (!isRegistered) {
                isRegistered = accounts.add(this);
            }
            long newBytes = publishedBytes + changeBytes;
            publishedBytes = newBytes;
            if (totalBytes.addAndGet(changeBytes) > limitBytes && changeBytes > 0 && !connection.isEvicted()) {
                evictConnections();
            }
        }

        void closeAccount() {
            isClosed = true;
            addBytes(0);
            accounts.remove(this);
        }
    }
}
