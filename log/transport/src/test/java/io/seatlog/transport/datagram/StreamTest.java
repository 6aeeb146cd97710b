package io.seatlog.transport.datagram;

import static io.seatlog.transport.datagram.SimulatedPath.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual, so the limits on delay do not depend on the machine. */
@Tag("slow")
@net.jqwik.api.Tag("slow")
class StreamTest {
    @Property(seed = "1", tries = 60)
    void deliversEveryMessageOnceUnderLossDuplicationAndReordering(
            @ForAll long seed,
            @ForAll boolean isUrgent,
            @ForAll @IntRange(max = 50) int lossPercent,
            @ForAll @IntRange(min = 1, max = 40) int burstLength,
            @ForAll @IntRange(max = 200) int jitterMillis)
            throws ProtocolException {
        SimulatedPath path = new SimulatedPath(seed);
        path.lossRatio = lossPercent / 100.0;
        path.burstLength = burstLength;
        path.jitterNanos = jitterMillis * MILLISECOND;
        path.duplicateRatio = 0.1;
        StreamPolicy policy = isUrgent ? StreamPolicy.URGENT : StreamPolicy.BACKGROUND;
        // At this traffic a burst can last seconds. OutageTest covers the timeout for such silence.
        SimulatedPath.Stream stream = path.new Stream(createReliablePolicy(policy));
        SplittableRandom random = new SplittableRandom(seed);
        for (int count = 0; count < 50; count++) {
            stream.writeMessage(random.nextInt(4, random.nextBoolean() ? 200 : 30_000));
            path.runMillis(random.nextInt(30));
        }
        path.runMillis(60_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        assertThat(isUrgent || stream.reorderedCount == 0).isTrue();
    }

    /** The path fails on a corrupt or duplicate message. */
    @Property(seed = "2", tries = 40)
    void deliversIntactMessagesAfterAbandoningOthers(@ForAll long seed, @ForAll boolean isUrgent)
            throws ProtocolException {
        SimulatedPath path = new SimulatedPath(seed);
        path.jitterNanos = 150 * MILLISECOND;
        path.duplicateRatio = 0.1;
        SimulatedPath.Stream stream = path.new Stream(isUrgent ? StreamPolicy.URGENT : StreamPolicy.BACKGROUND);
        SplittableRandom random = new SplittableRandom(seed);
        for (int count = 0; count < 300; count++) {
            path.isReverseCut = count % 150 < 120;
            path.lossRatio = random.nextInt(10) == 0 ? 1 : 0.2;
            stream.writeMessage(random.nextInt(4, random.nextBoolean() ? 200 : 10_000));
            path.runMillis(random.nextInt(80));
        }
        path.lossRatio = 0.01;
        path.runMillis(20_000);
        long lostBytes = stream.writtenBytes - stream.deliveredBytes;
        stream.writeMessage(200_000);
        path.runMillis(5_000);
        assertThat(stream.writtenBytes - stream.deliveredBytes).isPositive().isEqualTo(lostBytes);
    }

    @Test
    void urgentStreamKeepsOrderUnderLightLossAndJitter() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(15);
        path.lossRatio = 0.001;
        path.jitterNanos = 3 * MILLISECOND;
        assertThat(runConsensusTraffic(path).reorderedCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0.01, 1, 15, 1.35", "0.05, 1, 15, 1.55", "0.01, 5, 40, 1.35"})
    void repairsLossWithoutRoundTrip(double lossRatio, int burstLength, double maxMillis, double maxWireRatio)
            throws ProtocolException {
        SimulatedPath path = new SimulatedPath(1);
        path.lossRatio = lossRatio;
        path.burstLength = burstLength;
        SimulatedPath.Stream stream = runConsensusTraffic(path);
        assertThat(stream.getExtraDelayMillis(0.999)).isLessThan(maxMillis);
        assertThat((double) path.offeredBytes / stream.writtenBytes).isLessThan(maxWireRatio);
    }

    /** A turn sends the batch of 80,000 commands/s, and a critical reply follows by itself. */
    @ParameterizedTest
    @CsvSource({"0.01, 0.99, 1.3", "0.05, 0.97, 1.5"})
    void repairsLossBeforeTheNextTurn(double lossRatio, double quantile, double maxWireRatio) throws ProtocolException {
        SimulatedPath path = new SimulatedPath(1);
        path.lossRatio = lossRatio;
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.URGENT);
        for (int turn = 0; turn < 7_500; turn++) {
            stream.writeMessage(9_400);
            path.runMillis(2);
            stream.writeMessage(60);
            path.runMillis(2);
        }
        assertThat(stream.getExtraDelayMillis(quantile)).isLessThan(1);
        assertThat((double) path.offeredBytes / stream.writtenBytes).isLessThan(maxWireRatio);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsBottleneckWithoutFloodingIt(boolean isUrgent) throws ProtocolException {
        StreamPolicy policy = isUrgent ? StreamPolicy.URGENT : StreamPolicy.BACKGROUND;
        for (long bufferMillis : new long[] {20, 250}) {
            SimulatedPath path = new SimulatedPath(3);
            path.bottleneckBytesPerSecond = 1e6;
            path.bufferNanos = bufferMillis * MILLISECOND;
            SimulatedPath.Stream stream = path.new Stream(policy);
            stream.writeMessage(1L << 40);
            path.runMillis(10_000);
            long startOfferedBytes = path.offeredBytes;
            long startDeliveredBytes = stream.deliveredBytes;
            path.runMillis(15_000);
            assertThat((path.offeredBytes - startOfferedBytes) / 15.0).isLessThan(1.1e6);
            assertThat((stream.deliveredBytes - startDeliveredBytes) / 15.0).isGreaterThan(0.65e6);
        }
    }

    @Test
    void backgroundStreamYieldsToUrgentStream() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(4);
        path.bottleneckBytesPerSecond = 5e6;
        SimulatedPath.Stream background = path.new Stream(StreamPolicy.BACKGROUND);
        background.writeMessage(1L << 40);
        assertThat(runConsensusTraffic(path).getExtraDelayMillis(0.5)).isLessThan(30);
        assertThat(background.deliveredBytes).isGreaterThan(5_000_000);
    }

    @Test
    void backgroundStreamProbesWithoutFillingDeepBuffer() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(4);
        path.bottleneckBytesPerSecond = 30e6;
        SimulatedPath.Stream background = path.new Stream(StreamPolicy.BACKGROUND);
        background.writeMessage(1L << 40);
        assertThat(runConsensusTraffic(path).getExtraDelayMillis(1)).isLessThan(150);
        assertThat(background.deliveredBytes).isGreaterThan(200_000_000);
    }

