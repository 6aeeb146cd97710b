package io.seatlog.client.internal;

import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * {@code StreamingClient} without its thread, clock and sockets. That class documents the methods and their thread safety.
 *
 * @param <B> encodes the commands that a subclass submits
 */
public abstract class ClientCore<B extends CommandBuffer> {
    /** Commands expire this fraction of the request timeout early, because reporting a backlog takes time too. */
    private static final int TIMEOUT_PER_MARGIN = 20;

    final B buffer;

    private final long expiryDelayNanos;
    private final TaskScheduler scheduler;
    private final ResultHandler handler;
    private final InFlightLimit inFlightLimit;
    private final Dispatcher dispatcher;
    private boolean hasTimeoutStarted;
    private long timeoutStartNanos;

    /**
     * Starts to connect to all replicas.
     *
     * @param random used only on the event loop
     * @param channels one per element of {@link ClientOptions#endpoints}
     */
    ClientCore(
            ClientOptions options,
            ReplicaSet.Order order,
            TaskScheduler scheduler,
            RandomGenerator random,
            List<? extends ReplicaChannel> channels,
            B buffer,
            GuardedHandler handler) {
        this.buffer = buffer;
        long requestTimeoutNanos = options.requestTimeout().toNanos();
        expiryDelayNanos = requestTimeoutNanos - requestTimeoutNanos / TIMEOUT_PER_MARGIN;
        this.scheduler = scheduler;
        this.handler = handler;
        inFlightLimit = new InFlightLimit(options.maxInFlight());
        dispatcher = new Dispatcher(options, order, scheduler, random, channels, handler, inFlightLimit);
        scheduler.executeTask(dispatcher::runPoll);
    }

    public boolean awaitConnected(long timeoutNanos) throws InterruptedException {
        return dispatcher.connected.await(timeoutNanos, TimeUnit.NANOSECONDS) || dispatcher.isAnyReplicaReady();
    }

    public boolean hasCapacity() {
        return inFlightLimit.hasCapacity();
    }

    public boolean awaitCapacity(long timeoutNanos) throws InterruptedException {
        return inFlightLimit.awaitCapacity(timeoutNanos, scheduler);
    }

    public int getInFlightCount() {
        return inFlightLimit.getCount();
    }

    public ReplicaSet getReplicas() {
        return dispatcher.replicas;
    }

    /**
     * Runs {@code hedge} once if {@code replica} falls silent or advises hedging. Confined to the event loop.
     *
     * @return a task that ends the watch
     */
    public Runnable watchUnaryCall(ReplicaConnection replica, Runnable hedge) {
        return dispatcher.watchUnaryCall(replica, hedge);
    }

    /** Returns the monitor that every call of the handler holds. */
    public Object getHandlerMonitor() {
        return handler;
    }

    /** Makes the request timeout of the next flush count from {@code startNanos} at the latest. */
    public void startTimeout(long startNanos) {
        if (!hasTimeoutStarted || startNanos - timeoutStartNanos < 0) {
            timeoutStartNanos = startNanos;
        }
        hasTimeoutStarted = true;
    }

    final void rejectCommand(long tag, String message) {
        synchronized (handler) {
            handler.onGroupStart();
            handler.onInvalid(tag, message, 0);
        }
    }

    /** Counts a command that the caller then buffers, or refuses it and returns false. */
    final boolean admitCommand(long tag) {
        if (!inFlightLimit.hasCapacity()) {
            synchronized (handler) {
                handler.onGroupStart();
                handler.onResult(tag, Status.OVERLOADED, PendingBatch.LOCAL_RETRY_DELAY_MILLIS, 0);
            }
            return false;
        }
        inFlightLimit.acquirePermit();
        return true;
    }

    final void flushIfFull() {
        if (buffer.isFull()) {
            flushCommands();
        }
    }

    public void flushCommands() {
        if (buffer.getCommandCount() > 0) {
            PendingBatch batch = takeBatch();
            scheduler.executeTask(() -> dispatcher.submitBatch(batch));
        }
        hasTimeoutStarted = false;
    }

    /** Empties the buffer, and returns a task for the event loop that fails every incomplete command and ends the ticks. */
    public Runnable createStopTask() {
        PendingBatch unsent = takeBatch();
        return () -> {
            dispatcher.stopDispatching();
            dispatcher.failBatch(unsent);
        };
    }

    private PendingBatch takeBatch() {
        long nowNanos = scheduler.getTimeNanos();
        return buffer.takeBatch(nowNanos, expiryDelayNanos - (hasTimeoutStarted ? nowNanos - timeoutStartNanos : 0));
    }
}
