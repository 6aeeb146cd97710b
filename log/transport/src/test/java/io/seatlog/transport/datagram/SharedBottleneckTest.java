package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The urgent streams of four peers share the path to one replica, in virtual time. */
class SharedBottleneckTest {
    private static final int PEER_COUNT = 4;
    private static final int CONTROL_MESSAGE_BYTES = 150;
    private static final double MAX_OVERFLOW_RATIO = 0.02;

    private final SimulatedPath path = new SimulatedPath(1);
    private final List<SimulatedPath.Stream> streams = IntStream.range(0, PEER_COUNT)
            .mapToObj(_ -> path.new Stream(StreamPolicy.URGENT))
            .toList();

    /** The overload has 500 KB/s of messages, and the traffic before and after it has 25 KB/s. */
    @ParameterizedTest
    @ValueSource(ints = {500_000, 700_000})
    void congestionEndsWithinFiveSecondsOfOverload(int bytesPerSecond) throws ProtocolException {
        path.bottleneckBytesPerSecond = bytesPerSecond;
        assertThat(writeMessages(CONTROL_MESSAGE_BYTES, 24, 3_000)).isZero();
        writeMessages(1_000, 8, 3_000);
        writeMessages(CONTROL_MESSAGE_BYTES, 24, 5_000);

        assertThat(writeMessages(CONTROL_MESSAGE_BYTES, 24, 5_000)).isLessThan(MAX_OVERFLOW_RATIO);
    }

    @Test
    void congestionEndsOnPathBelowSumOfMinimumRates() throws ProtocolException {
        congestionEndsWithinFiveSecondsOfOverload(280_000);
    }

    /** The path could deliver the last message of the overload 2.4 s late. */
    @Test
    @ExpectedToFail(value = "journal/slow-links-stay-congested.md", withExceptions = AssertionError.class)
    void overloadOnSlowPathDelaysNoMessageByFiveSeconds() throws ProtocolException {
        path.bottleneckBytesPerSecond = 280_000;
        writeMessages(CONTROL_MESSAGE_BYTES, 24, 3_000);

        writeMessages(1_000, 8, 3_000);
        writeMessages(CONTROL_MESSAGE_BYTES, 24, 12_000);

        assertThat(streams)
                .allSatisfy(stream -> assertThat(stream.getExtraDelayMillis(1)).isLessThan(5_000));
    }

    /** The messages have 75 KB/s, as during a recovery. */
    @ParameterizedTest
    @ValueSource(ints = {350_000, 700_000})
    void repairSymbolsOfSmallMessagesDoNotCongestPath(int bytesPerSecond) throws ProtocolException {
        path.bottleneckBytesPerSecond = bytesPerSecond;
        writeMessages(CONTROL_MESSAGE_BYTES, 8, 10_000);

        assertThat(writeMessages(CONTROL_MESSAGE_BYTES, 8, 20_000)).isLessThan(MAX_OVERFLOW_RATIO);
    }

    @Test
    void repairSymbolsDoNotCongestPathBelowSumOfMinimumRates() throws ProtocolException {
        repairSymbolsOfSmallMessagesDoNotCongestPath(280_000);
    }

    /** At its lowest limit, a stream's own pacing must not look like an interrupted path, which would keep it there. */
    @Test
    void streamsDeliverTheirBacklogOnVerySlowPath() throws ProtocolException {
        path.bottleneckBytesPerSecond = 150_000;
        writeMessages(CONTROL_MESSAGE_BYTES, 24, 3_000);
        writeMessages(1_000, 8, 3_000);
        writeMessages(CONTROL_MESSAGE_BYTES, 24, 5_000);

        assertThat(writeMessages(CONTROL_MESSAGE_BYTES, 24, 12_000)).isLessThan(0.2);
        path.runMillis(500);
        assertThat(streams).allMatch(stream -> stream.deliveredBytes == stream.writtenBytes);
    }

    /** The longer delay looks like a queue, and the loss like its overflow. */
    @ParameterizedTest
    @CsvSource({"150, 0.2, 0", "1000, 0.2, 30", "1000, 0.35, 0", "150, 0.5, 30"})
    void streamKeepsItsRateOnLongerRouteWithLoss(int messageBytes, double lossRatio, int jitterMillis)
            throws ProtocolException {
        path.delayNanos = 30 * SimulatedPath.MILLISECOND;
        path.jitterNanos = jitterMillis * SimulatedPath.MILLISECOND;
        writeMessages(messageBytes, 8, 3_000);
        path.delayNanos = 150 * SimulatedPath.MILLISECOND;
        path.lossRatio = lossRatio;
        writeMessages(messageBytes, 8, 15_000);

        path.runMillis(2_000);

        assertThat(streams).allMatch(stream -> stream.deliveredBytes == stream.writtenBytes);
    }

    @Test
    @ExpectedToFail(value = "journal/slow-links-stay-congested.md", withExceptions = AssertionError.class)
    void transferDelaysNoUrgentMessageByOneSecondAtShallowBuffer() throws ProtocolException {
        path.bottleneckBytesPerSecond = 5e6;
        path.bufferNanos = 30 * SimulatedPath.MILLISECOND;
        path.new Stream(StreamPolicy.BACKGROUND).writeMessage(1L << 40);
        streams.getFirst().writeConsensusTraffic(10);

        path.runMillis(13_000);

        assertThat(streams.getFirst().getExtraDelayMillis(1)).isLessThan(1_000);
    }

    @Test
    @ExpectedToFail(value = "journal/slow-links-stay-congested.md", withExceptions = AssertionError.class)
    void streamSlowsDownForPolicerThatPassesBursts() throws ProtocolException {
        path.bottleneckBytesPerSecond = 5e6;
        path.bufferNanos = 2 * SimulatedPath.MILLISECOND;
        streams.getFirst().writeMessage(1L << 40);

        for (int period = 0; period < 125; period++) {
            path.lossRatio = 0;
            path.runMillis(20);
            path.lossRatio = 1;
            path.runMillis(60);
        }

        assertThat(path.offeredBytes / 10).isLessThan(10_000_000);
    }

    /** Writes to each stream once per {@code intervalMillis}, and returns the share of the bytes that the path dropped. */
    private double writeMessages(int messageBytes, int intervalMillis, int durationMillis) throws ProtocolException {
        long startOfferedBytes = path.offeredBytes;
        long startOverflowBytes = path.overflowBytes;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += intervalMillis) {
            for (SimulatedPath.Stream stream : streams) {
                stream.writeMessage(messageBytes);
                path.runMillis(intervalMillis / PEER_COUNT);
            }
        }
        return (double) (path.overflowBytes - startOverflowBytes) / (path.offeredBytes - startOfferedBytes);
    }
}
