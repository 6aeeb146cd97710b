package io.seatlog.reader;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.HandlerRegistry;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.FeedReport;
import io.seatlog.api.GetFeedReportRequest;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.BlockCodec;
import io.seatlog.feed.ChangeBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Stands between a reader and a voter, to falsify or end the feed and to postpone a backup's horizon. */
final class VoterProxy implements AutoCloseable {
    /** Ends the next block's stream, once. */
    final AtomicReference<Status> feedFailure = new AtomicReference<>(Status.OK);

    final AtomicInteger downloadCount = new AtomicInteger();

    /** The requests of the streams that follow the head. */
    final Queue<ReadFeedBlocksRequest> streamRequests = new ConcurrentLinkedQueue<>();

    /** Refuses downloads, like a voter that is sending another backup. */
    volatile boolean isBusy;

    volatile Duration roundTrip = Duration.ZERO;
    volatile String state = "SERVING";
    volatile long minHorizonMicros;

    /** The feed omits every change, like that of a voter whose commands fail wrongly. */
    volatile boolean dropsChanges;

    /** Fails the unary calls other than GetEpoch. */
    volatile boolean isCutOff;

    private final ManagedChannel channel;
    private final Server server;

    VoterProxy(ReplicaConfig voter) throws IOException {
        channel = ClientCredentials.PLAINTEXT
                .createChannelBuilder(voter.host(), voter.grpcPort())
                .build();
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new MembersService())
                .addService(new BackupService())
                .addService(new FeedService())
                .fallbackHandlerRegistry(new UnaryForwarder())
                .intercept(new ResponseMarker())
                .build()
                .start();
    }

    int getPort() {
        return server.getPort();
    }

    private final class MembersService extends MembersGrpc.MembersImplBase {
        @Override
        public void getEpoch(GetEpochRequest request, StreamObserver<EpochStatus> responses) {
            Uninterruptibles.sleepUninterruptibly(roundTrip);
            responses.onNext(EpochStatus.newBuilder().setState(state).build());
            responses.onCompleted();
        }
    }

    private final class BackupService extends BackupsGrpc.BackupsImplBase {
        @Override
        public void download(DownloadRequest request, StreamObserver<BackupChunk> responses) {
            downloadCount.incrementAndGet();
            if (isBusy) {
                responses.onError(Status.RESOURCE_EXHAUSTED.asException());
                return;
            }
            Iterator<BackupChunk> chunks = BackupsGrpc.newBlockingStub(channel).download(request);
            BackupChunk.Builder first = chunks.next().toBuilder();
            first.getHeaderBuilder()
                    .setHorizonMicros(
                            Math.max(minHorizonMicros, first.getHeader().getHorizonMicros()));
            responses.onNext(first.build());
            chunks.forEachRemaining(responses::onNext);
            responses.onCompleted();
        }
    }

    private final class FeedService extends FeedReplicationGrpc.FeedReplicationImplBase {
        @Override
        public void getFeedReport(GetFeedReportRequest request, StreamObserver<FeedReport> responses) {
            if (isCutOff) {
                responses.onError(Status.UNAVAILABLE.asException());
            } else {
                FeedReplicationGrpc.newStub(channel).getFeedReport(request, responses);
            }
        }

        @Override
        public void readFeedBlocks(ReadFeedBlocksRequest request, StreamObserver<FeedBlock> responses) {
            if (!request.hasThroughMicros()) {
                streamRequests.add(request);
            }
            FeedReplicationGrpc.newStub(channel).readFeedBlocks(request, new StreamObserver<>() {
                @Override
                public void onNext(FeedBlock block) {
                    Status failure = feedFailure.getAndSet(Status.OK);
                    if (!failure.isOk()) {
                        throw failure.asRuntimeException();
                    }
                    responses.onNext(filterBlock(block));
                }

                @Override
                public void onError(Throwable failure) {
                    responses.onError(
                            failure.getCause() instanceof StatusRuntimeException injected ? injected : failure);
                }

                @Override
                public void onCompleted() {
                    responses.onCompleted();
                }
            });
        }

        private FeedBlock filterBlock(FeedBlock message) {
            if (!dropsChanges) {
                return message;
            }
            try {
                ChangeBlock block = BlockCodec.decodeBlock(
                        ByteBuffer.wrap(message.getBlock().toByteArray()));
                return message.toBuilder()
                        .setBlock(ByteString.copyFrom(BlockCodec.encodeBlock(
                                ChangeBlock.createEmpty(block.afterMicros(), block.throughMicros()))))
                        .build();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private final class UnaryForwarder extends HandlerRegistry {
        @Override
        public ServerMethodDefinition<?, ?> lookupMethod(String name, @Nullable String authority) {
            // A message keeps its unknown fields.
            var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
            MethodDescriptor<Empty, Empty> method = MethodDescriptor.newBuilder(marshaller, marshaller)
                    .setType(MethodDescriptor.MethodType.UNARY)
                    .setFullMethodName(name)
                    .build();
            return ServerMethodDefinition.create(method, ServerCalls.asyncUnaryCall((request, responses) -> {
                if (isCutOff) {
                    responses.onError(Status.UNAVAILABLE.asException());
                } else {
                    ClientCalls.asyncUnaryCall(channel.newCall(method, CallOptions.DEFAULT), request, responses);
                }
            }));
        }
    }

    @Override
    public void close() {
        server.shutdownNow();
        channel.shutdownNow();
    }
}
