package io.seatlog.server.feed;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.RangeSet;
import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.FeedArchive;
import io.seatlog.feed.FeedDirectory;
import io.seatlog.feed.SegmentMap;
import io.seatlog.replica.Backup;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Archives the change feed, and uses such an archive to move a backup to a later time. */
public final class FeedBackups {
    /** The changes with ranks in {@code (after, through]}. */
    public record Span(Instant after, Instant through) {}

    /**
     * @param missingSpans what the archive should have, and no replica has delivered
     * @param repairedSpans what was damaged, and has been copied again
     * @param failures why a replica has not answered, by its name
     */
    public record ArchiveSummary(
            List<Span> spans,
            List<Span> missingSpans,
            List<Span> repairedSpans,
            long byteCount,
            SortedMap<String, Status> failures) {}

    /** @param requestEnd an earlier request ID is expired in {@code file}, unless its command has succeeded */
    public record AdvancedBackup(BackupFile file, Instant requestEnd) {}

    private FeedBackups() {}

    /** Verifies {@code directory}, and copies what {@code replicas} have on disk and it lacks. */
    public static ArchiveSummary updateArchive(
            UUID clusterId,
            List<ReplicaConfig> replicas,
            GrpcFeedPeer.ChannelBuilderFactory channelBuilders,
            Duration timeout,
            Path directory)
            throws IOException {
        DurableFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        SortedMap<String, Status> failures = new ConcurrentSkipListMap<>();
        var options = new GrpcFeedPeer.Options(clusterId, channelBuilders, timeout, (replica, status) -> {
            if (!status.isOk()) {
                failures.put(replica.name(), status);
            }
        });
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        List<GrpcFeedPeer> peers = replicas.stream()
                .map(replica -> new GrpcFeedPeer(options, replica, eventLoops))
                .toList();
        try {
            FeedArchive.Update update =
                    FeedArchive.updateArchive(directory, clusterId, InventorySchema::new, List.copyOf(peers));
            return new ArchiveSummary(
                    listSpans(update.coverage()),
                    listSpans(update.missingRanges()),
                    listSpans(update.repairedRanges()),
                    update.byteCount(),
                    ImmutableSortedMap.copyOfSorted(failures));
        } finally {
            peers.forEach(GrpcFeedPeer::close);
            var _ = eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
        }
    }

    private static List<Span> listSpans(RangeSet<Long> ranges) {
        return ranges.asRanges().stream()
                .map(range -> new Span(toInstant(range.lowerEndpoint()), toInstant(range.upperEndpoint())))
                .toList();
    }

    /**
     * Writes a backup with exactly the changes through the millisecond {@code time}.
     *
     * @param time null for the end of the segments
     */
    public static AdvancedBackup advanceBackup(Path source, Path feedDirectory, @Nullable Instant time, Path target)
            throws IOException {
        checkArgument(Files.isDirectory(feedDirectory), "%s is not a directory of segments", feedDirectory);
        var parts = new BackupParts(source);
        BackupHeader header = parts.getFile().header();
        checkArgument(header.getHorizonMicros() != 0, "%s is not from a running cluster of 0.5.0 or later", source);
        FeedDirectory feed = FeedDirectory.loadDirectory(
                feedDirectory, UUID.fromString(header.getClusterId()), new InventorySchema());
        SegmentMap segments = feed.getSegments();
        checkArgument(!segments.getCoverage().isEmpty(), "%s has no valid segments", feedDirectory);
        long throughMicros = time == null ? feed.requireEndMicros() : time.toEpochMilli() * 1000 + 999;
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
                        + toInstant(replayer.getCursorMicros()) + ", but the time is " + toInstant(throughMicros)
                        + "; run backup-feed again, use another replica's directory, or pass an earlier --time");
            }
            replayer.applyBlock(block.selectRange(0, throughMicros));
        }
        Instant requestEnd = Instant.ofEpochMilli(replayer.expireUnknownRequestIds());
        BackupFile file = BackupFile.writeFile(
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
        return new AdvancedBackup(file, requestEnd);
    }

    private static Instant toInstant(long micros) {
        return Instant.ofEpochMilli(micros / 1000);
    }
}
