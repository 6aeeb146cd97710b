package io.seatlog.bench.check;

import io.seatlog.api.history.Gap;
import org.agrona.collections.Long2LongHashMap;

/** The events of one history between two gaps. */
final class Segment {
    final Gap gap;
    final Long2LongHashMap countsByInterval = new Long2LongHashMap(0);
    long watermarkMicros;

    Segment(Gap gap) {
        this.gap = gap;
        watermarkMicros = gap.getWatermarkMicros();
    }
}
