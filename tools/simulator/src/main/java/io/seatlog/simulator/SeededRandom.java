package io.seatlog.simulator;

import java.util.List;
import java.util.SplittableRandom;

/** The source of every random choice in a simulation. */
final class SeededRandom {
    private final SplittableRandom random;

    SeededRandom(long seed) {
        random = new SplittableRandom(seed);
    }

    long drawLong() {
        return random.nextLong();
    }

    int drawIndex(int count) {
        return random.nextInt(count);
    }

    /** Both bounds are inclusive. */
    long drawUniform(long min, long max) {
        return random.nextLong(min, max + 1);
    }

    /** Gives each order of magnitude the same probability. {@code min} must be positive. */
    long drawLogUniform(long min, long max) {
        return Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
    }

    double drawExponential(double mean) {
        return -mean * StrictMath.log(1 - random.nextDouble());
    }

    boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    <T> T chooseElement(List<T> elements) {
        return elements.get(drawIndex(elements.size()));
    }

    @SafeVarargs
    final <T> T chooseValue(T... values) {
        return values[drawIndex(values.length)];
    }

    /** Returns {@code count} random bits of {@code mask}, or all of them if it has fewer. */
    int chooseBits(int mask, int count) {
        int chosen = mask;
        while (Integer.bitCount(chosen) > count) {
            chosen &= ~(1 << drawIndex(Integer.SIZE - Integer.numberOfLeadingZeros(mask)));
        }
        return chosen;
    }
}
