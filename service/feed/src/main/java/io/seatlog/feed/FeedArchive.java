package io.seatlog.feed;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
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
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** A directory of segments outside any replica, without retention. */
public final class FeedArchive {
    private static final String LOCK_FILE = "archive.lock";

    /**
     * @param coverage what is verified
     * @param missingRanges the rest of the span of all that the archive has had, or a replica has offered
     * @param repairedRanges what was damaged, and has been copied again
     */
    public record Update(
            RangeSet<Long> coverage,
            RangeSet<Long> missingRanges,
            RangeSet<Long> repairedRanges,
            CompleteTimes completeTimes,
            long byteCount) {}

    private FeedArchive() {}

    /**
     * Reads every page, and adds each range that one of {@code replicas} has on disk and {@code directory} lacks.
     *
     * @param fetchCompleteMicros returns the {@linkplain CompleteTimes complete time} of a rank, or 0
     */
    public static Update updateArchive(
            Path directory,
            UUID clusterId,
            Supplier<ChangeSchema> schemas,
            List<FeedPeer> replicas,
            LongUnaryOperator fetchCompleteMicros)
            throws IOException {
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
            FeedDirectory content = FeedDirectory.loadDirectory(directory, clusterId, schemas.get());
            ImmutableRangeSet<Long> indexedRanges = content.getIndexedRanges();
            // The store replaces the index of a truncated segment, which is the evidence of its former end.
            content.extendSpan(indexedRanges);
            var store = new FeedStore(new FeedOptions(
                    directory, clusterId, schemas, 0, Long.MAX_VALUE, ChronoUnit.FOREVER.getDuration()));
            SegmentMap segments = store.getSegmentMap();
            removeDamagedPages(segments, directory);
            RangeSet<Long> damagedRanges = indexedRanges.difference(segments.getCoverage());

            PeerReports reports = collectReports(replicas);
            for (FeedPeer.Report report : reports.reportsByPeer().values()) {
                // A fragment before the start of the history would leave a gap in every new archive.
                content.extendSpan(report.durableRanges().subRangeSet(Range.greaterThan(report.startMicros())));
            }
            RangeSet<Long> missingRanges = TreeRangeSet.create(content.getSpan());
            var filler = new GapFiller(store, () -> false);
            do {
                store.checkFreeSpace();
                missingRanges.removeAll(segments.getCoverage());
                // A head this far ahead makes one slice of each range.
            } while (filler.fillSlice(missingRanges, reports, Long.MAX_VALUE));
            ImmutableRangeSet<Long> coverage = segments.getCoverage();
            missingRanges.removeAll(coverage);
            if (!coverage.isEmpty()) {
                long endMicros = coverage.span().upperEndpoint();
                content.saveCompleteTime(endMicros, fetchCompleteMicros.applyAsLong(endMicros));
            }
            return new Update(
                    coverage,
                    missingRanges,
                    coverage.intersection(damagedRanges),
                    content.getCompleteTimes(),
                    store.countBytes());
        }
    }

    /** A failed read removes its page from the coverage. */
    private static void removeDamagedPages(SegmentMap segments, Path directory) throws IOException {
        for (long cursorMicros = 0; ; ) {
            RangeSet<Long> unreadRanges = segments.getCoverage().subRangeSet(Range.greaterThan(cursorMicros));
            if (unreadRanges.isEmpty()) {
                return;
            }
            cursorMicros = unreadRanges.span().lowerEndpoint();
            for (ChangeBlock page; (page = segments.readPage(cursorMicros + 1)) != null; ) {
                cursorMicros = page.throughMicros();
            }
            if (segments.getCoverage().contains(cursorMicros + 1)) {
                throw new IOException("cannot read the rank " + (cursorMicros + 1) + " in " + directory);
            }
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
