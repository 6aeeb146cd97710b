package io.seatlog.server.connection;

import com.google.common.util.concurrent.RateLimiter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds a resource that a response holds until the client has read it. A stream that has stalled ends when another one
 * needs its permits, which may be on the same connection, since a proxy shares one among clients. Thread-safe.
 */
public final class TransferLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransferLimiter.class);

    private final String description;
    private final long totalLimit;
    private final long connectionLimit;
    private final Set<Permit> permits = new HashSet<>();
    private final RateLimiter warningLimiter = RateLimiter.create(1);
    private long usedAmount;

    /** @param description what a permit is for, such as "a backup" */
    public TransferLimiter(String description, long totalLimit, long connectionLimit) {
        this.description = description;
        this.totalLimit = totalLimit;
        this.connectionLimit = connectionLimit;
    }

    public synchronized long getUsedAmount() {
        return usedAmount;
    }

    /** Returns null if {@code amount} exceeds a limit. Its cost is linear in the number of permits. */
    public synchronized @Nullable Permit acquirePermit(@Nullable ResponseStream stream, long amount) {
        ClientConnection connection = stream == null ? null : stream.connection();
        Predicate<Permit> isOnConnection = permit -> Objects.equals(permit.getConnection(), connection);
        while (sumAmounts(isOnConnection) + amount > connectionLimit) {
            if (!abortStalledStream(stream, isOnConnection)) {
                return null;
            }
        }
        while (usedAmount + amount > totalLimit) {
            if (!abortStalledStream(stream, _ -> true)) {
                return null;
            }
        }
        var permit = new Permit(stream, amount);
        permits.add(permit);
        usedAmount += amount;
        return permit;
    }

    private long sumAmounts(Predicate<Permit> isIncluded) {
        return permits.stream()
                .filter(isIncluded)
                .mapToLong(permit -> permit.amount)
                .sum();
    }

    /** Returns false if no candidate other than {@code requester} has stalled. */
    private boolean abortStalledStream(@Nullable ResponseStream requester, Predicate<Permit> isCandidate) {
        ResponseStream stalled = permits.stream()
                .filter(isCandidate)
                .filter(permit -> permit.getStallMillis() >= ClientConnection.STALL_TIMEOUT_MILLIS
                        && !Objects.equals(permit.stream, requester))
                .max(Comparator.comparingLong(Permit::getStallMillis))
                .map(permit -> permit.stream)
                .orElse(null);
        if (stalled == null) {
            return false;
        }
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "Ending a stream to {}: it has stopped reading {}, and blocks another one",
                    stalled.connection().channel.remoteAddress(),
                    description);
        }
        stalled.abortStream();
        permits.stream()
                .filter(permit -> stalled.equals(permit.stream))
                .toList()
                .forEach(Permit::releasePermit);
        return true;
    }

    public final class Permit {
        private final @Nullable ResponseStream stream;
        private final @Nullable StallDetector stallDetector;
        private final long amount;

        private Permit(@Nullable ResponseStream stream, long amount) {
            this.stream = stream;
            stallDetector = stream == null ? null : new StallDetector(stream);
            this.amount = amount;
        }

        private @Nullable ClientConnection getConnection() {
            return stream == null ? null : stream.connection();
        }

        private long getStallMillis() {
            return stallDetector == null ? 0 : stallDetector.getStallMillis();
        }

        /** Idempotent. */
        public void releasePermit() {
            synchronized (TransferLimiter.this) {
                if (permits.remove(this)) {
                    usedAmount -= amount;
                }
            }
            if (stallDetector != null) {
                stallDetector.stopSampling();
            }
        }
    }
}
