package io.seatlog.bench.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.seatlog.api.Status;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.client.ResultHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends each command once, on the next of many connections to one replica. It neither retries nor fails over. */
public final class DirectSender implements CommandSender {
    /** At a rate that the interface holds, far fewer are in flight. */
    private static final int MAX_IN_FLIGHT = 250_000;

    private static final int MAX_BUFFERED_COMMANDS = 2_048;
    private static final int MAX_CONCURRENT_CONNECTS = 100;
    private static final int MAX_LOOP_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
    private static final int CONNECTIONS_PER_EXTRA_LOOP = 1_000;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final Connector connector;
    private final List<ClientInterface> interfaces;
    private final int connectionCount;
    private final ResultHandler handler;
    private final EventLoopGroup loopGroup;
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<LoopSendQueue> sendQueues = new ArrayList<>();
    /** Connection i belongs to loop i modulo the number of loops. */
    private final List<DirectConnection> connections = new ArrayList<>();
    /** Per loop, the commands since the last flush. */
    private final List<Map<DirectConnection, List<DirectCommand>>> buffers = new ArrayList<>();

    private final AtomicInteger inFlightCount = new AtomicInteger();
    private int bufferedCount;
    private int nextConnection;

    /** A read over HTTP has no request ID, so the checker could not find it in the history. Reads take this stream instead. */
    private @Nullable DirectConnection readConnection;

    /** @param interfaces the connections use these in turn */
    public DirectSender(
            Connector connector, List<ClientInterface> interfaces, int connectionCount, ResultHandler handler) {
        this.connector = connector;
        this.interfaces = interfaces;
        this.connectionCount = connectionCount;
        this.handler = handler;
        int loopCount =
                Math.min(Math.min(connectionCount, MAX_LOOP_COUNT), 2 + connectionCount / CONNECTIONS_PER_EXTRA_LOOP);
        loopGroup = Connector.createEventLoops(loopCount);
        for (int index = 0; index < loopCount; index++) {
            loops.add(loopGroup.next());
            sendQueues.add(new LoopSendQueue(loops.getLast(), System::nanoTime, this::reportResult));
            buffers.add(new IdentityHashMap<>());
        }
    }

    /** Opens the connections. The timeout applies to each. */
    @Override
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        for (int index = 0; index < connectionCount; index++) {
            while (connections.size() < Math.min(connectionCount, index + MAX_CONCURRENT_CONNECTS)) {
                connections.add(openConnection(connections.size()));
            }
            try {
                connections.get(index).getConnectFuture().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException | TimeoutException failure) {
                throw new IllegalArgumentException(
                        "connection %d of %d failed; check the replica and ulimit -n: %s"
                                .formatted(index + 1, connectionCount, failure),
                        failure);
            }
        }
        return true;
    }

    private DirectConnection openConnection(int index) {
        EventLoop loop = loops.get(index % loops.size());
        // The division spreads each interface over all loops.
        ClientInterface clientInterface = interfaces.get(index / loops.size() % interfaces.size());
        return clientInterface == ClientInterface.HTTP
                ? new HttpConnection(connector, loop, this::reportResult)
                : new GrpcConnection(connector, loop, clientInterface == ClientInterface.STREAM, this::reportResult);
    }

    @Override
    public boolean hasCapacity() {
        return inFlightCount.get() < MAX_IN_FLIGHT;
    }

    @Override
    public void submit(long tag, long requestIdHigh, long requestIdLow, SeatRequest request) {
        bufferInTurn(new DirectSeatCommand(tag, new UUID(requestIdHigh, requestIdLow), request));
    }

    @Override
    public void submit(long tag, long requestIdHigh, long requestIdLow, CatalogCommand command) {
        var direct = new DirectCatalogCommand(tag, new UUID(requestIdHigh, requestIdLow), command);
        if (!command.getOperation().isRead() || !interfaces.contains(ClientInterface.HTTP)) {
            bufferInTurn(direct);
            return;
        }
        if (readConnection == null) {
            readConnection = new GrpcConnection(connector, loops.getFirst(), true, this::reportResult);
        }
        bufferCommand(0, readConnection, direct);
    }

    private void bufferInTurn(DirectCommand command) {
        bufferCommand(nextConnection % loops.size(), connections.get(nextConnection), command);
        nextConnection = (nextConnection + 1) % connectionCount;
    }

    private void bufferCommand(int loopIndex, DirectConnection connection, DirectCommand command) {
        inFlightCount.incrementAndGet();
        buffers.get(loopIndex)
                .computeIfAbsent(connection, _ -> new ArrayList<>())
                .add(command);
        if (++bufferedCount == MAX_BUFFERED_COMMANDS) {
            flush();
        }
    }

    @Override
    public void flush() {
        bufferedCount = 0;
        for (int index = 0; index < loops.size(); index++) {
            if (!buffers.get(index).isEmpty()) {
                sendQueues.get(index).addCommands(buffers.set(index, new IdentityHashMap<>()));
            }
        }
    }

    private synchronized void reportResult(long tag, Status status, long detail, int attemptCount) {
        handler.onGroupStart();
        handler.onResult(tag, status, detail, attemptCount);
        inFlightCount.decrementAndGet();
    }

    @Override
    public int getInFlightCount() {
        return inFlightCount.get();
    }

    @Override
    public int countOpenConnections() {
        return (int) connections.stream().filter(DirectConnection::isOpen).count();
    }

    @Override
    public void close() {
        if (loopGroup.isShuttingDown()) {
            return;
        }
        for (int index = 0; index < connections.size(); index++) {
            loops.get(index % loops.size()).execute(connections.get(index)::closeConnection);
        }
        if (readConnection != null) {
            loops.getFirst().execute(readConnection::closeConnection);
        }
        long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
        while (inFlightCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
        // The quiet period lets the channels run their last callbacks.
        var _ = loopGroup.shutdownGracefully(500, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