    @Test
    void backgroundStreamDoesNotTakeJitterForCongestion() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(6);
        path.jitterNanos = 30 * MILLISECOND;
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.BACKGROUND);
        stream.writeMessage(1L << 40);
        path.runMillis(5_000);
        assertThat(stream.deliveredBytes).isGreaterThan(20_000_000);
    }

    @Test
    void backgroundStreamRegainsItsRateAfterOneCongestionEpisode() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(7);
        path.delayNanos = 100 * MILLISECOND;
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.BACKGROUND);
        stream.writeMessage(27_000_000);
        path.runMillis(200);
        path.lossRatio = 0.5;
        path.runMillis(800);
        path.lossRatio = 0.01;
        path.runMillis(7_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
    }

    @ParameterizedTest
    @CsvSource({"0.5, 125e6", "0, 300e3"})
    void urgentStreamClearsItsBacklogSoonAfterCongestion(double lossRatio, double bytesPerSecond)
            throws ProtocolException {
        SimulatedPath path = new SimulatedPath(14);
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.URGENT);
        stream.writeConsensusTraffic(7);
        path.runMillis(3_000);
        path.lossRatio = lossRatio;
        path.bottleneckBytesPerSecond = bytesPerSecond;
        path.runMillis(2_000);
        path.lossRatio = 0;
        path.bottleneckBytesPerSecond = 125e6;
        path.runMillis(3_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
    }

    @Test
    void backgroundStreamReachesHighRateWithinFewRoundTrips() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(8);
        path.delayNanos = 100 * MILLISECOND;
        path.lossRatio = 0.01;
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.BACKGROUND);
        stream.writeMessage(27_000_000);
        path.runMillis(1_800);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
    }

    @Test
    void backgroundStreamKeepsItsRateThroughCongestionWhileIdle() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(9);
        path.delayNanos = 100 * MILLISECOND;
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.BACKGROUND);
        stream.writeMessage(100);
        path.runMillis(1_000);
        for (int step = 0; step < 10; step++) {
            path.delayNanos += 20 * MILLISECOND;
            path.runMillis(300);
        }
        path.delayNanos = 100 * MILLISECOND;
        path.runMillis(500);
        stream.writeMessage(27_000_000);
        path.runMillis(1_800);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
    }

    @Test
    void backgroundStreamRegainsProvenRateAfterRepeatedOutages() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(10);
        path.delayNanos = 50 * MILLISECOND;
        path.bottleneckBytesPerSecond = 20e6;
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.BACKGROUND);
        stream.writeMessage(1L << 40);
        for (int outage = 0; outage < 4; outage++) {
            path.lossRatio = 0;
            path.runMillis(1_200);
            path.lossRatio = 0.6;
            path.runMillis(300);
        }
        path.lossRatio = 0;
        path.runMillis(1_000);
        long startBytes = stream.deliveredBytes;
        path.runMillis(1_000);
        assertThat(stream.deliveredBytes - startBytes).isGreaterThan(8_000_000);
    }

    @ParameterizedTest
    @CsvSource({"1000, true", "1000000, false"})
    void decodesRepairSymbolUnlessLossIsHeavy(long sentBytes, boolean isRepaired) throws ProtocolException {
        ByteBuf output = Unpooled.buffer();
        var receiver = new StreamReceiver(new MessageAssembler(1, output::writeBytes), StreamPolicy.URGENT, 0);
        byte[] lostSymbol = new MessageSplitter(new ArrayDeque<>(List.of(new byte[] {42}))::poll).takeSymbol();
        byte[] repair =
                GaloisField.combineSymbols(GaloisField.getCoefficients(sentBytes, 1), new byte[][] {lostSymbol});
        receiver.receiveDatagram(new Datagram(0, sentBytes, 0, 0, 1, repair), 100 * MILLISECOND);
        assertThat(ByteBufUtil.getBytes(output)).isEqualTo(isRepaired ? new byte[] {42} : new byte[0]);
    }

    @Test
    void sendTimeFieldsMatchWireFormat() {
        ByteBuf datagram = new Datagram(11, 2, 3, 3, 0, new byte[0])
                .encode(Unpooled.buffer().writeLong(1));
        ByteBuf acknowledgment = new Acknowledgment(12, 2, 3, 4, 5, 6, new BitSet())
                .encode(Unpooled.buffer().writeLong(1));
        assertThat(SendTimeField.getSendNanos(datagram, 100)).isEqualTo(11);
        assertThat(SendTimeField.getSendNanos(acknowledgment, 100)).isEqualTo(12);
        assertThat(SendTimeField.getSendNanos(datagram, 10)).isEqualTo(10);
        assertThat(SendTimeField.getSendNanos(Unpooled.copyLong(1), 100)).isEqualTo(100);
    }

    @Test
    void warmupTransfersItsStreamDespiteLoss() throws ProtocolException {
        assertThat(CodecWarmup.transferStream()).isGreaterThan(20_000_000);
    }

    @Test
    void sendsOneWindowPerRoundTrip() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(11);
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.URGENT);
        stream.writeMessage(1L << 40);
        path.runMillis(2_500);
        long startBytes = stream.deliveredBytes;
        path.runMillis(1_000);
        long windowBytes = (long) Datagram.WINDOW_SYMBOLS * Datagram.MAX_SYMBOL_BYTES;
        assertThat(stream.deliveredBytes - startBytes).isBetween(3 * windowBytes, 4 * windowBytes + 1_000_000);
    }

    @Test
    void backgroundStreamStaysAtItsMaximumRateOnFasterPath() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(13);
        path.delayNanos = 50 * MILLISECOND;
        path.new Stream(StreamPolicy.BACKGROUND).writeMessage(1L << 40);
        path.runMillis(1_500);
        long startBytes = path.offeredBytes;
        path.runMillis(1_000);
        assertThat(path.offeredBytes - startBytes).isBetween(49_000_000L, 51_000_000L);
    }

    @Test
    void repairsOutageBeyondReportedPartOfWindow() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(12);
        SimulatedPath.Stream stream = path.new Stream(createReliablePolicy(StreamPolicy.URGENT));
        path.lossRatio = 1;
        stream.writeMessage(25_000_000);
        path.runMillis(3_000);
        path.lossRatio = 0.01;
        path.runMillis(10_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
    }

    @Test
    void resumesAfterOutageThatFillsWindow() throws ProtocolException {
        SimulatedPath path = new SimulatedPath(5);
        SimulatedPath.Stream stream = path.new Stream(createReliablePolicy(StreamPolicy.URGENT));
        path.lossRatio = 1;
        stream.writeMessage(13_000_000);
        path.runMillis(2_000);
        path.lossRatio = 0;
        path.runMillis(5_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
    }

    private static StreamPolicy createReliablePolicy(StreamPolicy policy) {
        return new StreamPolicy(
                policy.rate(), policy.maxCoveredCount(), policy.gapTimeoutNanos(), Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private static SimulatedPath.Stream runConsensusTraffic(SimulatedPath path) throws ProtocolException {
        SimulatedPath.Stream stream = path.new Stream(StreamPolicy.URGENT);
        stream.writeConsensusTraffic(10);
        path.runMillis(12_000);
        assertThat(stream.deliveredBytes).isEqualTo(stream.writtenBytes);
        return stream;
    }
}
