package io.seatlog.server.feed;

import com.google.common.collect.RangeSet;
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
import io.seatlog.feed.CapacityHistory;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.FeedPeer;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gRPC service {@code FeedReplication}. */
final class FeedReplicationService extends FeedReplicationGrpc.FeedReplicationImplBase {
    private final UUID clusterId;
    private final FeedQueries queries;
    private final FeedStreams streams;
    /** A confirmation is final, but the host forgets it in a new epoch. */
    private final AtomicLong confirmedMicros = new AtomicLong();

    FeedReplicationService(UUID clusterId, FeedQueries queries, FeedStreams streams) {
        this.clusterId = clusterId;
        this.queries = queries;
        this.streams = streams;
    }

    @Override
    public void getFeedReport(GetFeedReportRequest request, StreamObserver<FeedReport> responses) {
        try {
            checkClusterId(request.getClusterId());
            FeedPeer.Report report = queries.feed
                    .createReport(request.getNeededMicros())
                    .withConfirmedMicros(
                            confirmedMicros.accumulateAndGet(queries.host.getConfirmedMicros(), Math::max));
            var response = FeedReport.newBuilder()
                    .setDurableMicros(report.durableMicros())
                    .setIsPartial(true)
                    .setIsWriteFailing(true);
            // A replica with disputed results offers no changes, but a peer must be able to install its snapshot.
            if (!queries.host.hasDisputedResults()) {
                queries.checkAvailable();
                response.setRecentFloorMicros(report.recentFloorMicros())
                        .setIsRefusing(report.isRefusing())
                        .setStartMicros(report.startMicros())
                        .setIsPartial(report.isPartial())
                        .setIsWriteFailing(report.isWriteFailing());
                if (!report.capacities().equals(CapacityHistory.EMPTY)) {
                    response.setCapacities(
                            UnsafeByteOperations.unsafeWrap(report.capacities().encodeFrame()));
                }
                response.addAllDurableBoundsMicros(listBounds(report.durableRanges()))
                        .addAllUnconfirmedBoundsMicros(listBounds(report.unconfirmedRanges()));
            }
            responses.onNext(response.build());
            responses.onCompleted();
        } catch (StatusException exception) {
            responses.onError(exception);
        }
    }

    private static List<Long> listBounds(RangeSet<Long> ranges) {
        return ranges.asRanges().stream()
                .flatMap(range -> Stream.of(range.lowerEndpoint(), range.upperEndpoint()))
                .toList();
    }

    @Override
    public void readFeedBlocks(ReadFeedBlocksRequest request, StreamObserver<FeedBlock> responses) {
        try {
            checkClusterId(request.getClusterId());
            queries.checkAvailable();
            var source = new BlockSource(request);
            streams.startStream(responses, request.getAcceptsParts() ? new BlockSplitter(source) : source);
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
        private final boolean compresses;
        private long cursorMicros;

        BlockSource(ReadFeedBlocksRequest request) {
            compresses = request.getCompress();
            cursorMicros = request.getAfterMicros();
            throughMicros = request.hasThroughMicros() ? request.getThroughMicros() : Long.MAX_VALUE;
        }

        @Override
        public @Nullable FeedBlock pollMessage() throws StatusException {
            queries.checkAvailable(cursorMicros);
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
            // The replica's CPU time limits a near reader's stream, and the network any other.
            byte[] bytes = !compresses && cursorMicros >= queries.feed.getRecentFloorMicros()
                    ? BlockCodec.encodeBlock(block.selectStoredPart())
                    : BlockCodec.compressBlock(block.selectStoredPart());
            cursorMicros = block.throughMicros();
            return FeedBlock.newBuilder()
                    .setBlock(UnsafeByteOperations.unsafeWrap(bytes))
                    .setClusterMicros(queries.host.readClusterMicros())
                    .setCompleteMicros(queries.feed.getCompleteTimes().findCompleteMicros(cursorMicros))
                    .setBacklogMicros(Math.max(0, queries.feed.getHeadMicros() - cursorMicros))
                    .build();
        }
    }
}
