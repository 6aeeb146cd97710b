package io.seatlog.applier;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckValues;
import io.seatlog.command.CorruptedStateException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable set of {@link TimeBucket} numbers. To bound its size, it may contain more numbers than were added. */
final class BucketRanges {
    static final BucketRanges EMPTY = new BucketRanges(new long[0]);
    static final int MAX_RANGE_COUNT = 256;

    /** The inclusive start and the exclusive end of each range, strictly ascending. */
    private final long[] bounds;

    private final int check;

    private BucketRanges(long[] bounds) {
        this.bounds = bounds;
        check = computeCheck();
    }

    void verifyRanges() {
        if (check != computeCheck()) {
            throw new CorruptedStateException("the times of the expired request IDs");
        }
    }

    private int computeCheck() {
        long state = CheckValues.startCheck(bounds.length);
        for (long bound : bounds) {
            state = CheckValues.addWord(state, bound);
        }
        return CheckValues.finishCheck(state);
    }

    static BucketRanges createPrefix(long end) {
        return end == 0 ? EMPTY : new BucketRanges(new long[] {0, end});
    }

    boolean containsNumber(long number) {
        return bounds.length > 0 && number < bounds[bounds.length - 1] && countBoundsThrough(number) % 2 == 1;
    }

    BucketRanges addNumber(long number) {
        return containsNumber(number) ? this : addRange(number, number + 1);
    }

    /** @param end exclusive, and above {@code start} */
    BucketRanges addRange(long start, long end) {
        verifyRanges();
        int keptHeadCount = countBoundsThrough(start - 1);
        int tailStart = countBoundsThrough(end);
        LongStream.Builder newBounds = LongStream.builder();
        Arrays.stream(bounds, 0, keptHeadCount).forEach(newBounds);
        if (keptHeadCount % 2 == 0) {
            newBounds.add(start);
        }
        if (tailStart % 2 == 0) {
            newBounds.add(end);
        }
        Arrays.stream(bounds, tailStart, bounds.length).forEach(newBounds);
        return new BucketRanges(closeGaps(newBounds.build().toArray()));
    }

    /** Returns the numbers below {@code end}. */
    BucketRanges selectBelow(long end) {
        verifyRanges();
        int count = countBoundsThrough(end - 1);
        long[] newBounds = Arrays.copyOf(bounds, count + count % 2);
        if (count % 2 == 1) {
            newBounds[count] = end;
        }
        return new BucketRanges(newBounds);
    }

    List<RequestTimeRange> listTimeRanges() {
        long bucketMillis = TimeBucket.DURATION_MICROS / 1000;
        return IntStream.range(0, bounds.length / 2)
                .mapToObj(range ->
                        new RequestTimeRange(bounds[2 * range] * bucketMillis, bounds[2 * range + 1] * bucketMillis))
                .toList();
    }

    void encodeRanges(ByteWriter output) {
        verifyRanges();
        output.writeVarint(bounds.length / 2);
        for (int index = 0; index < bounds.length; index++) {
            output.writeVarint(bounds[index] - (index == 0 ? 0 : bounds[index - 1]));
        }
    }

    static BucketRanges decodeRanges(ByteReader input) {
        long[] bounds = new long[2 * input.readCount()];
        for (int index = 0; index < bounds.length; index++) {
            bounds[index] = input.readVarint() + (index == 0 ? 0 : bounds[index - 1]);
        }
        return new BucketRanges(bounds);
    }

    private int countBoundsThrough(long number) {
        int index = Arrays.binarySearch(bounds, number);
        return index >= 0 ? index + 1 : -index - 1;
    }

    /** Closes the empty gaps, and above the limit the smallest for its age: a recent jump of the time must stay visible. */
    private static long[] closeGaps(long[] bounds) {
        int gapStart = 0;
        double smallestRatio = Double.MAX_VALUE;
        for (int index = 1; index < bounds.length - 1; index += 2) {
            double ratio = (double) (bounds[index + 1] - bounds[index]) / (bounds[bounds.length - 1] - bounds[index]);
            if (ratio < smallestRatio) {
                smallestRatio = ratio;
                gapStart = index;
            }
        }
        if (smallestRatio > 0 && bounds.length <= 2 * MAX_RANGE_COUNT) {
            return bounds;
        }
        long[] newBounds = Arrays.copyOf(bounds, bounds.length - 2);
        System.arraycopy(bounds, gapStart + 2, newBounds, gapStart, newBounds.length - gapStart);
        return closeGaps(newBounds);
    }
}
