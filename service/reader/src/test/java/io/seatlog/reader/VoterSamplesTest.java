package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VoterSamplesTest {
    private static final long MILLISECOND = 1_000_000;

    private final VoterSamples near = new VoterSamples(MILLISECOND);
    private final VoterSamples distant = new VoterSamples(100 * MILLISECOND);
    private long nowNanos = -5_000 * MILLISECOND;

    @Test
    void distantVoterIsBetterOnlyDuringALongAndLargeLag() {
        addHeads(3_000, 600, 250);
        assertThat(distant.isBetterThan(near, nowNanos)).isFalse();
        addHeads(1_500, 900, 250);
        assertThat(distant.isBetterThan(near, nowNanos)).isFalse();
        addHeads(1_000, 900, 250);
        assertThat(distant.isBetterThan(near, nowNanos)).isTrue();

        addHeads(1_500, 300, 250);
        assertThat(near.isBetterThan(distant, nowNanos)).isFalse();
        addHeads(1_000, 300, 250);
        assertThat(near.isBetterThan(distant, nowNanos)).isTrue();
    }

    @Test
    void voterNeedsAWholeWindowOfAnswers() {
        addHeads(1_000, 250, 250);
        assertThat(near.isBetterThan(distant, nowNanos)).isFalse();
        addHeads(2_000, 250, 250);
        assertThat(near.isBetterThan(distant, nowNanos)).isTrue();

        nowNanos += 3_000 * MILLISECOND;
        assertThat(near.isBetterThan(distant, nowNanos)).isFalse();
        addHeads(1_000, 250, 250);
        assertThat(near.isBetterThan(distant, nowNanos)).isFalse();
    }

    @Test
    void slowAnswerDoesNotMakeAVoterDistant() {
        near.addRoundTrip(900 * MILLISECOND);
        assertThat(near.getRoundTripNanos()).isEqualTo(MILLISECOND);
    }

    private void addHeads(long durationMillis, long nearLagMillis, long distantLagMillis) {
        for (long millis = 0; millis < durationMillis; millis += 250) {
            nowNanos += 250 * MILLISECOND;
            long clusterMicros = 1_800_000_000_000_000L + nowNanos / 1000;
            near.addHead(clusterMicros - 1000 * nearLagMillis, nowNanos);
            distant.addHead(clusterMicros - 1000 * distantLagMillis, nowNanos);
        }
    }
}
