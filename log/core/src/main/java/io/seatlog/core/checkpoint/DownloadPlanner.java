package io.seatlog.core.checkpoint;

import io.seatlog.command.chunk.Chunk;
import io.seatlog.core.checkpoint.RecordLog.Delta;
import io.seatlog.core.checkpoint.RecordLog.Image;
import io.seatlog.core.model.ResultSums;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds a checkpoint with the state of a peer's, for which the fewest bytes are missing here. It can reuse the images and deltas
 * of this replica's own checkpoint, or of an interrupted download from another peer; see {@link RecordLog}.
 */
final class DownloadPlanner {
    private final Checkpoint source;
    private final int self;
    private final Predicate<Chunk> isStored;
    private RecordLog best;

    DownloadPlanner(Checkpoint source, int self, Predicate<Chunk> isStored) {
        this.source = source;
        this.self = self;
        this.isStored = isStored;
        best = source.records();
    }

    Checkpoint getPlan() {
        return new Checkpoint(source.header(), best, source.parts());
    }

    /** @param sums those of the results from which the records of {@code local} come */
    void considerReuse(RecordLog local, ResultSums sums) {
        RecordLog remote = source.records();
        if (local.partitionCount() == 0 || local.partitionCount() != remote.partitionCount()) {
            return;
        }
        // A later record could be from a wrong result, which the source's sums would then conceal.
        ResultSums remoteSums = source.header().selectComparableSums(self, sums);
        long limit = Math.min(remoteSums.findCommonCheckpoint(sums), source.getWatermark());
        if (!remoteSums.confirms(sums, limit)) {
            return;
        }
        List<Image> images = local.images().stream()
                .filter(image -> image.horizon() <= limit && areStored(image.chunks()))
                .toList();
        Delta localStart = local.deltas().getFirst();
        considerDeltas(remote.deltas(), images, localStart);
        List<Delta> deltas = local.deltas().stream()
                .takeWhile(delta -> delta.horizon() <= limit && areStored(delta.chunks()))
                .toList();
        int junction = deltas.isEmpty()
                ? -1
                : RecordLog.findLastDeltaFrom(remote.deltas(), deltas.getLast().watermark());
        if (junction >= 0) {
            considerDeltas(
                    Stream.concat(deltas.stream(), remote.deltas().stream().skip(junction))
                            .toList(),
                    images,
                    localStart);
        }
    }

    /** @param localStart the first delta of the log that {@code localImages} are from */
    private void considerDeltas(List<Delta> deltas, List<Image> localImages, Delta localStart) {
        RecordLog remote = source.records();
        List<Image> images = new ArrayList<>();
        var covered = new BitSet();
        for (Image image : localImages) {
            if (canFollow(deltas, image, localStart)) {
                covered.set(image.firstPartition(), image.endPartition());
                images.add(image);
            }
        }
        for (Image image : remote.images().reversed()) {
            if (covered.nextClearBit(image.firstPartition()) < image.endPartition()
                    && canFollow(deltas, image, remote.deltas().getFirst())) {
                covered.set(image.firstPartition(), image.endPartition());
                images.add(image);
            }
        }
        if (covered.nextClearBit(0) == remote.partitionCount()) {
            images.sort(Comparator.comparingLong(Image::watermark));
            RecordLog candidate = RecordLog.createPruned(remote.partitionCount(), images, deltas);
            best = countMissingBytes(candidate) < countMissingBytes(best) ? candidate : best;
        }
    }

    /** Whether {@code deltas} have every change after {@code image}, which is from a log that starts with {@code start}. */
    private static boolean canFollow(List<Delta> deltas, Image image, Delta start) {
        return deltas.getFirst().startHorizon() <= image.watermark()
                || deltas.getFirst().equals(start);
    }

    private boolean areStored(List<Chunk> chunks) {
        return chunks.stream().allMatch(isStored);
    }

    private long countMissingBytes(RecordLog records) {
        return Chunk.sumBytes(
                records.listChunks().stream().filter(isStored.negate()).toList());
    }
}
