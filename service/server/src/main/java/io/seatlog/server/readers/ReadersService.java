package io.seatlog.server.readers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.readers.FeedDigests;
import io.seatlog.api.readers.GetFeedDigestsRequest;
import io.seatlog.api.readers.ReaderStatus;
import io.seatlog.api.readers.ReadersGrpc;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.catalog.CatalogJson;
import io.seatlog.server.feed.FeedErrors;
import io.seatlog.server.feed.FeedHost;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.grpc.UnaryCalls;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.JsonCodec;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.submission.InvalidInputException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The gRPC service {@code Readers}, and the list of its recent callers. One thread hashes for all readers. */
public final class ReadersService extends ReadersGrpc.ReadersImplBase implements AutoCloseable {
    public static final int MAX_RANGE_COUNT = 64;

    private static final int MAX_READER_COUNT = 256;
    private static final Duration LISTING_DURATION = Duration.ofSeconds(5);

    /** A reader that catches up delays the others by about this time. */
    private static final Duration MAX_HASHING_DURATION = Duration.ofMillis(20);

    private final ChangeFeed feed;
    private final FeedHost host;

    /** All readers that keep up ask for the same ranges. */
    private final Cache<Range<Long>, Long> digests =
            CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(256).build();

    private final Cache<String, ReaderStatus> readers = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_READER_COUNT)
            .expireAfterWrite(LISTING_DURATION)
            .build();
    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_READER_COUNT),
            Thread.ofPlatform().daemon().name("feed-digests").factory());

    public ReadersService(ChangeFeed feed, FeedHost host) {
        this.feed = feed;
        this.host = host;
    }

    public GrpcService createService() {
        return GrpcService.create(this, Access.allowScopes(Scope.FEED, Scope.BACKUP));
    }

    @Override
    public void getFeedDigests(GetFeedDigestsRequest request, StreamObserver<FeedDigests> observer) {
        UnaryCalls.answerCall(observer, () -> {
            List<Long> bounds = request.getBoundsMicrosList();
            if (bounds.size() > MAX_RANGE_COUNT + 1
                    || !Comparators.isInStrictOrder(bounds, Comparator.naturalOrder())) {
                throw new InvalidInputException(
                        "bounds_micros", bounds, "up to " + (MAX_RANGE_COUNT + 1) + " ascending ranks");
            }
            if (request.hasReader()) {
                readers.put(
                        request.getReader().getName() + " "
                                + request.getReader().getAddress(),
                        request.getReader());
            }
            return startHashing(bounds, Context.current());
        });
    }

    private CompletableFuture<FeedDigests> startHashing(List<Long> bounds, Context call) throws StatusException {
        var response = new CompletableFuture<FeedDigests>();
        try {
            executor.execute(() -> {
                try {
                    response.complete(hashRanges(bounds, call));
                } catch (StatusException | RuntimeException exception) {
                    response.completeExceptionally(exception);
                }
            });
        } catch (RejectedExecutionException _) {
            throw Status.UNAVAILABLE
                    .withDescription("the replica is stopping, or has over " + MAX_READER_COUNT + " readers")
                    .asException();
        }
        return response;
    }

    private FeedDigests hashRanges(List<Long> bounds, Context call) throws StatusException {
        host.checkAvailable();
        long startNanos = System.nanoTime();
        FeedDigests.Builder response = FeedDigests.newBuilder();
        for (int end = 1; end < bounds.size() && bounds.get(end) <= feed.getHeadMicros(); end++) {
            Range<Long> range = Range.openClosed(bounds.get(end - 1), bounds.get(end));
            try {
                Long cached = digests.getIfPresent(range);
                long digest = cached != null ? cached : hashRange(range, call);
                digests.put(range, digest);
                response.addDigests(digest);
            } catch (MissingChangesException exception) {
                if (end == 1) {
                    throw FeedErrors.convertException(exception);
                }
                break;
            }
            if (System.nanoTime() - startNanos > MAX_HASHING_DURATION.toNanos()) {
                break;
            }
        }
        return response.setHeadMicros(feed.getHeadMicros()).build();
    }

    private long hashRange(Range<Long> range, Context call) throws MissingChangesException, StatusException {
        long digest = 0;
        for (long cursorMicros = range.lowerEndpoint(); cursorMicros < range.upperEndpoint(); ) {
            if (call.isCancelled()) {
                throw Status.CANCELLED.asException();
            }
            ChangeBlock block = feed.readChanges(cursorMicros).block();
            digest += ChangeDigest.computeDigest(block, cursorMicros, range.upperEndpoint());
            cursorMicros = block.throughMicros();
        }
        return digest;
    }

    public Route createRoute() {
        return Route.createGet(
                "/v1/readers",
                List.of(),
                CachePolicy.NO_STORE,
                Access.ANY_TOKEN,
                _ -> CompletableFuture.completedFuture(Response.createJson(HttpResponseStatus.OK, formatReaders())));
    }

    /** Returns the readers that have called in the last seconds, by name. */
    public List<ReaderStatus> listReaders() {
        return List.copyOf(new TreeMap<>(readers.asMap()).values());
    }

    private byte[] formatReaders() {
        return JsonCodec.formatObject(json -> {
            json.writeArrayPropertyStart("readers");
            for (ReaderStatus reader : listReaders()) {
                json.writeStartObject();
                CatalogJson.writeFields(json, reader);
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
