package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    @ExpectedToFail("journal/slow-links-stay-congested.md")
    void congestionEndsOnPathBelowSumOfMinimumRates() throws ProtocolException {
        congestionEndsWithinFiveSecondsOfOverload(280_000);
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
