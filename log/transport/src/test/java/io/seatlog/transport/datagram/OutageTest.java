package io.seatlog.transport.datagram;

import static io.seatlog.transport.datagram.SimulatedPath.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an urgent stream adds to the faults of its path and its receiver, in virtual time. */
@Tag("slow")
class OutageTest {
    private static final double MAX_EXTRA_MILLIS = 25;

    private final SimulatedPath path = new SimulatedPath(1);
    private final SimulatedPath.Stream stream = path.new Stream(StreamPolicy.URGENT);

    @ParameterizedTest
    @ValueSource(ints = {50, 400, 700, 2_000, 10_000})
    void deliversFreshMessagesOneDelayAfterCut(int cutMillis) throws ProtocolException {
        stream.writeConsensusTraffic(4 + cutMillis / 1_000);
        path.runMillis(1_000);
        cutPath(cutMillis);
        assertFreshDelivery(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 400, 2_000, 10_000})
    void deliversFreshMessagesAfterPauseOfReceiver(int pauseMillis) throws ProtocolException {
        stream.writeConsensusTraffic(4 + pauseMillis / 1_000);
        path.runMillis(1_000);
        stream.pauseReceiver(pauseMillis);
        assertFreshDelivery(5_000);
    }

    @Test
    void deliversFreshMessagesAfterCutThatFillsWindow() throws ProtocolException {
        for (int count = 0; count < 4; count++) {
            stream.writeConsensusTraffic(3);
        }
        cutPath(2_000);
        assertFreshDelivery(3_000);
    }

    @Test
    void retransmitsShortCutButNotLongOne() throws ProtocolException {
        stream.writeConsensusTraffic(1);
        path.runMillis(300);
        cutPath(2_500);
        path.runMillis(2_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        long deliveredBytes = stream.deliveredBytes;
        stream.writeConsensusTraffic(1);
        cutPath(3_500);
        path.runMillis(2_000);
        assertThat(stream.deliveredBytes).isEqualTo(deliveredBytes);
    }

    @ParameterizedTest
    @CsvSource({"false, 100, 50", "false, 300, 700", "true, 300, 200", "true, 700, 400"})
    void keepsItsRateThroughRepeatedCutsOrPauses(boolean isPause, int upMillis, int downMillis)
            throws ProtocolException {
        stream.writeConsensusTraffic(2 + 20 * (upMillis + downMillis) / 1_000);
        for (int count = 0; count < 20; count++) {
            path.runMillis(upMillis);
            if (isPause) {
                stream.pauseReceiver(downMillis);
            } else {
                cutPath(downMillis);
            }
        }
        assertFreshDelivery(4_000);
    }

    @Test
    void repairsLossWithoutAnyAcknowledgment() throws ProtocolException {
        path.lossRatio = 0.01;
        path.isReverseCut = true;
        stream.writeConsensusTraffic(12);
        assertFreshDelivery(14_000);
    }

    @Test
    void longLossBurstDelaysOnlyItsOwnMessages() throws ProtocolException {
        path.lossRatio = 0.01;
        path.burstLength = 40;
        stream.writeConsensusTraffic(10);
        path.runMillis(12_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        assertThat(stream.getExtraDelayMillis(0.98)).isLessThan(15);
    }

    /** 400,000 commands/s of 38 bytes at one replica, and the 20,000 that a neighbor's clients have in flight. */
    @Test
    void carriesStepFromIdleToPeakLoadOfWholeCluster() throws ProtocolException {
        path.lossRatio = 0.01;
        stream.writeMessage(100);
        path.runMillis(5_000);
        stream.writeMessage(20_000 * 38);
        for (int count = 0; count < 300; count++) {
            stream.writeMessage(2_400 * 38);
            path.runMillis(6);
        }
        path.runMillis(1_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        assertThat(stream.getExtraDelayMillis(1)).isLessThan(35);
    }

    private void cutPath(int millis) throws ProtocolException {
        path.lossRatio = 1;
        path.runMillis(millis);
        path.lossRatio = 0;
    }

    /** Every message that is written from now on must arrive on time. */
    private void assertFreshDelivery(int millis) throws ProtocolException {
        int firstIndex = stream.getWrittenCount();
        path.runMillis(millis);
        assertThat(stream.getWrittenCount()).isGreaterThan(firstIndex + 1_000);
        assertThat((double) stream.getMaxExtraDelayNanos(firstIndex) / MILLISECOND)
                .isLessThan(MAX_EXTRA_MILLIS);
    }
}
