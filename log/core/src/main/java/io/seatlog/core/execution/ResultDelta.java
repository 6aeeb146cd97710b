package io.seatlog.core.execution;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The first results that a capture has in place of the new entries of the deduplication table. The log has their request IDs.
 *
 * @param baseWatermark that of the previous capture, if its results are still needed
 * @param requestStartMicros the results of request IDs before this time have expired
 * @param sharedChunks the entries that the capture's table lacks, if a peer or a backup needs them
 */
public record ResultDelta(
        OptionalLong baseWatermark,
        long requestStartMicros,
        List<Block> blocks,
        @Nullable List<byte[]> sharedChunks) {
    /**
     * @param oldestTimestamp that of the earliest instance with results in {@code content}
     * @param requestEndMicros above the time of each of their request IDs
     * @param content see {@link ResultRecorder}
     */
    public record Block(long oldestTimestamp, long requestEndMicros, byte[] content) {}
}
