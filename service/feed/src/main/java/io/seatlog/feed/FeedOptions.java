package io.seatlog.feed;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The settings of a {@link ChangeFeed}.
 *
 * @param directory holds the segments, and is created at the start
 * @param memoryBytes how much of the latest changes, failed commands included, stays in memory
 * @param maxDiskBytes beyond it, the oldest segments are deleted before their {@code retention} has passed
 */
public record FeedOptions(
        Path directory,
        UUID clusterId,
        Supplier<ChangeSchema> schemas,
        long memoryBytes,
        long maxDiskBytes,
        Duration retention) {}
