package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The pauses of one {@link HedgeWindow}, while the client gets 1,000 answers per second. */
class HedgePauseTest {
    private static final long ANSWERS_PER_SECOND = 1_000;
    private static final long FAST_TRANSFER_MILLIS = 25;
    private static final long SLOW_TRANSFER_MILLIS = 400;

    private final HedgeWindow window = new HedgeWindow(0);
    private long nowNanos;

    /** Runs a paced round of 100 commands, advances to the end of its pause, and returns the pause in milliseconds. */
    private long runRound(long transferMillis) {
        long sentNanos = nowNanos;
        window.startPacedRound(sentNanos, ANSWERS_PER_SECOND);
        window.recordHedge(100);
        window.recordPing(sentNanos + 1);
        window.recordPong(sentNanos, 0, nowNanos);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(transferMillis);
        window.recordPong(sentNanos + 1, 0, nowNanos);
        long pauseMillis = 0;
        for (; window.getPacedCapacity(ANSWERS_PER_SECOND, nowNanos) == 0; pauseMillis++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
        }
        return pauseMillis;
    }

    @Test
    void pausesFullyWithoutAnEarlierFastRound() {
        assertThat(runRound(SLOW_TRANSFER_MILLIS)).isEqualTo(5_000);
    }

    @Test
    void doublesThePauseWithEachSlowRoundAfterAFastRound() {
        assertThat(runRound(FAST_TRANSFER_MILLIS)).isZero();

        for (long expectedMillis : new long[] {60, 120, 240, 480, 960, 1_920, 3_840, 5_000, 5_000}) {
            assertThat(runRound(SLOW_TRANSFER_MILLIS)).isEqualTo(expectedMillis);
        }
    }

    @Test
    void ignoresAFastRoundWhoseMeasurementHasExpired() {
        runRound(FAST_TRANSFER_MILLIS);
        nowNanos += TimeUnit.SECONDS.toNanos(2);

        assertThat(runRound(SLOW_TRANSFER_MILLIS)).isEqualTo(5_000);
    }
}
