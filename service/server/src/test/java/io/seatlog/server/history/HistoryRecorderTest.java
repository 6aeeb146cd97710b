package io.seatlog.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.history.RecordedEvent.Gap;
import io.seatlog.server.history.RecordedEvent.State;
import io.seatlog.server.history.RecordedEvent.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryRecorderTest {
    private static HistoryRecorder createRecorder(boolean retainStartup) {
        return new HistoryRecorder(new SeatInventory(10), retainStartup, 10 * RecordedEvent.OVERHEAD_BYTES);
    }

    private static List<RecordedEvent> drainEvents(HistoryBuffer buffer) {
        return Stream.generate(buffer::pollEvent).takeWhile(Objects::nonNull).toList();
    }

    @Test
    void lateSubscriberStartsWithTheBoundsOfWhatItMissed() {
        HistoryRecorder recorder = createRecorder(false);
        recorder.onExecuted(
                0, 9, new Batch(new byte[0], 0), Results.createUniform(IntStream.empty(), Outcome.EXECUTED));
        recorder.onWatermarkAdvanced(5);
        HistoryBuffer buffer = recorder.addSubscriber();
        recorder.onWatermarkAdvanced(6);

        assertThat(drainEvents(buffer)).containsExactly(new Gap(5, 9), new Watermark(6));
    }

    @Test
    void firstSubscriberGetsTheRetainedStartup() {
        HistoryRecorder recorder = createRecorder(true);
        recorder.onWatermarkAdvanced(5);

        assertThat(drainEvents(recorder.addSubscriber())).containsExactly(new Gap(0, 0), new Watermark(5));
        assertThat(drainEvents(recorder.addSubscriber())).isEmpty();
    }

    @Test
    void fullBufferDropsEventsAndContinuesWithAGap() {
        HistoryRecorder recorder = createRecorder(false);
        HistoryBuffer buffer = recorder.addSubscriber();
        LongStream.rangeClosed(1, 100).forEach(recorder::onWatermarkAdvanced);
        assertThat(drainEvents(buffer)).hasSize(11).endsWith(new Watermark(10));

        recorder.onWatermarkAdvanced(101);
        assertThat(drainEvents(buffer)).containsExactly(new Gap(100, 0), new Watermark(101));
    }

    @Test
    void restoredSnapshotCausesAGapThatReachesPastThePresent() {
        HistoryRecorder recorder = createRecorder(false);
        HistoryBuffer buffer = recorder.addSubscriber();
        recorder.onWatermarkAdvanced(1);
        long nowMicros = System.currentTimeMillis() * 1000;
        recorder.onSnapshotRestored(50, 50);
        recorder.onWatermarkAdvanced(51);

        assertThat(drainEvents(buffer).get(2)).isInstanceOfSatisfying(Gap.class, gap -> {
            assertThat(gap.watermarkMicros()).isEqualTo(50);
            assertThat(gap.horizonMicros()).isGreaterThan(nowMicros);
        });
    }

    @Test
    void stateIsCapturedOnceAtTheRequestedWatermark() {
        HistoryRecorder recorder = createRecorder(false);
        HistoryBuffer buffer = recorder.addSubscriber();
        buffer.requestState(2);
        LongStream.rangeClosed(1, 3).forEach(recorder::onWatermarkAdvanced);

        assertThat(drainEvents(buffer))
                .filteredOn(State.class::isInstance)
                .extracting(event -> ((State) event).bounds())
                .containsExactly(new Gap(2, 0));
    }

    @Test
    void stalledSubscribersShareOneBuffer() {
        var recorder = new HistoryRecorder(new SeatInventory(1), false, 64 * RecordedEvent.OVERHEAD_BYTES);
        List<HistoryBuffer> buffers = new ArrayList<>();
        for (int watermark = 0; watermark < 400; watermark++) {
            if (watermark % 100 == 0) {
                buffers.add(recorder.addSubscriber());
            }
            recorder.onWatermarkAdvanced(watermark);
        }

        assertThat(buffers).allMatch(buffer -> buffer.getQueuedBytes() > 0);
        assertThat(buffers.stream().mapToLong(HistoryBuffer::getQueuedBytes).sum())
                .isLessThanOrEqualTo(recorder.getMaxRetainedBytes() * 5 / 4);
    }

    @Test
    void subscribersAreLimited() {
        HistoryRecorder recorder = createRecorder(false);
        List<HistoryBuffer> buffers = Stream.generate(recorder::addSubscriber)
                .limit(HistoryRecorder.MAX_SUBSCRIBER_COUNT)
                .toList();

        assertThat(recorder.addSubscriber()).isNull();
        recorder.removeSubscriber(buffers.getFirst());
        assertThat(recorder.addSubscriber()).isNotNull();
    }
}
