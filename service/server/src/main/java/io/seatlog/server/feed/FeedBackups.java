package io.seatlog.server.feed;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.FeedArchive;
import io.seatlog.feed.SegmentMap;
import io.seatlog.replica.Backup;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Archives the change feed, and uses such an archive to move a backup to a later time. */
public final class FeedBackups {
    /** The changes with ranks in {@code (after, through]}. */
    public record Span(Instant after, Instant through) {}

    /** @param isComplete false if a replica has changes that it did not deliver */
    public record ArchiveSummary(List<Span> spans, long byteCount, boolean isComplete) {}

    private FeedBackups() {}

    /** Copies what {@code replicas} have on disk and {@code directory} lacks. */
    public static ArchiveSummary updateArchive(ClusterConfig config, List<ReplicaConfig> replicas, Path directory)
            throws IOException {
        DurableFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        List<GrpcFeedPeer> peers = replicas.stream()
                .map(replica -> new GrpcFeedPeer(config, replica, eventLoops))
                .toList();
        try {
            FeedArchive.Update update =
                    FeedArchive.updateArchive(directory, config.clusterId(), InventorySchema::new, List.copyOf(peers));
            return new ArchiveSummary(
                    update.coverage().asRanges().stream()
                            .map(range -> new Span(toInstant(range.lowerEndpoint()), toInstant(range.upperEndpoint())))
                            .toList(),
                    update.byteCount(),
                    update.missingRanges().isEmpty());
        } finally {
            peers.forEach(GrpcFeedPeer::close);
            var _ = eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
        }
    }

    /**
     * Writes a backup with exactly the changes through the millisecond {@code time}.
     *
     * @param time null for the end of the segments
     */
    public static BackupFile advanceBackup(Path source, Path feedDirectory, @Nullable Instant time, Path target)
            throws IOException {
        checkArgument(Files.isDirectory(feedDirectory), "%s is not a directory of segments", feedDirectory);
        var parts = new BackupParts(source);
        BackupHeader header = parts.getFile().header();
        checkArgument(header.getHorizonMicros() != 0, "%s is not from a running cluster of 0.5.0 or later", source);
        SegmentMap segments =
                FeedArchive.openSegments(feedDirectory, UUID.fromString(header.getClusterId()), new InventorySchema());
        checkArgument(!segments.getCoverage().isEmpty(), "%s has no segments", feedDirectory);
        long throughMicros =
                time == null ? segments.getCoverage().span().upperEndpoint() : time.toEpochMilli() * 1000 + 999;
        checkArgument(
                throughMicros >= header.getHorizonMicros(),
                "the time is %s, but %s has commands until %s",
                toInstant(throughMicros),
                source,
                toInstant(header.getHorizonMicros()));
        var inventory = new Inventory(header.getSeatCount(), BackupFile.getCatalogSeats(header));
        var replayer = new StateReplayer(inventory, header, parts);
        // The feed does not record the epochs in which the capacity has grown, and the members have checked each
        // change.
        inventory.getCatalog().setCapacity(Long.MAX_VALUE / 2);
        while (replayer.getCursorMicros() < throughMicros) {
            ChangeBlock block = segments.readBlock(replayer.getCursorMicros());
            if (block == null) {
                throw new IllegalArgumentException(feedDirectory + " lacks the changes after "
                        + toInstant(replayer.getCursorMicros()) + ", but the time is " + toInstant(throughMicros));
            }
            replayer.applyBlock(block.selectRange(0, throughMicros));
        }
        return BackupFile.writeFile(
                target,
                BackupFile.createChunks(
                        header.toBuilder()
                                .setHorizonMicros(throughMicros)
                                .setSeatCount(inventory.getSeats().getSeatCount())
                                .setCatalogSeats(Math.max(
                                        BackupFile.getCatalogSeats(header),
                                        inventory.getCatalog().getTotals().reservedSeats()))
                                .build(),
                        new Backup(throughMicros, replayer.captureSnapshot())));
    }

    private static Instant toInstant(long micros) {
        return Instant.ofEpochMilli(micros / 1000);
    }
}
