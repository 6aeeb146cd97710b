package io.seatlog.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs the pacer against a queue that sales share, 200 ms away. */
class ImportPacerTest {
    private record Answer(long sentNanos, long answeredNanos) {}

    private static final int CARTS_PER_COMMAND = 256;
    private static final double MIN_RATE = 2_000;
    private static final long STEP_NANOS = 100_000;
    private static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Queue<Answer> answers = new PriorityQueue<>(Comparator.comparingLong(Answer::answeredNanos));
    private final SplittableRandom random = new SplittableRandom(1);
    private ImportPacer pacer = new ImportPacer(new RateRange(MIN_RATE, Double.MAX_VALUE), 0);
    private long nowNanos;
    private long busyUntilNanos;
    private long maxQueueNanos;
    private long meanJitterNanos;
    private boolean isRefusing;

    @Test
    void takesMostOfTheSpareCapacityWithAShortQueue() {
        runSeconds(10, 300_000);
        maxQueueNanos = 0;

        assertThat(runSeconds(120, 300_000)).isBetween(220_000.0, 300_000.0);
        assertThat(maxQueueNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(100));
    }

    @Test
    void yieldsToSalesAndRecovers() {
        runSeconds(20, 300_000);
        runSeconds(10, 30_000);

        assertThat(runSeconds(20, 30_000)).isLessThan(30_000);
        runSeconds(30, 300_000);
        assertThat(runSeconds(20, 300_000)).isGreaterThan(220_000);
    }

    @Test
    void jitterDoesNotKeepALowRateLow() {
        isRefusing = true;
        runSeconds(10, 300_000);
        isRefusing = false;
        meanJitterNanos = TimeUnit.MILLISECONDS.toNanos(80);
        runSeconds(40, 300_000);

        assertThat(runSeconds(60, 300_000)).isGreaterThan(150_000);
    }

    @Test
    void fillsAnIdleCluster() {
        pacer.setClusterIdle(true);
        meanJitterNanos = TimeUnit.MILLISECONDS.toNanos(80);
        runSeconds(20, 300_000);

        assertThat(runSeconds(60, 300_000)).isGreaterThan(260_000);
        assertThat(maxQueueNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(800));
    }

    @Test
    void refusalsReduceTheRateToItsMinimum() {
        runSeconds(10, 300_000);
        isRefusing = true;
        runSeconds(15, 300_000);

        assertThat(pacer.getRate()).isEqualTo(MIN_RATE);
    }

    @Test
    void keepsTheMaximumRate() {
        pacer = new ImportPacer(new RateRange(MIN_RATE, 1_000), 0);

        assertThat(runSeconds(30, 300_000)).isBetween(950.0, 1_050.0);
    }

    /** Returns the carts that were sent per second. */
    private double runSeconds(int seconds, int spareRate) {
        long cartCount = 0;
        for (long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
                nowNanos < endNanos;
                nowNanos += STEP_NANOS) {
            while (!answers.isEmpty() && answers.element().answeredNanos <= nowNanos) {
                pacer.recordAnswer(CARTS_PER_COMMAND, !isRefusing, answers.remove().sentNanos, nowNanos);
            }
            if (!pacer.isWindowFull() && pacer.getDelayNanos(nowNanos) <= 0) {
                pacer.recordSend(CARTS_PER_COMMAND, nowNanos);
                cartCount += CARTS_PER_COMMAND;
                busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + CARTS_PER_COMMAND * 1_000_000_000L / spareRate;
                maxQueueNanos = Math.max(maxQueueNanos, busyUntilNanos - nowNanos);
                answers.add(new Answer(
                        nowNanos,
                        busyUntilNanos
                                + ROUND_TRIP_NANOS
                                + (long) (random.nextExponential() * (double) meanJitterNanos)));
            }
        }
        return (double) cartCount / seconds;
    }
}
