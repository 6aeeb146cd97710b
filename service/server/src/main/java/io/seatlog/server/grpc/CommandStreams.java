package io.seatlog.server.grpc;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.seatlog.server.connection.ClientConnections;
import io.seatlog.server.submission.CommitLatencyEstimator;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.StreamCodec;
import io.seatlog.server.submission.StreamFormat;
import io.seatlog.server.submission.StreamSession;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The SubmitStream calls of one front end, for every type of command. */
public final class CommandStreams {
    private final Supplier<Dispatcher> currentDispatcher;
    private final ClientConnections connections;
    private final Set<CommandStream> openStreams = ConcurrentHashMap.newKeySet();
    private final CommitLatencyEstimator commitLatency = new CommitLatencyEstimator();

    public CommandStreams(Supplier<Dispatcher> currentDispatcher, ClientConnections connections) {
        this.currentDispatcher = currentDispatcher;
        this.connections = connections;
    }

    /**
     * Returns a definition of {@code generatedService} that has {@code streamMethod}, for the caller to add the others.
     *
     * @param getFormat runs on the event loop of each new stream
     */
    public ServerServiceDefinition.Builder defineService(
            ServiceDescriptor generatedService,
            MethodDescriptor<?, ?> streamMethod,
            Function<Dispatcher, StreamFormat> getFormat) {
        MethodDescriptor<InputStream, InputStream> rawMethod = streamMethod.toBuilder(
                        StreamCodec.RAW_MARSHALLER, StreamCodec.RAW_MARSHALLER)
                .build();
        ServiceDescriptor.Builder service = ServiceDescriptor.newBuilder(generatedService.getName())
                .setSchemaDescriptor(generatedService.getSchemaDescriptor());
        for (MethodDescriptor<?, ?> method : generatedService.getMethods()) {
            service.addMethod(method.equals(streamMethod) ? rawMethod : method);
        }
        return ServerServiceDefinition.builder(service.build())
                .addMethod(rawMethod, (call, _) -> openStream(call, getFormat));
    }

    public long getStreamCount() {
        return openStreams.size();
    }

    public void drainStreams() {
        openStreams.forEach(CommandStream::drainStream);
    }

    private ServerCall.Listener<InputStream> openStream(
            ServerCall<InputStream, InputStream> call, Function<Dispatcher, StreamFormat> getFormat) {
        Channel channel = connections.findChannel(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        if (channel == null) {
            call.close(Status.UNAVAILABLE.withDescription("the connection is closed"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        Dispatcher dispatcher = currentDispatcher.get();
        var resources = new StreamSession.Resources(
                dispatcher, getFormat.apply(dispatcher), dispatcher.streamCodec, commitLatency, System::nanoTime);
        var stream = new CommandStream(call, resources, connections, channel, openStreams);
        stream.startStream();
        return stream;
    }
}
