package io.seatlog.server.feed;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import com.google.common.primitives.Longs;
import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Epoch;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.CapacityHistory;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.CompleteTimes;
import io.seatlog.feed.FeedArchive;
import io.seatlog.feed.FeedDirectory;
import io.seatlog.replica.Backup;
import io.seatlog.seats.SeatInventory;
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
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Archives the change feed, and uses such an archive to move a backup to a later time. */
public final class FeedBackups {
    /** The changes in {@code (after, through]}. An archive's span is {@linkplain CompleteTimes complete} through that time. */
    public record Span(Instant after, Instant through) {}

    /**
     * @param missingSpans what the archive should have, and no replica has delivered
     * @param skippedSpans the gaps that preceded the archive's start
     * @param repairedSpans what was damaged, and has been copied again
     * @param unconfirmedSpans what a later update replaces, since no quorum has confirmed its results
     * @param isCurrent whether the confirmed spans reach every change that was acknowledged before the update started
     * @param failures why a replica has not answered, by its name
     */
    public record ArchiveSummary(
            List<Span> spans,
            List<Span> missingSpans,
            List<Span> skippedSpans,
            List<Span> repairedSpans,
            List<Span> unconfirmedSpans,
            long byteCount,
            boolean isCurrent,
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
        Map<ReplicaConfig, GrpcFeedPeer> peers =
                Maps.toMap(replicas, replica -> new GrpcFeedPeer(options, replica, eventLoops));
        try {
            var flusher = new FeedFlusher(options, peers);
            // Without a quorum, unconfirmed changes are better than none.
            boolean copiesUnconfirmedEnd = !flusher.waitForWrites();
            FeedArchive.Update update = FeedArchive.updateArchive(
                    directory,
                    clusterId,
                    InventorySchema::new,
                    flusher.listAnsweringPeers(),
                    copiesUnconfirmedEnd,
                    flusher::findCompleteMicros);
            return new ArchiveSummary(
                    update.coverage().asRanges().stream()
                            .map(range -> new Span(
                                    toInstant(range.lowerEndpoint()),
                                    toCompleteTime(update.completeTimes().findCompleteMicros(range.upperEndpoint()))))
                            .toList(),
                    listSpans(update.missingRanges()),
                    listSpans(update.skippedRanges()),
                    listSpans(update.repairedRanges()),
                    listSpans(update.unconfirmedRanges()),
                    update.byteCount(),
                    !update.coverage().isEmpty()
                            && !update.unconfirmedRanges()
                                    .contains(update.coverage().span().upperEndpoint())
                            && flusher.hasAcknowledgedChanges(update.completeTimes()
                                    .findCompleteMicros(update.coverage().span().upperEndpoint())),
                    ImmutableSortedMap.copyOfSorted(failures));
        } finally {
            peers.values().forEach(GrpcFeedPeer::close);
            var _ = eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
        }
    }

    private static List<Span> listSpans(RangeSet<Long> ranges) {
        return ranges.asRanges().stream()
                .map(range -> new Span(toInstant(range.lowerEndpoint()), toInstant(range.upperEndpoint())))
                .toList();
    }

    /**
     * Writes a backup with the changes whose timestamps are in or before the millisecond {@code time}, and with those that
     * precede them on their keys.
     *
     * @param time null for all changes of the segments
     */
    public static AdvancedBackup advanceBackup(Path source, Path feedDirectory, @Nullable Instant time, Path target)
            throws IOException {
        checkArgument(Files.isDirectory(feedDirectory), "%s is not a directory of segments", feedDirectory);
        var parts = new BackupParts(source);
        BackupHeader header = parts.getFile().header();
        checkArgument(header.getHorizonMicros() != 0, "%s is not from a running cluster of 0.5.0 or later", source);
        FeedDirectory feed = FeedDirectory.loadDirectory(
                feedDirectory, UUID.fromString(header.getClusterId()), new InventorySchema());
        checkArgument(!feed.getSegments().getCoverage().isEmpty(), "%s has no valid segments", feedDirectory);
        long throughMicros = time == null ? feed.requireEndMicros() : CompleteTimes.toEndMicros(time.toEpochMilli());
        checkArgument(
                throughMicros >= header.getHorizonMicros(),
                "the time is %s, but %s has commands until %s",
                toCompleteTime(throughMicros),
                source,
                toInstant(header.getHorizonMicros()));
        CapacityHistory capacities = feed.readCapacities();
        // An idle feed can end before its last raise.
        long capacityTimeMicros = time == null ? Long.MAX_VALUE : throughMicros;
        var inventory = new Inventory(header.getSeatCount(), BackupFile.getCatalogSeats(header));
        var replayer = new StateReplayer(inventory, header, parts);
        while (replayer.getCursorMicros() < throughMicros) {
            replayer.applyBlock(
                    readBlock(feed, replayer.getCursorMicros(), throughMicros).selectRange(0, throughMicros));
        }
        long watermarkMicros = time == null
                ? Math.max(header.getWatermarkMicros(), feed.findCompleteMicros(throughMicros))
                : throughMicros;
        long horizonMicros =
                time == null ? throughMicros : replayer.applyEarlyChanges(readEarlyChanges(feed, throughMicros));
        inventory
                .getSeats()
                .growSeats(Math.toIntExact(capacities.findCapacity(SeatInventory.CAPACITY_KEY, capacityTimeMicros)));
        long catalogSeats = Longs.max(
                BackupFile.getCatalogSeats(header),
                capacities.findCapacity(Inventory.CAPACITY_KEY, capacityTimeMicros),
                // A feed of release 0.5.0 has no capacities.
                inventory.getCatalog().getTotals().reservedSeats());
        Instant requestEnd = Instant.ofEpochMilli(replayer.expireUnknownRequestIds());
        BackupFile file = BackupFile.writeFile(
                target,
                BackupFile.createChunks(
                        header.toBuilder()
                                .setHorizonMicros(horizonMicros)
                                // The feed does not record when the version was raised. Both have the same parts.
                                .setClusterVersion(Math.max(header.getClusterVersion(), Epoch.SECOND_CLUSTER_VERSION))
                                .setSeatCount(inventory.getSeats().getSeatCount())
                                .setCatalogSeats(catalogSeats)
                                .build(),
                        new Backup(watermarkMicros, replayer.captureSnapshot())));
        return new AdvancedBackup(file, requestEnd);
    }

    private static EarlyChanges readEarlyChanges(FeedDirectory feed, long timeMicros) {
        var changes = new EarlyChanges(timeMicros);
        for (long cursorMicros = timeMicros; feed.findCompleteMicros(cursorMicros) < timeMicros; ) {
            ChangeBlock block = readBlock(feed, cursorMicros, timeMicros);
            changes.addBlock(block);
            cursorMicros = block.throughMicros();
        }
        return changes;
    }

    private static ChangeBlock readBlock(FeedDirectory feed, long cursorMicros, long timeMicros) {
        ChangeBlock block = feed.getSegments().readBlock(cursorMicros);
        if (block == null) {
            throw new IllegalArgumentException(feed + " lacks the changes after "
                    + toCompleteTime(feed.findCompleteMicros(cursorMicros)) + ", but the time is "
                    + toCompleteTime(timeMicros)
                    + "; run backup-feed again, use another replica's directory, or pass an earlier --time");
        }
        return block;
    }

    private static Instant toCompleteTime(long completeMicros) {
        return Instant.ofEpochMilli(CompleteTimes.toCompleteMillis(completeMicros));
    }

    private static Instant toInstant(long micros) {
        return Instant.ofEpochMilli(micros / 1000);
    }
}
