package io.seatlog.core.execution;

/**
 * What the next checkpoint needs from an {@link io.seatlog.command.IncrementalStateMachine}.
 *
 * @param captureId is repeated in each {@link CapturedPart}
 * @param partitionCount that of the checkpoint to continue. Unless the state has as many partitions, all of them are captured.
 * @param firstPartition the one with the oldest image
 * @param imageBytes the size of the images to renew, beside all changes
 * @param minImageBytes the part of those that a busy executor renews too
 * @param stateBytes the size of all images of the checkpoint to continue
 */
public record CapturePlan(
        long captureId,
        int partitionCount,
        int firstPartition,
        long imageBytes,
        long minImageBytes,
        long stateBytes,
        TableMode tableMode) {
    /** How a large deduplication table is captured. */
    public enum TableMode {
        /** As a {@link ResultDelta}, with which only this replica can restore the checkpoint. */
        RESULTS,
        /** The same, and also as chunks in memory for a peer or a backup. */
        SHARED,
        /** As chunks on the disk. */
        WHOLE
    }

    /** For the state of a replica that has diverged, as it is in memory. */
    public static final CapturePlan FINAL = createFull(-1, 0);

    public static CapturePlan createFull(long captureId, long stateBytes) {
        return new CapturePlan(captureId, 0, 0, 0, 0, stateBytes, TableMode.WHOLE);
    }

    public CapturePlan withTableMode(TableMode mode) {
        return new CapturePlan(captureId, partitionCount, firstPartition, imageBytes, minImageBytes, stateBytes, mode);
    }
}
