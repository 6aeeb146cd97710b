package io.seatlog.core.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One capture yields any number of images and changes, and then its cut. */
public sealed interface CapturedPart {
    long captureId();

    List<byte[]> chunks();

    default long countBytes() {
        return chunks().stream().mapToLong(chunk -> chunk.length).sum();
    }

    /** All records of some partitions, in a state with every command through {@code watermark} and none above {@code horizon}. */
    record Image(
            long captureId, int firstPartition, int endPartition, long watermark, long horizon, List<byte[]> chunks)
            implements CapturedPart {}

    record Changes(long captureId, List<byte[]> chunks) implements CapturedPart {}

    /**
     * @param snapshot has the state machine's parts only if {@code partitionCount} is 0
     * @param isFull whether the capture has an image of each partition, and needs no earlier checkpoint
     * @param startHorizon the horizon at the start of the capture
     * @param results null if {@code snapshot} has the whole deduplication table
     */
    record Cut(
            long captureId,
            Snapshot snapshot,
            int partitionCount,
            boolean isFull,
            long startHorizon,
            @Nullable ResultDelta results)
            implements CapturedPart {
        @Override
        public List<byte[]> chunks() {
            return snapshot.applierParts();
        }

        /** Whether a peer or a backup can use the capture. */
        public boolean isShared() {
            return results == null || results.sharedChunks() != null;
        }
    }
}
