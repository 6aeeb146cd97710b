package io.seatlog.server.history;

import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import java.util.List;

/** An event as the executor thread hands it over: references to immutable data, not encoded yet. */
public sealed interface RecordedEvent {
    int OVERHEAD_BYTES = 256;

    /** Estimates the memory that the event keeps alive. */
    default long estimateBytes() {
        return OVERHEAD_BYTES;
    }

    record Executed(int coordinator, long timestampMicros, Batch batch, Results results) implements RecordedEvent {
        private static final int BYTES_PER_RESULT = 16;

        @Override
        public long estimateBytes() {
            return OVERHEAD_BYTES + batch.getByteCount() + (long) BYTES_PER_RESULT * results.getCount();
        }
    }

    record Watermark(long watermarkMicros) implements RecordedEvent {}

    record Gap(long watermarkMicros, long horizonMicros) implements RecordedEvent {}

    record State(Gap bounds, int seatCount, List<byte[]> snapshotParts) implements RecordedEvent {
        @Override
        public long estimateBytes() {
            return 2L * Long.BYTES * seatCount;
        }
    }
}
