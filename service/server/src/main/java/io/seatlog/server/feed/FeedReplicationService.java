package io.seatlog.server.feed;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.FeedReport;
import io.seatlog.api.GetFeedReportRequest;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.feed.BlockCodec;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.FeedPeer;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.server.submission.InvalidInputException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The gRPC service {@code FeedReplication}. */
final class FeedReplicationService extends FeedReplicationGrpc.FeedReplicationImplBase {
    private static final int MAX_CACHED_BYTES = 2 << 20;
    private static final int OVERHEAD_BYTES_PER_BLOCK = 256;

    private final UUID clusterId;
    private final FeedQueries queries;
    private final FeedStreams streams;
    /** The streams that follow the head all send the same blocks. */
    private final Cache<Range<Long>, ByteString> encodedBlocks = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<Range<Long>, ByteString>weigher((_, bytes) -> OVERHEAD_BYTES_PER_BLOCK + bytes.size())
            .build();

    FeedReplicationService(UUID clusterId, FeedQueries queries, FeedStreams streams) {
        this.clusterId = clusterId;
        this.queries = queries;
        this.streams = streams;
    }

    @Override
    public void getFeedReport(GetFeedReportRequest request, StreamObserver<FeedReport> responses) {
        try {
            checkClusterId(request.getClusterId());
            FeedPeer.Report report = queries.feed.createReport(request.getNeededMicros());
            var response = FeedReport.newBuilder().setDurableMicros(report.durableMicros());
            // A replica with disputed results offers no changes, but a peer must be able to install its snapshot.
            if (!queries.host.hasDisputedResults()) {
                queries.checkAvailable();
                response.setRecentFloorMicros(report.recentFloorMicros()).setIsRefusing(report.isRefusing());
                for (Range<Long> range : report.durableRanges().asRanges()) {
                    response.addDurableBoundsMicros(range.lowerEndpoint())
                            .addDurableBoundsMicros(range.upperEndpoint());
                }
            }
            responses.onNext(response.build());
            responses.onCompleted();
        } catch (StatusException exception) {
            responses.onError(exception);
        }
    }

    @Override
    public void readFeedBlocks(ReadFeedBlocksRequest request, StreamObserver<FeedBlock> responses) {
        try {
            checkClusterId(request.getClusterId());
            queries.checkAvailable();
            streams.startStream(responses, new BlockSource(request));
        } catch (StatusException exception) {
            responses.onError(exception);
        }
    }

    private void checkClusterId(String requestedClusterId) throws StatusException {
        if (!requestedClusterId.equals(clusterId.toString())) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("cluster_id is " + InvalidInputException.quoteText(requestedClusterId)
                            + "; expected " + clusterId)
                    .asException();
        }
    }

    private final class BlockSource implements FeedStreams.Source<FeedBlock> {
        private final long throughMicros;
        private long cursorMicros;

        BlockSource(ReadFeedBlocksRequest request) {
            cursorMicros = request.getAfterMicros();
            throughMicros = request.hasThroughMicros() ? request.getThroughMicros() : Long.MAX_VALUE;
        }

        @Override
        public @Nullable FeedBlock pollMessage() throws StatusException {
            queries.checkAvailable();
            if (cursorMicros >= throughMicros) {
                throw Status.OK.asException();
            }
            ChangeFeed.Changes changes;
            try {
                changes = queries.feed.readChanges(cursorMicros);
            } catch (MissingChangesException exception) {
                throw FeedErrors.convertException(exception);
            }
            ChangeBlock block = changes.block().selectRange(cursorMicros, throughMicros);
            if (block.throughMicros() == cursorMicros) {
                return null;
            }
            boolean isRecent = changes.hasFailedCommands() || cursorMicros >= queries.feed.getRecentFloorMicros();
            cursorMicros = block.throughMicros();
            return FeedBlock.newBuilder()
                    .setBlock(isRecent ? encodeRecentBlock(block) : encodeBlock(block))
                    .setClusterMicros(queries.host.readClusterMicros())
                    .build();
        }

        private ByteString encodeRecentBlock(ChangeBlock block) {
            return encodedBlocks
                    .asMap()
                    .computeIfAbsent(
                            Range.openClosed(block.afterMicros(), block.throughMicros()),
                            _ -> encodeBlock(block.selectStoredPart()));
        }

        private static ByteString encodeBlock(ChangeBlock block) {
            return UnsafeByteOperations.unsafeWrap(BlockCodec.encodeBlock(block));
        }
    }
}
