package io.seatlog.core.protocol.clock;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The clocks of at least a majority of the replicas, and the times that they prove if only a minority is wrong. All values
 * are offsets from the local monotonic clock, in microseconds.
 */
final class ClockReadings {
    /** A wall clock that moves forward by more than this, relative to its monotonic clock, has stepped. */
    static final long STEP_THRESHOLD = 250_000;

    /** @param wallStep how far the wall clock has stepped forward while its replica had a cluster time */
    record Reading(OffsetBounds wall, long wallStep, OffsetBounds cluster, boolean isEstablished) {
        boolean hasStepped() {
            return wallStep > STEP_THRESHOLD;
        }
    }

    private final List<Reading> readings;
    private final int majoritySize;
    private final long ownWallOffset;
    private final long[] estimates;

    ClockReadings(List<Reading> readings, int majoritySize, long ownWallOffset) {
        this.readings = readings;
        this.majoritySize = majoritySize;
        this.ownWallOffset = ownWallOffset;
        estimates = sortOffsets(this::estimateWall);
    }

    long getMedianWall() {
        return estimates[(estimates.length - 1) / 2];
    }

    /** Returns the earliest time that a majority of all wall clocks has not passed. */
    long getMajorityUpperBound() {
        return estimates[majoritySize - 1];
    }

    /** Like {@link #getMajorityUpperBound}, if the clocks after {@code maxOffset} are wrong. */
    long findMajorityUpperBound(long minOffset, long maxOffset) {
        return Arrays.stream(estimates, 0, majoritySize)
                .filter(estimate -> estimate <= maxOffset)
                .reduce(minOffset, Math::max);
    }

    /** Returns the value nearest to {@code offset} that has no majority of all wall clocks on one side. */
    long clampToMajority(long offset) {
        return clampToMajority(offset, estimates);
    }

    /** Like {@link #clampToMajority(long)}, without the preference for the local wall clock. */
    long clampToMajorityOfMidpoints(long offset) {
        return clampToMajority(offset, sortOffsets(reading -> reading.wall.getMidpoint()));
    }

    /** Returns the latest time that a correct wall clock has reached. Those before {@code wrongBefore} are wrong. */
    long findProvenOffset(long wrongBefore) {
        return selectProven(reading -> estimateWall(reading) < wrongBefore, reading -> {
            long lower = reading.wall.agreesWith(ownWallOffset) ? ownWallOffset : reading.wall.lower();
            return !reading.hasStepped() || isCorrection(reading) ? lower : lower - reading.wallStep;
        });
    }

    /**
     * Returns the latest time that a replica with two correct clocks has reached, by its wall clock or established time.
     *
     * @param storedWallOffset a wall clock that is certainly before it is wrong too, unless all clocks were corrected
     */
    long findSupportedOffset(long wrongBefore, long storedWallOffset) {
        // A replica counts with its established time only while it is not known to be wrong, so neither bound implies
        // the other.
        return Math.max(
                selectProven(reading -> estimateWall(reading) < wrongBefore, this::estimateLaterClock),
                selectProven(reading -> reading.wall.upper() < storedWallOffset, this::estimateLaterClock));
    }

    private long estimateLaterClock(Reading reading) {
        return reading.isEstablished
                ? Math.max(estimateWall(reading), reading.cluster.estimateOffset(ownWallOffset))
                : estimateWall(reading);
    }

    /** Whether a step may have corrected a slow clock. A step of a majority may come from a bad time source. */
    private boolean isCorrection(Reading stepped) {
        return readings.stream().filter(Reading::hasStepped).count() < majoritySize
                && readings.stream()
                        .anyMatch(other -> !other.hasStepped() && other.wall.getGap(stepped.wall) <= STEP_THRESHOLD);
    }

    /** Each replica that is known to be wrong leaves one fewer that can be ahead. */
    private long selectProven(Predicate<Reading> isWrong, ToLongFunction<Reading> getOffset) {
        int wrongCount = (int) readings.stream().filter(isWrong).count();
        long[] sorted =
                sortOffsets(reading -> isWrong.test(reading) ? estimateWall(reading) : getOffset.applyAsLong(reading));
        return sorted[Math.min(sorted.length - majoritySize + wrongCount, majoritySize - 1)];
    }

    private long clampToMajority(long offset, long[] sorted) {
        return Math.clamp(offset, sorted[sorted.length - majoritySize], sorted[majoritySize - 1]);
    }

    private long estimateWall(Reading reading) {
        return reading.wall.estimateOffset(ownWallOffset);
    }

    private long[] sortOffsets(ToLongFunction<Reading> getOffset) {
        return readings.stream().mapToLong(getOffset).sorted().toArray();
    }
}
