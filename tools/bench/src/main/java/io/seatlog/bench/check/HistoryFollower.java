package io.seatlog.bench.check;

import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.seatlog.api.CatalogViewsGrpc;
import io.seatlog.api.EventInfo;
import io.seatlog.api.GetEventRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SectionInfo;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.api.history.HistoryEvent;
import io.seatlog.api.history.HistoryGrpc;
import io.seatlog.api.history.StateRequest;
import io.seatlog.client.ClientCredentials;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one replica's history stream to its {@link HistoryPipeline}, and reconnects for as long as it is open.
 *
 * <p>A queue separates receiving from checking, so that little is lost with a killed replica even if the checker lags.
 * When the queue is full, flow control stops the stream; the replica then buffers, and finally sends a gap.
 */
final class HistoryFollower implements AutoCloseable {
    private static final int MAX_CHUNK_BYTES = 64 << 20;
    private static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final long READ_TIMEOUT_SECONDS = 30;
    private static final int POLLS_PER_PROBE = 20;

    final ReplicaHistory history;

    private final ManagedChannel channel;
    private final HistoryPipeline pipeline;
    private final Thread receiver;
    private volatile @Nullable StateRequest stateRequest;
    private volatile String lastError = "none";
    private volatile long latestTimestampMicros;
    private volatile long lastRequestNanos = System.nanoTime();

    HistoryFollower(
            ReplicaHistory history, InetSocketAddress address, ClientCredentials credentials, Findings findings) {
        this.history = history;
        pipeline = new HistoryPipeline(history, findings);
        channel = credentials
                .createChannelBuilder(address.getHostString(), address.getPort())
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_CHUNK_BYTES)
                .build();
        receiver = Thread.ofPlatform()
                .daemon()
                .name("history-" + history.getName())
                .unstarted(this::receiveChunks);
    }

    /** Subscribes to the history, unless that has happened. */
    void subscribeHistory() {
        if (!isSubscribed()) {
            receiver.start();
        }
    }

    boolean isSubscribed() {
        return receiver.getState() != Thread.State.NEW;
    }

    /** Requests the state, again on each new connection, until it has arrived. */
    void requestState(long minWatermarkMicros) {
        subscribeHistory();
        lastRequestNanos = System.nanoTime();
        stateRequest = StateRequest.newBuilder()
                .setMinWatermarkMicros(minWatermarkMicros)
                .build();
    }

    /** Returns the highest timestamp or watermark received, or 0. */
    long getLatestTimestampMicros() {
        return latestTimestampMicros;
    }

    long getNanosSinceProgress() {
        long nowNanos = System.nanoTime();
        return Math.min(nowNanos - lastRequestNanos, nowNanos - pipeline.getLastProgressNanos());
    }

    boolean hasFailed() {
        return pipeline.hasFailed();
    }

    /** Compares an event's version and its sold seats per section with the model's, and its counts with its capacity. */
    void compareEvent(long eventId, List<Long> expectedValues, Findings findings) throws StatusException {
        EventInfo event = CatalogViewsGrpc.newBlockingV2Stub(channel)
                .withDeadlineAfter(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .getEvent(GetEventRequest.newBuilder().setEventId(eventId).build());
        List<Long> values = new ArrayList<>(List.of(event.getVersion()));
        boolean addsUp = true;
        for (SectionInfo section : event.getSectionsList()) {
            values.add((long) section.getSold());
            addsUp &= Math.min(section.getFree(), section.getHeld()) >= 0
                    && section.getFree() + section.getHeld() + section.getSold() + section.getBlocked()
                            == section.getCapacity();
        }
        if (!addsUp || !values.equals(expectedValues)) {
            findings.addViolation(
                    ViolationKind.DIVERGENT_STATE,
                    () ->
                            "event %d on %s has the version and sold counts %s; expected %s, and counts that add up to each capacity"
                                    .formatted(eventId, history.getName(), values, expectedValues));
        }
    }

    String describeStall() {
        return pipeline.hasQueuedChunks()
                ? "its history waits for commands that no history has delivered"
                : "last stream error: " + lastError;
    }

    private void receiveChunks() {
        try {
            while (true) {
                var call = HistoryGrpc.newBlockingV2Stub(channel).follow();
                try {
                    readCall(call);
                } catch (StatusException exception) {
                    lastError = String.valueOf(exception.getMessage());
                } finally {
                    call.cancel("the checker has closed the stream", null);
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
                channel.resetConnectBackoff();
            }
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    private void readCall(BlockingClientCall<StateRequest, HistoryChunk> call)
            throws InterruptedException, StatusException {
        StateRequest sentRequest = null;
        int silentPollCount = 0;
        while (true) {
            StateRequest request = stateRequest;
            if (request != null && request != sentRequest && call.write(request)) {
                sentRequest = request;
            }
            HistoryChunk chunk;
            try {
                chunk = call.read(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                if (++silentPollCount % POLLS_PER_PROBE == 0) {
                    probeConnection();
                }
                continue;
            }
            silentPollCount = 0;
            if (chunk == null) {
                return;
            }
            for (HistoryEvent event : chunk.getEventsList()) {
                long timestampMicros =
                        Math.max(event.getWatermarkMicros(), event.getInstance().getTimestampMicros());
                latestTimestampMicros = Math.max(latestTimestampMicros, timestampMicros);
                if (event.getStatePage().getLast()) {
                    stateRequest = null;
                }
            }
            pipeline.addChunk(chunk);
        }
    }

    /** A machine that has lost power resets a connection only when it receives data, which the stream does not send. */
    private void probeConnection() {
        var _ = SeatLogGrpc.newFutureStub(channel)
                .withDeadlineAfter(HistoryPipeline.SILENCE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .getStatus(GetStatusRequest.getDefaultInstance());
    }

    @Override
    public void close() {
        receiver.interrupt();
        pipeline.close();
        channel.shutdownNow();
    }
}
