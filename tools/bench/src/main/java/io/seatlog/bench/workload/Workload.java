package io.seatlog.bench.workload;

import java.util.stream.LongStream;

/**
 * The submissions of a run. Each has an index that determines its content, so the checker can recompute a command
 * instead of storing it. Several submissions can share a request ID. Thread-safe.
 */
public interface Workload {
    int INDEX_BITS = 34;
    long NO_INDEX = -1;

    /** Regions take indexes in blocks, so that their threads write to different pages of the ledger. */
    int BLOCK_BITS = 16;

    /** Returns the time from the start of the run to its end. */
    long getDurationMicros();

    Arrivals openArrivals(int region);

    /** Returns the first index of each block that the run is expected to use, as far as that is known. */
    default LongStream streamBlockIndexes() {
        return LongStream.empty();
    }

    void loadRequest(long index, SeatRequest request);

    /** Returns the index of the first submission with the same request ID. */
    default long getOriginal(long index) {
        return index;
    }

    /** Returns the index of the next submission with the same request ID, or {@link #NO_INDEX}. */
    default long getNextRepeat(long index) {
        return NO_INDEX;
    }

    /** A cursor over the submissions of one region, in order of time. */
    interface Arrivals {
        /** Moves to the next submission; returns false if there is none. */
        boolean advanceCursor();

        long getIndex();

        long getOffsetMicros();

        /** Returns the offset of the first submission with this one's request ID. */
        default long getOriginalOffsetMicros() {
            return getOffsetMicros();
        }
    }
}
