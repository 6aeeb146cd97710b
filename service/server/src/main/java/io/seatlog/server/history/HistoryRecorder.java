package io.seatlog.server.history;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatInventory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands what a replica executes to the subscribers of {@link HistoryService}. The executor thread takes no lock. */
public final class HistoryRecorder implements ExecutionListener {
    static final int MAX_SUBSCRIBER_COUNT = 4;

    /** Subscribers that read nothing hold at most a quarter of the heap together. */
    public static final long BUFFER_BYTES =
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4 / MAX_SUBSCRIBER_COUNT);

    private static final long STARTUP_RETENTION_SECONDS = 20;

    /** Exceeds the lead of any timestamp over the wall clock, and so bounds the commands of a restored snapshot. */
    private static final long MAX_TIMESTAMP_LEAD_MICROS = 5_000_000;

    private final SeatInventory inventory;
    private final long bufferBytes;
    private final List<HistoryBuffer> buffers = new CopyOnWriteArrayList<>();
    private @Nullable HistoryBuffer startupBuffer;
    private long watermarkMicros;
    private long horizonMicros;

    /**
     * @param inventory the state machine of the log that reports to this listener
     * @param retainStartup keeps the first events for the first subscriber, so that it sees the replay after a restart
     */
    public HistoryRecorder(SeatInventory inventory, boolean retainStartup) {
        this(inventory, retainStartup, BUFFER_BYTES);
    }

    HistoryRecorder(SeatInventory inventory, boolean retainStartup, long bufferBytes) {
        this.inventory = inventory;
        this.bufferBytes = bufferBytes;
        if (retainStartup) {
            startupBuffer = new HistoryBuffer(bufferBytes, this::countQueuedBytes);
            buffers.add(startupBuffer);
            CompletableFuture.delayedExecutor(STARTUP_RETENTION_SECONDS, TimeUnit.SECONDS)
                    .execute(this::discardStartupBuffer);
        }
    }

    private synchronized void discardStartupBuffer() {
        buffers.remove(startupBuffer);
        startupBuffer = null;
    }

    /** Returns null if there are {@link #MAX_SUBSCRIBER_COUNT} subscribers already. */
    synchronized @Nullable HistoryBuffer addSubscriber() {
        HistoryBuffer buffer = startupBuffer;
        startupBuffer = null;
        if (buffer == null && buffers.size() < MAX_SUBSCRIBER_COUNT) {
            buffer = new HistoryBuffer(bufferBytes, this::countQueuedBytes);
            buffers.add(buffer);
        }
        return buffer;
    }

    void removeSubscriber(HistoryBuffer buffer) {
        buffers.remove(buffer);
    }

    @Override
    public long getMaxRetainedBytes() {
        return bufferBytes;
    }

    private long countQueuedBytes() {
        long byteCount = 0;
        for (HistoryBuffer buffer : buffers) {
            byteCount += buffer.getQueuedBytes();
        }
        return byteCount;
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        for (HistoryBuffer buffer : buffers) {
            if (buffer.prepareAppend(watermarkMicros, horizonMicros)) {
                buffer.appendEvent(new RecordedEvent.Executed(coordinator, timestampMicros, batch, results));
            }
        }
        horizonMicros = Math.max(horizonMicros, timestampMicros);
    }

    @Override
    public void onWatermarkAdvanced(long newWatermarkMicros) {
        for (HistoryBuffer buffer : buffers) {
            if (buffer.prepareAppend(watermarkMicros, horizonMicros)) {
                buffer.appendEvent(new RecordedEvent.Watermark(newWatermarkMicros));
                if (buffer.takeStateRequest(newWatermarkMicros)) {
                    var bounds = new RecordedEvent.Gap(newWatermarkMicros, horizonMicros);
                    buffer.appendEvent(
                            new RecordedEvent.State(bounds, inventory.getSeatCount(), inventory.captureSnapshot()));
                }
            }
        }
        watermarkMicros = newWatermarkMicros;
    }

    @Override
    public void onSnapshotRestored(long newWatermarkMicros, long snapshotHorizonMicros) {
        watermarkMicros = newWatermarkMicros;
        horizonMicros = Math.max(newWatermarkMicros, System.currentTimeMillis() * 1000) + MAX_TIMESTAMP_LEAD_MICROS;
        buffers.forEach(HistoryBuffer::markGap);
    }
}
