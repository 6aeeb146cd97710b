package io.seatlog.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Watch} call. It receives ahead of its reader, so an empty queue means that the replica has delivered nothing.
 *
 * <p>Its times are those of the <i>call clock</i>, which starts at 0 and stops while the queue is full. A slow reader
 * therefore does not count against the replica.
 */
final class FeedCall implements AutoCloseable {
    record ReceivedBatch(ChangeBatch batch, long arrivalNanos) {}

    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int OVERHEAD_BYTES_PER_BATCH = 256;

    final int endpointIndex;

    private final Runnable onFirstByteOrEnd;
    private final ManagedChannel channel;
    private final ClientCall<WatchRequest, ChangeBatch> call;
    private final Queue<ReceivedBatch> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long originNanos = System.nanoTime();
    private long firstByteNanos = -1;
    private long lastByteNanos;
    private boolean hasIncompleteChanges;
    private @Nullable Status finalStatus;

    /** Takes ownership of {@code channel}. */
    FeedCall(int endpointIndex, ManagedChannel channel, WatchRequest request, Runnable onFirstByteOrEnd) {
        this.endpointIndex = endpointIndex;
        this.onFirstByteOrEnd = onFirstByteOrEnd;
        this.channel = channel;
        call = channel.newCall(
                ChangeFeedGrpc.getWatchMethod(),
                CallOptions.DEFAULT.withStreamTracerFactory(new ByteObserver(fraction -> recordBytes())));
        call.start(new Listener(), new Metadata());
        call.sendMessage(request);
        call.halfClose();
        call.request(1);
    }

    Channel getChannel() {
        return channel;
    }

    /**
     * Returns null if no batch arrives within {@code timeoutNanos}.
     *
     * @throws StatusException if the call has ended, and all its batches have been returned
     */
    synchronized @Nullable ReceivedBatch pollBatch(long timeoutNanos) throws StatusException, InterruptedException {
        if (queue.isEmpty() && finalStatus == null) {
            TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
        }
        boolean wasFull = isFull();
        ReceivedBatch received = queue.poll();
        if (received == null) {
            if (finalStatus != null) {
                throw finalStatus.asException();
            }
            return null;
        }
        queuedBytes -= estimateBytes(received.batch());
        if (wasFull && !isFull()) {
            originNanos = System.nanoTime() - lastByteNanos;
            call.request(1);
        }
        return received;
    }

    /** Returns how many of the queued batches have a cursor. */
    synchronized long countQueuedCursors() {
        return queue.stream()
                .filter(received -> !received.batch().getCursor().isEmpty())
                .count();
    }

    synchronized long readClockNanos() {
        return isFull() ? lastByteNanos : System.nanoTime() - originNanos;
    }

    synchronized boolean hasReceivedBytes() {
        return firstByteNanos >= 0;
    }

    synchronized boolean hasEnded() {
        return finalStatus != null;
    }

    /** Returns the final status, or that of a timeout while the call is open. */
    synchronized Status getFailure() {
        return finalStatus != null ? finalStatus : Status.DEADLINE_EXCEEDED.withDescription("the feed does not start");
    }

    synchronized long getFirstByteNanos() {
        return firstByteNanos;
    }

    synchronized long getLastByteNanos() {
        return lastByteNanos;
    }

    /** Returns true if bytes have arrived since the last batch with a cursor. */
    synchronized boolean hasIncompleteChanges() {
        return hasIncompleteChanges;
    }

    private synchronized void recordBytes() {
        lastByteNanos = readClockNanos();
        hasIncompleteChanges = true;
        if (!hasReceivedBytes()) {
            firstByteNanos = lastByteNanos;
            onFirstByteOrEnd.run();
        }
    }

    private boolean isFull() {
        return queuedBytes >= MAX_QUEUED_BYTES;
    }

    private static int estimateBytes(ChangeBatch batch) {
        return OVERHEAD_BYTES_PER_BATCH + batch.getSerializedSize();
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private final class Listener extends ClientCall.Listener<ChangeBatch> {
        @Override
        public void onMessage(ChangeBatch batch) {
            synchronized (FeedCall.this) {
                recordBytes();
                hasIncompleteChanges = batch.getCursor().isEmpty();
                queue.add(new ReceivedBatch(batch, lastByteNanos));
                queuedBytes += estimateBytes(batch);
                if (!isFull()) {
                    call.request(1);
                }
                FeedCall.this.notifyAll();
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            synchronized (FeedCall.this) {
                finalStatus = status.isOk() ? Status.UNAVAILABLE.withDescription("the stream ended") : status;
                onFirstByteOrEnd.run();
                FeedCall.this.notifyAll();
            }
        }
    }
}
