package io.seatlog.feed;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A directory of segments outside any replica, without retention. */
public final class FeedArchive {
    private static final String LOCK_FILE = "archive.lock";

    /** @param missingRanges what a replica that answered has, and did not deliver */
    public record Update(ImmutableRangeSet<Long> coverage, RangeSet<Long> missingRanges, long byteCount) {}

    private FeedArchive() {}

    /** Changes no file, so it also reads the directory of a running replica. */
    public static SegmentMap openSegments(Path directory, UUID clusterId, ChangeSchema schema) throws IOException {
        var segments = new SegmentMap();
        for (Path file : FeedStore.listSegmentFiles(directory)) {
            Segment segment = Segment.loadSegment(file, clusterId, schema);
            if (segment != null) {
                segments.addRange(segment.getRange(), segment);
            }
        }
        return segments;
    }

    /** Adds every range that one of {@code replicas} has on disk and {@code directory} lacks. */
    public static Update updateArchive(
            Path directory, UUID clusterId, Supplier<ChangeSchema> schemas, List<FeedPeer> replicas)
            throws IOException {
        PeerReports reports = collectReports(replicas);
        RangeSet<Long> missingRanges = TreeRangeSet.create();
        reports.reportsByPeer().values().forEach(report -> missingRanges.addAll(report.durableRanges()));
        if (missingRanges.isEmpty()) {
            throw new IOException("none of " + replicas + " serves its change feed");
        }
        Path lockFile = Files.createDirectories(directory).resolve(LOCK_FILE);
        if (!Files.exists(lockFile) && !FeedStore.listSegmentFiles(directory).isEmpty()) {
            throw new IllegalArgumentException(
                    directory + " has segments but no " + LOCK_FILE + ", so it may be a replica's");
        }
        try (var channel = FileChannel.open(lockFile, CREATE, WRITE);
                FileLock lock = channel.tryLock()) {
            if (lock == null) {
                throw new IOException("another process is writing " + directory);
            }
            var store = new FeedStore(new FeedOptions(
                    directory, clusterId, schemas, 0, Long.MAX_VALUE, ChronoUnit.FOREVER.getDuration()));
            var filler = new GapFiller(store, () -> false);
            do {
                store.checkFreeSpace();
                missingRanges.removeAll(store.getSegmentMap().getCoverage());
                // A head this far ahead makes one slice of each range.
            } while (filler.fillSlice(missingRanges, reports, Long.MAX_VALUE));
            missingRanges.removeAll(store.getSegmentMap().getCoverage());
            return new Update(store.getSegmentMap().getCoverage(), missingRanges, store.countBytes());
        }
    }

    private static PeerReports collectReports(List<FeedPeer> replicas) {
        Map<FeedPeer, FeedPeer.Report> reportsByPeer = new ConcurrentHashMap<>();
        CompletableFuture.allOf(replicas.stream()
                        .map(peer -> peer.requestReport(0).thenAccept(report -> reportsByPeer.put(peer, report)))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
        return new PeerReports(reportsByPeer, replicas.size() - reportsByPeer.size());
    }
}
