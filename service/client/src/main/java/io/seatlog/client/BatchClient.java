package io.seatlog.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import io.seatlog.api.Operation;
import io.seatlog.client.internal.ClientCore;
import io.seatlog.client.internal.CommandBuffer;
import io.seatlog.client.internal.ReplicaSet;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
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
    public static final int MAX_SEATS_PER_COMMAND = CommandBuffer.MAX_SEATS_PER_COMMAND;

    private final EventLoopGroup loopGroup = ChannelFactory.createEventLoopGroup();
    private final EventLoop loop = loopGroup.next();
    private final List<GrpcChannel> channels;
    private final ClientCore core;
    private boolean closed;

    /** Starts to connect to all endpoints and returns at once. */
    public BatchClient(ClientOptions options, ResultHandler handler) {
        this(options, handler, ReplicaSet.Order.LISTED);
    }

    BatchClient(ClientOptions options, ResultHandler handler, ReplicaSet.Order order) {
        channels = options.endpoints().stream()
                .map(endpoint -> new GrpcChannel(endpoint, options.credentials(), loop))
                .toList();
        core = new ClientCore(options, order, new EventLoopScheduler(loop), new SplittableRandom(), channels, handler);
    }

    /**
     * Waits for the first connection to the nearest ready replica. Commands submitted earlier go to whichever replica
     * answers first.
     *
     * @return false if no replica is ready after {@code timeout}
     */
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return core.awaitConnected(TimeUnit.NANOSECONDS.convert(timeout));
    }

    /** Returns true if the next {@link #submit} stays within {@link ClientOptions#maxInFlight}. */
    public boolean hasCapacity() {
        return core.hasCapacity();
    }

    /** Waits until {@link #hasCapacity}, or returns false after {@code timeout}. Call {@link #flush} first. */
    public boolean awaitCapacity(Duration timeout) throws InterruptedException {
        return core.awaitCapacity(TimeUnit.NANOSECONDS.convert(timeout));
    }

    /** Returns the number of commands that count against {@link ClientOptions#maxInFlight}. */
    public int getInFlightCount() {
        return core.getInFlightCount();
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
        core.submitCommand(tag, requestIdHigh, requestIdLow, operation, seats, seatCount, owner, ttlMillis);
    }

    /** Sends the buffered commands without blocking, and starts their {@link ClientOptions#requestTimeout}. */
    public void flush() {
        core.flushCommands();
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
        Runnable stopTask = core.createStopTask();
        Future<?> stopped = loop.submit(() -> {
            stopTask.run();
            channels.forEach(GrpcChannel::closeChannel);
            // The quiet period lets the channels run their last callbacks.
            Future<?> unused = loopGroup.shutdownGracefully(500, 5_000, TimeUnit.MILLISECONDS);
        });
        // The stop task calls the handler, so it waits for a handler call on the submitting thread.
        if (!loop.inEventLoop() && !Thread.holdsLock(core.getHandlerMonitor())) {
            Future<?> unused = stopped.syncUninterruptibly();
        }
    }

    EventLoop getEventLoop() {
        return loop;
    }

    ClientCore getCore() {
        return core;
    }

    List<GrpcChannel> getChannels() {
        return channels;
    }
}
