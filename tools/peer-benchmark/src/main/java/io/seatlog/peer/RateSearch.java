package io.seatlog.peer;

/** Finds the highest passing rate: doubles or halves the first rate until the outcome changes, and then bisects. */
final class RateSearch {
    private static final int MAX_HALVING_COUNT = 3;

    private final long firstRate;
    private final long maxRate;
    private final double precisionRatio;
    private long passedRate;
    private long failedRate = Long.MAX_VALUE;

    /** @param precisionRatio the search ends when the lowest failed rate is within this share of the highest passed */
    RateSearch(long firstRate, long maxRate, double precisionRatio) {
        this.firstRate = firstRate;
        this.maxRate = maxRate;
        this.precisionRatio = precisionRatio;
    }

    boolean isFinished() {
        return passedRate == 0
                ? failedRate <= Math.max(1, firstRate >> MAX_HALVING_COUNT)
                : passedRate >= maxRate || failedRate - passedRate <= Math.max(1, passedRate * precisionRatio);
    }

    long getNextRate() {
        return failedRate == Long.MAX_VALUE
                ? Math.clamp(2 * passedRate, firstRate, maxRate)
                : (passedRate + failedRate) / 2;
    }

    /** Records the outcome at {@link #getNextRate}. */
    void recordOutcome(boolean hasPassed) {
        if (hasPassed) {
            passedRate = getNextRate();
        } else {
            failedRate = getNextRate();
        }
    }

    /** Returns 0 if no rate has passed. */
    long getPassedRate() {
        return passedRate;
    }

    String describeBound() {
        return failedRate == Long.MAX_VALUE ? "no rate failed" : "%,d/s failed".formatted(failedRate);
    }
}
