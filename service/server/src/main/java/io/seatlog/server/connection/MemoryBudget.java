package io.seatlog.server.connection;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.util.internal.PlatformDependent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds one kind of memory for all client connections in this process. Above the limit, it evicts the connections that
 * hold the most, unauthenticated ones first and stalled ones next. See journal/client-limits.md. Thread-safe.
 */
public final class MemoryBudget {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryBudget.class);
    private static final long MIN_REQUEST_LIMIT_BYTES = 64 << 20;
    private static final long REQUEST_LIMIT_BYTES =
            Math.max(MIN_REQUEST_LIMIT_BYTES, PlatformDependent.maxDirectMemory() / 4);
    // Clients that read need little, however large the heap is.
    private static final long RESPONSE_LIMIT_BYTES = Math.min(256 << 20, REQUEST_LIMIT_BYTES);
    // An account is rounded down to a multiple of this, so that most changes write no shared memory.
    private static final long GRANULARITY_BYTES = 16 << 10;
    // The accounts are estimates: an open call can retain this multiple of what it counts.
    private static final double HEAP_BYTES_PER_COUNTED_BYTE = 2.5;
    private static final long UNAUTHENTICATED_LIMIT_BYTES = 8 << 20;
    // A new connection's first call counts less, so it is never evicted.
    private static final long UNAUTHENTICATED_GRANULARITY_BYTES = 4 << 10;

    public static final MemoryBudget REQUESTS =
            new MemoryBudget("Open requests", REQUEST_LIMIT_BYTES, GRANULARITY_BYTES);
    public static final MemoryBudget RESPONSES =
            new MemoryBudget("Unsent responses", RESPONSE_LIMIT_BYTES, GRANULARITY_BYTES);
    /** Counts requests and responses a second time, until their connection has sent a required token. */
    static final MemoryBudget UNAUTHENTICATED = new MemoryBudget(
            "Requests and responses without a token", UNAUTHENTICATED_LIMIT_BYTES, UNAUTHENTICATED_GRANULARITY_BYTES);

    private record Candidate(ClientConnection connection, boolean isAuthenticated, boolean isReading, long byteCount) {}

    private final String description;
    private final long maxLimitBytes;
    private final long granularityBytes;
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
    // Includes evicted connections, until their event loops have released the buffers.
    private final AtomicLong totalBytes = new AtomicLong();
    private final RateLimiter warningLimiter = RateLimiter.create(1);
    // A process runs further servers during its warm-up.
    private final Map<Object, Long> spareBytesByServer = new HashMap<>();
    private volatile long limitBytes;

    private MemoryBudget(String description, long limitBytes, long granularityBytes) {
        this.description = description;
        this.limitBytes = limitBytes;
        maxLimitBytes = limitBytes;
        this.granularityBytes = granularityBytes;
    }

    /** @param parent an account of another budget that receives every change too */
    Account createAccount(ClientConnection connection, @Nullable Account parent) {
        return new Account(connection, parent);
    }

    /** Lowers the limit to what fits into {@code spareBytes} of heap, until the next call for {@code server}. */
    public synchronized void setSpareHeapBytes(Object server, long spareBytes) {
        spareBytesByServer.put(server, spareBytes);
        updateLimit();
    }

    public synchronized void removeSpareHeapBytes(Object server) {
        spareBytesByServer.remove(server);
        updateLimit();
    }

    private void updateLimit() {
        long spareBytes = spareBytesByServer.values().stream().reduce(Long.MAX_VALUE, Math::min);
        limitBytes =
                Math.clamp((long) (spareBytes / HEAP_BYTES_PER_COUNTED_BYTE), MIN_REQUEST_LIMIT_BYTES, maxLimitBytes);
        if (isExceeded()) {
            evictConnections();
        }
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
        private final @Nullable Account parent;
        private long currentBytes;
        private volatile long publishedBytes;
        private boolean isRegistered;
        private boolean isClosed;

        private Account(ClientConnection connection, @Nullable Account parent) {
            this.parent = parent;
            this.connection = connection;
        }

        public void addBytes(long deltaBytes) {
            if (parent != null) {
                parent.addBytes(deltaBytes);
            }
            currentBytes += deltaBytes;
            long changeBytes = (isClosed ? 0 : currentBytes & -granularityBytes) - publishedBytes;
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

        /**
         * Whether the connection should take no further requests for now, so that the limit is not reached. Beyond half of
         * the limit, the connections share another quarter equally.
         */
        public boolean isAboveShare() {
            return publishedBytes > 0
                    && getUsedBytes() > limitBytes / 2
                    && publishedBytes * accounts.size() > limitBytes / 4;
        }

        void closeAccount() {
            isClosed = true;
            addBytes(0);
            accounts.remove(this);
        }
    }
}
