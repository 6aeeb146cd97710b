package io.seatlog.core.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.core.execution.ResultDelta;
import io.seatlog.core.execution.ResultRecorder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first results that a checkpoint's deduplication table lacks. Together with the proposals in this replica's log, they yield
 * the missing entries; see {@link TableRestorer}.
 */
public record ResultLog(List<Segment> segments) {
    public static final ResultLog EMPTY = new ResultLog(List.of());

    /** A saved {@link ResultDelta.Block}. */
    public record Segment(long oldestTimestamp, long requestEndMicros, Chunk chunk) {}

    /** Writes the contents of chunks. */
    interface ChunkWriter {
        List<Chunk> writeChunks(List<byte[]> contents);
    }

    /** @param base the checkpoint of the previous capture */
    static ResultLog appendDelta(@Nullable Checkpoint base, ResultDelta delta, ChunkWriter writer) {
        List<Segment> segments = new ArrayList<>();
        if (delta.baseWatermark().isPresent()) {
            long baseWatermark = delta.baseWatermark().getAsLong();
            checkState(
                    base != null && base.getWatermark() == baseWatermark,
                    "the results continue the capture at %s, which is not the base",
                    baseWatermark);
            segments.addAll(base.results().segments);
            segments.removeIf(segment -> segment.requestEndMicros <= delta.requestStartMicros());
        }
        for (ResultDelta.Block block : delta.blocks()) {
            Chunk chunk = writer.writeChunks(List.of(block.content())).getFirst();
            ResultRecorder.verifyBlock(block.content());
            segments.add(new Segment(block.oldestTimestamp(), block.requestEndMicros(), chunk));
        }
        return new ResultLog(List.copyOf(segments));
    }

    public boolean isEmpty() {
        return segments.isEmpty();
    }

    /** Returns the timestamp of the earliest proposal that the log must keep, or Long.MAX_VALUE. */
    long findOldestTimestamp() {
        return segments.stream().mapToLong(Segment::oldestTimestamp).min().orElse(Long.MAX_VALUE);
    }

    List<Chunk> listChunks() {
        return segments.stream().map(Segment::chunk).toList();
    }

    void encodeLog(ByteWriter output) {
        Chunk.encodeChunks(listChunks(), output);
        for (Segment segment : segments) {
            output.writeVarint(segment.oldestTimestamp);
            output.writeVarint(segment.requestEndMicros);
        }
    }

    static ResultLog decodeLog(ByteReader input) {
        List<Segment> segments = new ArrayList<>();
        for (Chunk chunk : Chunk.decodeChunks(input)) {
            segments.add(new Segment(input.readVarint(), input.readVarint(), chunk));
        }
        return new ResultLog(List.copyOf(segments));
    }
}
