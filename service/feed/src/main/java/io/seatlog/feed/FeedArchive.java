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
import java.util.function.UnaryOperator;

/** A directory of segments outside any replica, without retention. */
public final class FeedArchive {
    private static final String LOCK_FILE = "archive.lock";

    /**
     * @param coverage what is verified
     * @param missingRanges the rest of the archive's span, and of what a replica offers
     * @param skippedRanges the gaps before that span, which no replica had when the archive began
     * @param repairedRanges what was damaged, and has been copied again
     * @param unconfirmedRanges what a later update replaces, since no quorum has confirmed its results
     */
    public record Update(
            RangeSet<Long> coverage,
            RangeSet<Long> missingRanges,
            RangeSet<Long> skippedRanges,
            RangeSet<Long> repairedRanges,
            RangeSet<Long> unconfirmedRanges,
            CompleteTimes completeTimes,
            long byteCount) {}

    private FeedArchive() {}

    /**
     * Reads every page, and adds each range that one of {@code replicas} has on disk and {@code directory} lacks.
     *
     * @param copiesUnconfirmedEnd whether to copy beyond the last rank that a quorum has confirmed
     * @param fetchCompleteMicros returns the {@linkplain CompleteTimes complete time} of a rank, or 0
     */
    public static Update updateArchive(
            Path directory,
            UUID clusterId,
            Supplier<ChangeSchema> schemas,
            List<FeedPeer> replicas,
            boolean copiesUnconfirmedEnd,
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
            content.extendSpan(
                    content.getSpan().isEmpty()
                            ? indexedRanges
                            : indexedRanges.subRangeSet(
                                    Range.greaterThan(content.getSpan().span().lowerEndpoint())));
            var store = new FeedStore(new FeedOptions(
                    directory, clusterId, schemas, 0, Long.MAX_VALUE, ChronoUnit.FOREVER.getDuration()));
            SegmentMap segments = store.getSegmentMap();
            removeDamagedPages(segments, directory);
            RangeSet<Long> damagedRanges = indexedRanges.difference(segments.getCoverage());

            RangeSet<Long> missingRanges = copyRanges(content, store, replicas, copiesUnconfirmedEnd);
            store.getUnconfirmedRanges().saveRanges();
            ImmutableRangeSet<Long> coverage = segments.getCoverage();
            // Damage can also precede the span.
            missingRanges.addAll(coverage.complement().intersection(damagedRanges));
            RangeSet<Long> skippedRanges = TreeRangeSet.create();
            if (!coverage.isEmpty()) {
                skippedRanges.addAll(
                        coverage.complement().subRangeSet(coverage.span()).difference(missingRanges));
                long endMicros = coverage.span().upperEndpoint();
                content.saveCompleteTime(endMicros, fetchCompleteMicros.applyAsLong(endMicros));
            }
            return new Update(
                    coverage,
                    missingRanges,
                    skippedRanges,
                    coverage.intersection(damagedRanges),
                    store.findUnconfirmedRanges(),
                    content.getCompleteTimes(),
                    store.countBytes());
        }
    }

    /**
     * Returns the missing ranges. The span starts only where its copy does, since retention can delete what a replica has
     * offered, and an earlier range may be lost for good.
     */
    private static RangeSet<Long> copyRanges(
            FeedDirectory content, FeedStore store, List<FeedPeer> replicas, boolean copiesUnconfirmedEnd)
            throws IOException {
        Map<FeedPeer, FeedPeer.Report> reportsByPeer = new ConcurrentHashMap<>();
        ImmutableRangeSet<Long> offeredRanges = fetchOfferedRanges(replicas, reportsByPeer, copiesUnconfirmedEnd);
        for (FeedPeer.Report report : reportsByPeer.values()) {
            store.saveCapacities(report.capacities());
        }
        if (!offeredRanges.isEmpty()) {
            long lastMicros = offeredRanges.span().upperEndpoint();
            if (content.getSpan().isEmpty()
                    || lastMicros > content.getSpan().span().upperEndpoint()) {
                content.extendSpan(ImmutableRangeSet.of(Range.openClosed(lastMicros - 1, lastMicros)));
            }
        }
        if (content.getSpan().isEmpty()) {
            return TreeRangeSet.create();
        }
        Range<Long> span = content.getSpan().span();
        SegmentMap segments = store.getSegmentMap();
        var filler = new GapFiller(store, () -> false, UnaryOperator.identity());
        RangeSet<Long> missingRanges = TreeRangeSet.create(offeredRanges);
        missingRanges.add(span);
        while (true) {
            do {
                store.checkFreeSpace();
                missingRanges.removeAll(segments.getCoverage());
                // A head this far ahead makes one slice of each range.
            } while (filler.fillSlice(missingRanges, new PeerReports(reportsByPeer, 0), Long.MAX_VALUE));
            missingRanges.removeAll(segments.getCoverage());
            if (missingRanges.isEmpty()) {
                break;
            }
            // A transfer fails if retention has deleted its start meanwhile.
            RangeSet<Long> failedRanges = offeredRanges.intersection(missingRanges);
            offeredRanges = fetchOfferedRanges(replicas, reportsByPeer, copiesUnconfirmedEnd);
            missingRanges.removeAll(offeredRanges.union(content.getSpan()).complement());
            if (offeredRanges.intersection(missingRanges).equals(failedRanges)) {
                break;
            }
        }
        filler.replaceUnconfirmedRanges(new PeerReports(reportsByPeer, 0), Long.MAX_VALUE);
        Range<Long> firstRange = segments.getCoverage().rangeContaining(span.lowerEndpoint() + 1);
        if (firstRange != null) {
            content.extendSpan(ImmutableRangeSet.of(firstRange));
        }
        return missingRanges;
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

    /** Updates {@code reportsByPeer}, in which a silent replica keeps its previous report. */
    private static ImmutableRangeSet<Long> fetchOfferedRanges(
            List<FeedPeer> replicas, Map<FeedPeer, FeedPeer.Report> reportsByPeer, boolean includesUnconfirmedEnd) {
        CompletableFuture.allOf(replicas.stream()
                        .map(peer -> peer.requestReport(0).thenAccept(report -> reportsByPeer.put(peer, report)))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
        RangeSet<Long> ranges = TreeRangeSet.create();
        // A fragment before the start of the history is of no use.
        reportsByPeer
                .values()
                .forEach(report ->
                        ranges.addAll(report.durableRanges().subRangeSet(Range.greaterThan(report.startMicros()))));
        long endMicros = includesUnconfirmedEnd
                ? Long.MAX_VALUE
                : reportsByPeer.values().stream()
                        .mapToLong(FeedPeer.Report::findLastConfirmedMicros)
                        .max()
                        .orElse(0);
        return ImmutableRangeSet.copyOf(ranges.subRangeSet(Range.atMost(endMicros)));
    }
}
