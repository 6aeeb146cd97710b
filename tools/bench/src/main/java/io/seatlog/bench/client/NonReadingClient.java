package io.seatlog.bench.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.bench.workload.SeatRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A client that sends commands and never reads a result. Twice a second it opens another stream and another HTTP
 * connection, and it writes to each for as long as the replica takes the data. Its request IDs have expired, so its
 * commands pass through the log and change no seat.
 */
public final class NonReadingClient implements AutoCloseable {
    private static final int TICK_MILLIS = 25;
    private static final int DRAIN_MILLIS = 200;
    private static final int TICKS_PER_CONNECT = 20;
    private static final int STREAM_COMMANDS_PER_TICK = 1_000;
    private static final int HTTP_COMMANDS_PER_TICK = 200;
    private static final int MIN_WINDOW_BYTES = 65_535;
    private static final int MAX_CONNECTIONS_PER_PORT = 256;

    private static final class Stream extends ClientCall.Listener<ResultBatch> {
        private final ManagedChannel channel;
        private final ClientCall<CommandBatch, ResultBatch> call;
        private boolean isReset;

        private Stream(ManagedChannel channel) {
            this.channel = channel;
            call = channel.newCall(SeatLogGrpc.getSubmitStreamMethod(), CallOptions.DEFAULT);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            isReset = status.getCode() == Status.Code.CANCELLED;
        }

        private boolean isDisconnected() {
            ConnectivityState state = channel.getState(false);
            return isReset || (state != ConnectivityState.READY && state != ConnectivityState.CONNECTING);
        }
    }

    private final Connector connector;
    private final EventLoopGroup loopGroup = Connector.createEventLoops(1);
    private final EventLoop loop = loopGroup.next();
    private final List<DirectSeatCommand> commands = IntStream.range(0, STREAM_COMMANDS_PER_TICK)
            .mapToObj(NonReadingClient::createExpiredCommand)
            .toList();
    private final CommandBatch batch = DirectSeatCommand.buildBatch(0, commands);
    private final List<Stream> streams = new ArrayList<>();
    private final List<Channel> httpChannels = new ArrayList<>();
    private final AtomicInteger disconnectCount = new AtomicInteger();
    private final Future<?> ticker;
    private long tickCount;

    public NonReadingClient(Connector connector) {
        this.connector = connector;
        ticker = loop.scheduleAtFixedRate(this::runTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static DirectSeatCommand createExpiredCommand(int index) {
        var request = new SeatRequest();
        request.operation = Operation.RELEASE;
        request.seats[0] = index;
        request.seatCount = 1;
        request.owner = Long.MAX_VALUE;
        // A UUIDv7 of 1970.
        return new DirectSeatCommand(0, new UUID(0x7000, Long.MIN_VALUE | index), request);
    }

    /**
     * Returns how many of its connections the replica has closed or refused, and how many calls it has reset. gRPC reports a reset
     * only after the results before it, so this reads them, and must follow the load.
     */
    public int countDisconnections() {
        loop.execute(() -> streams.forEach(stream -> stream.call.request(Integer.MAX_VALUE)));
        loop.schedule(this::removeClosedConnections, DRAIN_MILLIS, TimeUnit.MILLISECONDS)
                .syncUninterruptibly();
        return disconnectCount.get();
    }

    private void runTick() {
        if (tickCount++ % TICKS_PER_CONNECT == 0) {
            removeClosedConnections();
            openConnections();
        }
        for (Stream stream : streams) {
            if (stream.call.isReady()) {
                stream.call.sendMessage(batch);
            }
        }
        for (Channel channel : httpChannels) {
            if (channel.isActive() && channel.isWritable()) {
                for (DirectSeatCommand command : commands.subList(0, HTTP_COMMANDS_PER_TICK)) {
                    var _ = channel.write(connector.createHttpRequest(command));
                }
                channel.flush();
            }
        }
    }

    private void removeClosedConnections() {
        int previousCount = streams.size() + httpChannels.size();
        for (Stream stream : List.copyOf(streams)) {
            if (stream.isDisconnected()) {
                stream.channel.shutdownNow();
                streams.remove(stream);
            }
        }
        httpChannels.removeIf(channel -> !channel.isOpen());
        disconnectCount.addAndGet(previousCount - streams.size() - httpChannels.size());
    }

    private void openConnections() {
        if (streams.size() < MAX_CONNECTIONS_PER_PORT) {
            ManagedChannel channel = connector
                    .createGrpcBuilder(loop)
                    .flowControlWindow(MIN_WINDOW_BYTES)
                    .build();
            // The call requests no message, so its flow control window is never replenished.
            var stream = new Stream(channel);
            stream.call.start(stream, new Metadata());
            streams.add(stream);
        }
        if (httpChannels.size() < MAX_CONNECTIONS_PER_PORT) {
            Channel channel = connector
                    .connectHttp(loop, new ChannelInboundHandlerAdapter() {
                        @Override
                        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                            var _ = context.close();
                        }
                    })
                    .channel();
            channel.config().setAutoRead(false);
            httpChannels.add(channel);
        }
    }

    @Override
    public void close() {
        if (ticker.cancel(false)) {
            loop.execute(() -> streams.forEach(stream -> stream.channel.shutdownNow()));
            loopGroup.shutdownGracefully(200, 5_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        }
    }
}
