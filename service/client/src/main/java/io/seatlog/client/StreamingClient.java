package io.seatlog.client;

import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import io.seatlog.client.internal.ClientCore;
import io.seatlog.client.internal.TaskScheduler;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Streams batches of commands to the nearest live replica, and retries them under the same request ID.
 *
 * <p>Call {@code submit}, {@link #flush} and {@link #close} from one thread at a time. The other methods are
 * thread-safe. Each client has one I/O thread. Commands that are in flight together may execute in any order.
 */
public abstract class StreamingClient implements AutoCloseable {
    interface CoreFactory<C> {
        C createCore(TaskScheduler scheduler, RandomGenerator random, List<GrpcChannel> channels);
    }

    private final EventLoopGroup loopGroup = ChannelFactory.createEventLoopGroup();
    private final EventLoop loop = loopGroup.next();
    private final EndpointSlots slots;
    private final IntFunction<GrpcChannel> createChannel;
    private final List<GrpcChannel> channels = new CopyOnWriteArrayList<>();
    private boolean closed;

    /** Like {@link #closed}, on the event loop. */
    private boolean hasStopped;

    StreamingClient(ClientOptions options, MethodDescriptor<?, ?> streamMethod) {
        slots = new EndpointSlots(options.endpoints(), () -> loop.execute(this::followEndpoints));
        createChannel = index -> new GrpcChannel(
                slots,
                index,
                options.credentials(),
                loop,
                streamMethod,
                () -> queryMembers(EndpointSlots.QUERY_INTERVAL_AFTER_FAILURE));
        IntStream.range(0, slots.getCount()).mapToObj(createChannel).forEach(channels::add);
    }

    /** A removed replica keeps its stream open, and can be stopped at any moment. */
    private void queryMembersPeriodically(ClientCore<?> core) {
        boolean hasReadyReplica = core.getReplicas().hasReadyReplica();
        queryMembers(hasReadyReplica ? EndpointSlots.QUERY_INTERVAL : EndpointSlots.QUERY_INTERVAL_AFTER_FAILURE);
    }

    /** Any replica that is asked can lag, so each query asks another. */
    private void queryMembers(Duration interval) {
        List<GrpcChannel> connected =
                channels.stream().filter(GrpcChannel::isConnected).toList();
        if (!connected.isEmpty()) {
            connected.get(ThreadLocalRandom.current().nextInt(connected.size())).queryMembersIfDue(interval);
        }
    }

    private void followEndpoints() {
        if (hasStopped) {
            return;
        }
        channels.forEach(GrpcChannel::followEndpoint);
        while (channels.size() < slots.getCount()) {
            channels.add(createChannel.apply(channels.size()));
            getCore()
                    .getReplicas()
                    .addConnection(slots.getEndpoint(channels.size() - 1), channels.get(channels.size() - 1));
        }
    }

    final <C extends ClientCore<?>> C createCore(CoreFactory<C> factory) {
        C core = factory.createCore(new EventLoopScheduler(loop), new SplittableRandom(), channels);
        Future<?> unused = loop.scheduleWithFixedDelay(() -> queryMembersPeriodically(core), 1, 1, TimeUnit.SECONDS);
        return core;
    }

    abstract ClientCore<?> getCore();

    /**
     * Waits for the first connection to the nearest ready replica. Commands submitted earlier go to whichever replica
     * answers first.
     *
     * @return false if no replica is ready after {@code timeout}
     */
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return getCore().awaitConnected(TimeUnit.NANOSECONDS.convert(timeout));
    }

    /** Returns true if the next {@code submit} stays within {@link ClientOptions#maxInFlight}. */
    public boolean hasCapacity() {
        return getCore().hasCapacity();
    }

    /** Waits until {@link #hasCapacity}, or returns false after {@code timeout}. Call {@link #flush} first. */
    public boolean awaitCapacity(Duration timeout) throws InterruptedException {
        return getCore().awaitCapacity(TimeUnit.NANOSECONDS.convert(timeout));
    }

    /** Returns the number of commands that count against {@link ClientOptions#maxInFlight}. */
    public int getInFlightCount() {
        return getCore().getInFlightCount();
    }

    final void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
    }

    /** Sends the buffered commands without blocking, and starts their {@link ClientOptions#requestTimeout}. */
    public void flush() {
        getCore().flushCommands();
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
        Runnable stopTask = getCore().createStopTask();
        Future<?> stopped = loop.submit(() -> {
            hasStopped = true;
            stopTask.run();
            channels.forEach(GrpcChannel::closeChannel);
            // The quiet period lets the channels run their last callbacks.
            Future<?> unused = loopGroup.shutdownGracefully(500, 5_000, TimeUnit.MILLISECONDS);
        });
        // The stop task calls the handler, so it waits for a handler call on the submitting thread.
        if (!loop.inEventLoop() && !Thread.holdsLock(getCore().getHandlerMonitor())) {
            Future<?> unused = stopped.syncUninterruptibly();
        }
    }

    EventLoop getEventLoop() {
        return loop;
    }

    List<GrpcChannel> getChannels() {
        return channels;
    }
}
