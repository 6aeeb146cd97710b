package io.seatlog.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The low-level client: it streams batches of commands to the nearest live replica, retries them under the same request
 * ID, and creates no object per command. Most applications use {@link SeatClient} instead.
 *
 * <p>Call {@link #submit}, {@link #flush} and {@link #close} from one thread at a time. The other methods are
 * thread-safe. Each client has one I/O thread. Commands that are in flight together may execute in any order.
 */
public final class BatchClient implements AutoCloseable {
    /** The most seats that one command may name. */
    public static final int MAX_SEATS_PER_COMMAND = 64;

    private final ClientOptions options;
    private final ResultHandler handler;
    private final InFlightLimit inFlightLimit;
    private final CommandBuffer buffer = new CommandBuffer();
    private final EventLoopGroup loopGroup = ChannelFactory.createEventLoopGroup();
    private final EventLoop loop = loopGroup.next();
    private final Dispatcher dispatcher;
    private final Future<?> ticker;
    private boolean closed;

    /** Starts to connect to all endpoints and returns at once. */
    public BatchClient(ClientOptions options, ResultHandler handler) {
        this(options, handler, ReplicaSet.Order.LISTED);
    }

    BatchClient(ClientOptions options, ResultHandler handler, ReplicaSet.Order order) {
        this.options = options;
        this.handler = new GuardedHandler(handler);
        inFlightLimit = new InFlightLimit(options.maxInFlight());
        dispatcher = new Dispatcher(options, order, loop, this.handler, inFlightLimit);
        ticker = loop.scheduleWithFixedDelay(dispatcher::runTick, 0, Dispatcher.TICK_NANOS, TimeUnit.NANOSECONDS);
    }

    /**
     * Waits for the first connection to the nearest ready replica. Commands submitted earlier go to whichever replica
     * answers first.
     *
     * @return false if no replica is ready after {@code timeout}
     */
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return dispatcher.connected.await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
                || dispatcher.isAnyReplicaReady();
    }

    /** Returns true if the next {@link #submit} stays within {@link ClientOptions#maxInFlight}. */
    public boolean hasCapacity() {
        return inFlightLimit.hasCapacity();
    }

    /** Waits until {@link #hasCapacity}, or returns false after {@code timeout}. Call {@link #flush} first. */
    public boolean awaitCapacity(Duration timeout) throws InterruptedException {
        return inFlightLimit.awaitCapacity(TimeUnit.NANOSECONDS.convert(timeout));
    }

    /** Returns the number of commands that count against {@link ClientOptions#maxInFlight}. */
    public int getInFlightCount() {
        return inFlightLimit.getCount();
    }

    /**
     * Buffers one command; a full buffer is flushed. The handler gets exactly one result for it. Without {@link
     * #hasCapacity}, that result is {@code OVERLOADED}, before this method returns.
     *
     * @param tag any value, which the result repeats
     * @param requestIdHigh the most significant 64 bits of a UUIDv7
     * @param seats the first {@code seatCount} elements are copied, so the array can be reused
     * @param ttlMillis for {@code HOLD} and {@code EXTEND}; otherwise 0
     * @throws IllegalStateException if the client is closed
     */
    public void submit(
            long tag,
            long requestIdHigh,
            long requestIdLow,
            Operation operation,
            int[] seats,
            int seatCount,
            long owner,
            long ttlMillis) {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        Objects.checkFromIndexSize(0, seatCount, seats.length);
        int operationNumber = operation.getNumber();
        // The replica validates the rest. An oversized batch would end the stream for all its commands.
        if (seatCount > MAX_SEATS_PER_COMMAND) {
            synchronized (handler) {
                handler.onGroupStart();
                handler.onInvalid(
                        tag, "seats must name at most " + MAX_SEATS_PER_COMMAND + " seats, got " + seatCount, 0);
            }
            return;
        }
        if (!inFlightLimit.hasCapacity()) {
            synchronized (handler) {
                handler.onGroupStart();
                handler.onResult(tag, Status.OVERLOADED, PendingBatch.LOCAL_RETRY_DELAY_MILLIS, 0);
            }
            return;
        }
        inFlightLimit.acquirePermit();
        buffer.addCommand(tag, requestIdHigh, requestIdLow, operationNumber, seats, seatCount, owner, ttlMillis);
        if (buffer.getCommandCount() == CommandBuffer.MAX_COMMANDS) {
            flush();
        }
    }

    /** Sends the buffered commands without blocking, and starts their {@link ClientOptions#requestTimeout}. */
    public void flush() {
        if (buffer.getCommandCount() > 0) {
            PendingBatch batch = takeBatch();
            loop.execute(() -> dispatcher.submitBatch(batch));
        }
    }

    /**
     * Closes the connections without waiting for answers. Each incomplete command gets {@code OUTCOME_UNKNOWN} if it
     * may execute, and a refusal otherwise, before this method returns (after it, if the handler is the caller).
     */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        PendingBatch unsent = takeBatch();
        Future<?> stopped = loop.submit(() -> {
            ticker.cancel(false);
            dispatcher.failAllBatches();
            dispatcher.failBatch(unsent);
            dispatcher.replicas.connections.forEach(
                    replica -> replica.getChannel().shutdownNow());
            // The quiet period lets the channels run their last callbacks.
            Future<?> unused = loopGroup.shutdownGracefully(500, 5_000, TimeUnit.MILLISECONDS);
        });
        if (!loop.inEventLoop()) {
            Future<?> unused = stopped.syncUninterruptibly();
        }
    }

    EventLoop getEventLoop() {
        return loop;
    }

    ReplicaSet getReplicas() {
        return dispatcher.replicas;
    }

    private PendingBatch takeBatch() {
        return buffer.takeBatch(System.nanoTime() + options.requestTimeout().toNanos());
    }
}
