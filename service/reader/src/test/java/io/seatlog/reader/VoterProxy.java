package io.seatlog.reader;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.client.ClientCredentials;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicReference;

/** Stands between a reader and a voter, to end the feed with an error and to postpone a backup's horizon. */
final class VoterProxy implements AutoCloseable {
    /** Ends the next block's stream, once. */
    final AtomicReference<Status> feedFailure = new AtomicReference<>(Status.OK);

    volatile String state = "SERVING";
    volatile long minHorizonMicros;

    private final ManagedChannel channel;
    private final Server server;

    VoterProxy(ReplicaConfig voter) throws IOException {
        channel = ClientCredentials.PLAINTEXT
                .createChannelBuilder(voter.host(), voter.grpcPort())
                .build();
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new StatusService())
                .addService(new BackupService())
                .addService(new FeedService())
                .intercept(new ResponseMarker())
                .build()
                .start();
    }

    int getPort() {
        return server.getPort();
    }

    private final class StatusService extends SeatLogGrpc.SeatLogImplBase {
        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> responses) {
            responses.onNext(ReplicaStatus.newBuilder().setState(state).build());
            responses.onCompleted();
        }
    }

    private final class BackupService extends BackupsGrpc.BackupsImplBase {
        @Override
        public void download(DownloadRequest request, StreamObserver<BackupChunk> responses) {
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
        public void readFeedBlocks(ReadFeedBlocksRequest request, StreamObserver<FeedBlock> responses) {
            Iterator<FeedBlock> blocks =
                    FeedReplicationGrpc.newBlockingStub(channel).readFeedBlocks(request);
            while (blocks.hasNext()) {
                Status failure = feedFailure.getAndSet(Status.OK);
                if (!failure.isOk()) {
                    responses.onError(failure.asException());
                    return;
                }
                responses.onNext(blocks.next());
            }
        }
    }

    @Override
    public void close() {
        server.shutdownNow();
        channel.shutdownNow();
    }
}
