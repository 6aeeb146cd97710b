package io.seatlog.server.connection;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds a resource that a response holds until the client has read it. A client that has stopped reading loses its
 * connection when another request needs its permits. Thread-safe.
 */
public final class TransferLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransferLimiter.class);

    private final String description;
    private final long totalLimit;
    private final long connectionLimit;
    private final Set<Permit> permits = new HashSet<>();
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
        long connectionAmount = permits.stream()
                .filter(permit -> Objects.equals(permit.connection, connection))
                .mapToLong(permit -> permit.amount)
                .sum();
        if (connectionAmount + amount > connectionLimit) {
            return null;
        }
        while (usedAmount + amount > totalLimit) {
            if (!evictStalledConnection(connection)) {
                return null;
            }
        }
        var permit = new Permit(stream, amount);
        permits.add(permit);
        usedAmount += amount;
        return permit;
    }

    /** Returns false if no connection other than {@code requester} has a stalled transfer. */
    private boolean evictStalledConnection(@Nullable ClientConnection requester) {
        ClientConnection stalled = permits.stream()
                .filter(permit -> permit.getStallMillis() >= ClientConnection.STALL_TIMEOUT_MILLIS
                        && !Objects.equals(permit.connection, requester))
                .max(Comparator.comparingLong(Permit::getStallMillis))
                .map(permit -> permit.connection)
                .orElse(null);
        if (stalled == null) {
            return false;
        }
        LOGGER.warn(
                "Closing the connection from {}: it has stopped reading {}, and blocks another client",
                stalled.channel.remoteAddress(),
                description);
        stalled.evictConnection();
        permits.stream()
                .filter(permit -> stalled.equals(permit.connection))
                .toList()
                .forEach(Permit::releasePermit);
        return true;
    }

    public final class Permit {
        private final @Nullable ClientConnection connection;
        private final @Nullable StallDetector stallDetector;
        private final long amount;

        private Permit(@Nullable ResponseStream stream, long amount) {
            connection = stream == null ? null : stream.connection();
            stallDetector = stream == null ? null : new StallDetector(stream);
            this.amount = amount;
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
