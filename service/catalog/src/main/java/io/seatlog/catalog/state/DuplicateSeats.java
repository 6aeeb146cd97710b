package io.seatlog.catalog.state;

import java.util.HashMap;
import java.util.Map;

/** Counts the further carts that have a seat of one bitmap. Only a wrong computation creates them; see journal/double-sale-is-unreadable.md. */
final class DuplicateSeats {
    private final Map<Integer, Integer> extraCountsByOffset = new HashMap<>();

    /** Like {@link SeatBitmap#changeRange}, but a bit stays set until its last cart has cleared it. */
    void changeRange(long[] bitmap, int start, int count, boolean value) {
        for (int offset = start; offset < start + count; offset++) {
            if (value ? SeatBitmap.isRangeSet(bitmap, offset, 1) : extraCountsByOffset.getOrDefault(offset, 0) > 0) {
                extraCountsByOffset.merge(offset, value ? 1 : -1, Integer::sum);
            } else {
                SeatBitmap.changeRange(bitmap, offset, 1, value);
            }
        }
    }
}
