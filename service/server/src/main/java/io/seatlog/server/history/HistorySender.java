package io.seatlog.server.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import io.seatlog.api.history.ExecutedInstance;
import io.seatlog.api.history.Gap;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.StatePage;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.StoredSeat;
import io.seatlog.server.stream.StreamSender;

/** Encodes the events of one subscriber and writes them to its call, on a thread of its own. */
final class HistorySender {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int SEATS_PER_PAGE = 1 << 16;

    private final HistoryBuffer buffer;
    private final StreamSender<HistoryChunk> stream;
    private final HistoryChunk.Builder chunk = HistoryChunk.newBuilder();
    private final ByteWriter resultsWriter = new ByteWriter(1024);
    private final ByteReader resultReader = new ByteReader();
    private int chunkBytes;

    HistorySender(HistoryBuffer buffer, ServerCallStreamObserver<HistoryChunk> call) {
        this.buffer = buffer;
        stream = new StreamSender<>(call, 8 * CHUNK_BYTES);
    }

    void startThread(Runnable onExit) {
        stream.startThread("history-sender", this::sendEvents, onExit);
    }

    private void sendEvents() throws InterruptedException {
        while (!stream.isCancelled()) {
            HistoryEvent.Builder event = HistoryEvent.newBuilder();
            switch (buffer.pollEvent()) {
                case null -> {
                    flushChunk();
                    Thread.sleep(StreamSender.POLL_INTERVAL_MILLIS);
                }
                case RecordedEvent.Executed executed -> addEvent(event.setInstance(encodeInstance(executed)));
                case RecordedEvent.Watermark(long micros) -> addEvent(event.setWatermarkMicros(micros));
                case RecordedEvent.Gap(long watermarkMicros, long horizonMicros) ->
                    addEvent(event.setGap(
                            Gap.newBuilder().setWatermarkMicros(watermarkMicros).setHorizonMicros(horizonMicros)));
                case RecordedEvent.State state -> addState(state);
            }
        }
    }

    private ExecutedInstance encodeInstance(RecordedEvent.Executed executed) {
        Results results = executed.results();
        resultsWriter.truncate(0);
        for (int entry = 0; entry < results.getCount(); entry++) {
            resultsWriter.writeVarint(results.getCommandIndex(entry));
            resultsWriter.writeByte(results.getOutcome(entry).ordinal());
            resultsWriter.writeVarint(results.readResult(entry, resultReader).getRemaining());
            resultReader.copyRemainingTo(resultsWriter);
        }
        return ExecutedInstance.newBuilder()
                .setCoordinator(executed.coordinator())
                .setTimestampMicros(executed.timestampMicros())
                .setBatch(UnsafeByteOperations.unsafeWrap(executed.batch().data()))
                .setCommandCount(executed.batch().commandCount())
                .setMaxLagMs(executed.batch().maxLagMillis())
                .setResults(ByteString.copyFrom(resultsWriter.getArray(), 0, resultsWriter.getLength()))
                .build();
    }

    private void addState(RecordedEvent.State state) throws InterruptedException {
        var inventory = new SeatInventory(state.seatCount());
        inventory.restoreSnapshot(state.snapshotParts());
        for (int firstSeat = 0; firstSeat < state.seatCount(); firstSeat += SEATS_PER_PAGE) {
            int endSeat = Math.min(state.seatCount(), firstSeat + SEATS_PER_PAGE);
            StatePage.Builder page = StatePage.newBuilder()
                    .setWatermarkMicros(state.bounds().watermarkMicros())
                    .setHorizonMicros(state.bounds().horizonMicros())
                    .setFirstSeat(firstSeat)
                    .setLast(endSeat == state.seatCount());
            for (int seat = firstSeat; seat < endSeat; seat++) {
                StoredSeat storedSeat = inventory.getStoredSeat(seat);
                page.addOwners(storedSeat.owner()).addExpiriesMs(storedSeat.expiresAtMillis());
            }
            addEvent(HistoryEvent.newBuilder().setStatePage(page));
        }
    }

    private void addEvent(HistoryEvent.Builder builder) throws InterruptedException {
        HistoryEvent event = builder.build();
        chunk.addEvents(event);
        chunkBytes += event.getSerializedSize();
        if (chunkBytes >= CHUNK_BYTES) {
            flushChunk();
        }
    }

    private void flushChunk() throws InterruptedException {
        if (chunk.getEventsCount() > 0) {
            stream.sendMessage(chunk.build());
            chunk.clear();
            chunkBytes = 0;
        }
    }
}
