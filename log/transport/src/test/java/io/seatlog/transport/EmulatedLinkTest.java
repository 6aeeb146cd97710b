package io.seatlog.transport;

import static io.seatlog.transport.EmulatedLink.DROPPED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are virtual. */
class EmulatedLinkTest {
    private static final long MILLISECOND = 1_000_000;

    private final NetworkEmulation emulation = EmulationTest.createEmulation(100);
    private final Bottleneck bottleneck = new Bottleneck(0);
    private final EmulatedLink link = new EmulatedLink(emulation, 1, 0, bottleneck, new SplittableRandom(1));
    private final EmulatedLink otherLink = new EmulatedLink(emulation, 2, 0, bottleneck, new SplittableRandom(2));

    @ParameterizedTest
    @CsvSource({"0.01, 1, 1.01", "0.01, 5, 5", "0.2, 20, 20", "0.75, 1, 4"})
    void losesConfiguredShareInBursts(double lossRatio, double burstLength, double expectedBurstLength) {
        emulation.setLossRatio(lossRatio);
        emulation.setLossBurstLength(burstLength);
        int packetCount = 2_000_000;
        double lostCount = 0;
        int burstCount = 0;
        boolean isPreviousLost = false;
        for (int index = 0; index < packetCount; index++) {
            boolean isLost = link.transmitDatagram(0, 100) == DROPPED;
            lostCount += isLost ? 1 : 0;
            burstCount += isLost && !isPreviousLost ? 1 : 0;
            isPreviousLost = isLost;
        }
        assertThat(lostCount / packetCount).isCloseTo(lossRatio, withinPercentage(5));
        assertThat(lostCount / burstCount).isCloseTo(expectedBurstLength, withinPercentage(5));
    }

    @Test
    void addsUniformJitterToHalfTheRoundTrip() {
        emulation.setJitterMillis(20);
        var arrivals = LongStream.generate(() -> link.transmitDatagram(0, 100))
                .limit(1_000)
                .summaryStatistics();
        assertThat(arrivals.getMin()).isBetween(50 * MILLISECOND, 51 * MILLISECOND);
        assertThat(arrivals.getMax()).isBetween(69 * MILLISECOND, 70 * MILLISECOND);
    }

    @Test
    void dropsOnlyWhatBlockedSendersSend() {
        emulation.setBlockedSenders(Set.of(1));
        assertThat(link.transmitDatagram(0, 100)).isEqualTo(DROPPED);
        assertThat(link.transmitSegment(0, 100)).isEqualTo(DROPPED);
        assertThat(otherLink.transmitDatagram(0, 100)).isEqualTo(50 * MILLISECOND);
        emulation.setBlockedSenders(Set.of());
        assertThat(link.transmitDatagram(0, 100)).isEqualTo(50 * MILLISECOND);
    }

    @Test
    void sharesBandwidthBetweenSendersAndDropsBeyondTheBuffer() {
        emulation.setBytesPerSecond(10_000);
        assertThat(link.transmitDatagram(0, 1_000)).isEqualTo(150 * MILLISECOND);
        assertThat(otherLink.transmitDatagram(0, 1_000)).isEqualTo(250 * MILLISECOND);
        assertThat(link.transmitDatagram(0, 1_000)).isEqualTo(DROPPED);
        assertThat(link.transmitDatagram(60 * MILLISECOND, 1_000)).isEqualTo(350 * MILLISECOND);
        emulation.setBytesPerSecond(0);
        assertThat(link.transmitDatagram(60 * MILLISECOND, 1_000)).isEqualTo(110 * MILLISECOND);
    }

    @Test
    void delaysLostSegmentByOneRoundTrip() {
        emulation.setLossRatio(0.5);
        assertThat(LongStream.generate(() -> link.transmitSegment(0, 100)).limit(100))
                .containsOnly(50 * MILLISECOND, 150 * MILLISECOND);
    }
}
