package io.seatlog.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The import sends 1,000 commands per sample, of which 300 are in flight. */
class SalesDetectorTest {
    private long executedCount = 5_000;
    private boolean isReady = true;
    private final SalesDetector detector =
            new SalesDetector(() -> isReady ? OptionalLong.of(executedCount) : OptionalLong.empty());

    SalesDetectorTest() {
        for (int index = 0; index < 300; index++) {
            detector.recordSend();
        }
    }

    @Test
    void importAloneIsIdleFromTheSecondSample() {
        assertThat(runSamples(1, 0)).isFalse();
        assertThat(runSamples(1, 0)).isTrue();
        assertThat(runSamples(30, 0)).isTrue();
    }

    @Test
    void fastSaleShowsAtOnceAndSlowSaleWithinTenSamples() {
        runSamples(20, 0);
        assertThat(runSamples(1, 1_000)).isFalse();
        assertThat(runSamples(11, 0)).isTrue();
        assertThat(runSamples(10, 100)).isFalse();
    }

    @Test
    void unreadyOrRestartedReplicaProvesNothing() {
        runSamples(5, 0);
        isReady = false;
        assertThat(runSamples(1, 0)).isFalse();

        isReady = true;
        assertThat(runSamples(2, 0)).isTrue();
        executedCount = 0;
        assertThat(runSamples(1, 0)).isFalse();
    }

    private boolean runSamples(int sampleCount, int otherCountPerSample) {
        for (int sample = 0; sample < sampleCount; sample++) {
            for (int index = 0; index < 1_000; index++) {
                detector.recordSend();
                detector.recordAnswer();
            }
            executedCount += 1_000 + otherCountPerSample;
            detector.takeSample();
        }
        return detector.isIdle();
    }
}
