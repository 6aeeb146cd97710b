package io.seatlog.feed;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link ChangeSequencer} beside the executor, which waits for it at a full queue. Dropping instead would leave the
 * same gap on every replica under the same load.
 */
final class SequencerThread implements ExecutionListener {
    static final long MAX_QUEUED_BYTES = 4 << 20;

    private static final int OVERHEAD_BYTES_PER_EVENT = 256;
    private static final int MAX_EVENTS_PER_STEP = 256;
    private static final long MAX_STEP_BYTES = 1 << 20;
    // Polling spares the executor a system call per instance.
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long FULL_QUEUE_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private record Event(long byteCount, Runnable action) {}

    private final ChangeSequencer sequencer;
    private final LongConsumer afterStep;
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Thread thread;
    private volatile boolean isStopping;
    private volatile @Nullable Throwable failure;

    /** @param afterStep gets {@link ChangeSequencer#countPendingBytes}, and may block */
    SequencerThread(ChangeSequencer sequencer, LongConsumer afterStep) {
        this.sequencer = sequencer;
        this.afterStep = afterStep;
        thread = Thread.ofPlatform()
                .daemon()
                .name("feed-sequencer")
                .uncaughtExceptionHandler((_, cause) -> failure = cause)
                .unstarted(this::runSteps);
    }

    void startThread() {
        thread.start();
    }

    /** Sequences the queued events first. */
    void stopThread() {
        isStopping = true;
        LockSupport.unpark(thread);
        Uninterruptibles.joinUninterruptibly(thread);
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        addEvent(countBytes(batch, results), () -> sequencer.onExecuted(coordinator, timestampMicros, batch, results));
    }

    @Override
    public void onExecutedEarly(int coordinator, long timestampMicros, Batch batch, Results results) {
        addEvent(
                countBytes(batch, results),
                () -> sequencer.onExecutedEarly(coordinator, timestampMicros, batch, results));
    }

    private static long countBytes(Batch batch, Results results) {
        return (long) batch.getByteCount() + results.countResultBytes();
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        addEvent(0, () -> sequencer.onWatermarkAdvanced(watermarkMicros));
    }

    @Override
    public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
        addEvent(0, () -> sequencer.onSnapshotRestored(watermarkMicros, horizonMicros));
    }

    /** Waits until the thread has sequenced the queued events. */
    @Override
    public byte[] captureState() {
        var state = new CompletableFuture<byte[]>();
        addEvent(0, () -> state.complete(sequencer.captureState()));
        LockSupport.unpark(thread);
        while (!state.isDone()) {
            checkState(thread.isAlive() || state.isDone(), "the sequencer of the change feed has ended: %s", failure);
            LockSupport.parkNanos(FULL_QUEUE_WAIT_NANOS);
        }
        return state.join();
    }

    @Override
    public void restoreState(long watermarkMicros, byte[] state) {
        addEvent(0, () -> sequencer.restoreState(watermarkMicros, state));
    }

    private void addEvent(long byteCount, Runnable action) {
        var event = new Event(OVERHEAD_BYTES_PER_EVENT + byteCount, action);
        events.add(event);
        if (queuedBytes.addAndGet(event.byteCount()) > MAX_QUEUED_BYTES / 2) {
            LockSupport.unpark(thread);
        }
        while (queuedBytes.get() > MAX_QUEUED_BYTES && thread.isAlive()) {
            LockSupport.parkNanos(FULL_QUEUE_WAIT_NANOS);
        }
        if (failure != null) {
            throw new IllegalStateException("the sequencer of the change feed has failed: " + failure, failure);
        }
    }

    private void runSteps() {
        while (!isStopping || !events.isEmpty()) {
            long stepBytes = 0;
            for (int count = 0;
                    count < MAX_EVENTS_PER_STEP && stepBytes < MAX_STEP_BYTES && !events.isEmpty();
                    count++) {
                Event event = events.remove();
                stepBytes += event.byteCount();
                event.action().run();
                queuedBytes.addAndGet(-event.byteCount());
            }
            sequencer.emitBlocks();
            afterStep.accept(sequencer.countPendingBytes());
            if (events.isEmpty()) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        }
    }
}
