package io.seatlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class WindowLimitTest {
    /** Other buffers have used all of it. */
    private static final class ExhaustedBudget implements BufferBudget {
        long usedBytes;
        long peakBytes;

        @Override
        public void addBytes(long deltaBytes) {
            usedBytes += deltaBytes;
            peakBytes = Math.max(peakBytes, usedBytes);
        }

        @Override
        public boolean hasRoom(long bufferBytes) {
            return false;
        }
    }

    private final ExhaustedBudget budget = new ExhaustedBudget();
    private final SimulatedPath path = new SimulatedPath(1);

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void deliversEverythingWithinTheMinimumWindow(boolean isSenderLimited, int windowFactor) throws ProtocolException {
        path.lossRatio = 0.05;
        path.burstLength = 200;
        SimulatedPath.Stream stream = isSenderLimited
                ? path.new Stream(StreamPolicy.BACKGROUND, budget, BufferBudget.UNLIMITED)
                : path.new Stream(StreamPolicy.BACKGROUND, BufferBudget.UNLIMITED, budget);

        stream.writeMessage(40 << 20);
        path.runMillis(60_000);

        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        assertThat(budget.peakBytes)
                .isBetween(
                        (long) WindowLimit.MIN_BYTES, (long) windowFactor * WindowLimit.MIN_BYTES + Datagram.MAX_BYTES);
        assertThat(budget.usedBytes).isLessThanOrEqualTo((long) Datagram.MAX_COVERED_COUNT * Datagram.MAX_BYTES);
    }

    @Test
    void minimumWindowDoesNotDelayTheReferenceLoad() throws ProtocolException {
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.URGENT, budget, budget);

        stream.writeConsensusTraffic(10);
        path.runMillis(12_000);

        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        assertThat(stream.getExtraDelayMillis(0.9)).isLessThan(5);
    }

    @Test
    void closedStreamsReturnTheirBytesOnce() {
        List<WindowLimit> limits = List.of(new WindowLimit(budget), new WindowLimit(budget));
        limits.forEach(limit -> limit.addBytes(1000));

        limits.getFirst().releaseBytes();
        limits.getFirst().addBytes(-1000);
        limits.getFirst().releaseBytes();

        assertThat(budget.usedBytes).isEqualTo(1000);
    }
}
