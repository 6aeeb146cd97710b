package io.seatlog.bench.read;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.api.readers.FeedDigests;
import io.seatlog.api.readers.GetFeedDigestsRequest;
import io.seatlog.api.readers.ReadersGrpc;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.replica.Backup;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import io.seatlog.server.connection.ClientSecurity;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Answers readers at all voters' addresses with what {@link FeedRecorder} has written, at the recorded pace from the first
 * request for the feed. It takes a few percent of a core, where five voters take most of a machine.
 *
 * <p>Argument: a configuration file in the directory of the recording.
 */
final class RecordedVoters {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private final BackupParts backup;
    private final NavigableMap<Long, FeedBlock> blocksByEndMicros = new TreeMap<>();
    private final NavigableMap<Long, Long> digestsByEndMicros = new TreeMap<>();
    private final AtomicLong startNanos = new AtomicLong();

    private RecordedVoters(Path directory) throws IOException {
        backup = new BackupParts(directory.resolve(FeedRecorder.BACKUP_FILE));
        try (var input = new DataInputStream(
                new BufferedInputStream(Files.newInputStream(directory.resolve(FeedRecorder.FEED_FILE))))) {
            while (input.available() > 0) {
                long digest = input.readLong();
                FeedBlock block = FeedBlock.parseDelimitedFrom(input);
                blocksByEndMicros.put(block.getClusterMicros(), block);
                digestsByEndMicros.put(block.getClusterMicros(), digest);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        var voters = new RecordedVoters(Path.of(arguments[0]).getParent());
        ClusterConfig config = ConfigFile.loadConfig(Path.of(arguments[0]));
        for (ReplicaConfig voter : config.replicas()) {
            NettyServerBuilder builder = NettyServerBuilder.forAddress(voter.getGrpcAddress())
                    .addService(new MembersService())
                    .addService(voters.new BackupService())
                    .addService(voters.new FeedService())
                    .addService(voters.new DigestService())
                    .intercept(new ResponseMarker());
            if (config.security().isPresent()) {
                builder.sslContext(new ClientSecurity(config.security().get(), voter.name()).createGrpcContext());
            }
            builder.build().start();
        }
        System.out.println("Serving the recording");
        Thread.currentThread().join();
    }

    private static <T> void sendWhenReady(StreamObserver<T> responses, T message) {
        var call = (ServerCallStreamObserver<T>) responses;
        while (!call.isReady() && !call.isCancelled()) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        call.onNext(message);
    }

    private static final class MembersService extends MembersGrpc.MembersImplBase {
        @Override
        public void getEpoch(GetEpochRequest request, StreamObserver<EpochStatus> responses) {
            responses.onNext(EpochStatus.newBuilder().setState("SERVING").build());
            responses.onCompleted();
        }
    }

    private final class BackupService extends BackupsGrpc.BackupsImplBase {
        @Override
        public void download(DownloadRequest request, StreamObserver<BackupChunk> responses) {
            BackupFile.createChunks(backup.getFile().header(), new Backup(FeedRecorder.START_MICROS, backup))
                    .forEachRemaining(chunk -> sendWhenReady(responses, chunk));
            responses.onCompleted();
        }
    }

    private final class FeedService extends FeedReplicationGrpc.FeedReplicationImplBase {
        @Override
        public void readFeedBlocks(ReadFeedBlocksRequest request, StreamObserver<FeedBlock> responses) {
            startNanos.compareAndSet(0, System.nanoTime());
            for (FeedBlock block :
                    blocksByEndMicros.tailMap(request.getAfterMicros(), false).values()) {
                Uninterruptibles.sleepUninterruptibly(
                        Duration.ofNanos(1000 * (block.getClusterMicros() - readClusterMicros())));
                long nowMicros = readClusterMicros();
                sendWhenReady(
                        responses,
                        block.toBuilder()
                                .setClusterMicros(nowMicros)
                                .setBacklogMicros(Math.max(0, nowMicros - block.getClusterMicros()))
                                .build());
            }
            responses.onCompleted();
        }

        private long readClusterMicros() {
            return FeedRecorder.START_MICROS + (System.nanoTime() - startNanos.get()) / 1000;
        }
    }

    private final class DigestService extends ReadersGrpc.ReadersImplBase {
        @Override
        public void getFeedDigests(GetFeedDigestsRequest request, StreamObserver<FeedDigests> responses) {
            List<Long> bounds = request.getBoundsMicrosList();
            FeedDigests.Builder digests = FeedDigests.newBuilder();
            for (int end = 1; end < bounds.size(); end++) {
                digests.addDigests(
                        digestsByEndMicros.subMap(bounds.get(end - 1), false, bounds.get(end), true).values().stream()
                                .reduce(0L, Long::sum));
            }
            responses.onNext(digests.build());
            responses.onCompleted();
        }
    }
}
