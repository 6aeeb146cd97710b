package io.seatlog.server.feed;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.Setting;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.FeedOptions;
import io.seatlog.server.SupervisedScheduler;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.http.Route;
import io.seatlog.server.metrics.MetricsExporter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Serves a {@link ChangeFeed} to consumers and to other replicas. */
public final class FeedServices implements AutoCloseable {
    public static final String DIRECTORY_NAME = "feed";
    public static final List<String> CHANGES_PARAMETERS =
            List.of("cursor", "from", "event", "section", "seat", "failed", "expiriesMaxTtlMs", "limit", "waitMs");
    public static final List<String> OWNERSHIP_PARAMETERS = List.of("event", "section", "seat", "time");

    private static final int MIN_HEAP_BYTES_PER_RETAINED_BYTE = 8;
    private static final int THREAD_COUNT = 4;
    private static final int PAGE_THREAD_COUNT = 2;
    private static final int SCAN_THREAD_COUNT = 2;
    /** A stream must also end when its host becomes unavailable, which does not advance the feed. */
    private static final long WAKE_INTERVAL_MILLIS = 200;

    private final UUID clusterId;
    private final ChangeFeed feed;
    private final FeedQueries queries;
    private final OwnershipService ownershipService;
    /** Its tasks read no file. */
    private final ScheduledThreadPoolExecutor timer = new SupervisedScheduler("feed-timer");

    // Each kind of caller has its own threads, so that no consumer and no query delays replication.
    private final FeedThreads replicaThreads = new FeedThreads("feed-sender-", THREAD_COUNT, System::nanoTime);
    private final FeedThreads consumerThreads = new FeedThreads("feed-reader-", THREAD_COUNT, System::nanoTime);

    /** A query can scan every segment, so more threads would only take more CPU time. */
    private final ThreadPoolExecutor historyScanners = createFixedPool("feed-scanner-", SCAN_THREAD_COUNT);

    private final ThreadPoolExecutor pageEncoders = createFixedPool("feed-encoder-", PAGE_THREAD_COUNT);

    private final QueryRunner runner = new QueryRunner(consumerThreads, timer);
    private final FeedStreams consumerStreams = new FeedStreams(consumerThreads);
    private final FeedStreams replicaStreams = new FeedStreams(replicaThreads);

    public FeedServices(ClusterConfig config, ChangeFeed feed, FeedHost host, IntSupplier getSeatCount) {
        clusterId = config.clusterId();
        this.feed = feed;
        timer.setRemoveOnCancelPolicy(true);
        timer.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        queries = new FeedQueries(feed, new CursorCodec(clusterId), host, config.getSetting(Setting.RETRY_WINDOW_MS));
        ownershipService = new OwnershipService(queries, new QueryRunner(historyScanners, timer), getSeatCount);
        feed.setHeadListener(this::wakeStreams);
        var _ = timer.scheduleWithFixedDelay(
                this::runPeriodicTasks, WAKE_INTERVAL_MILLIS, WAKE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        var _ = timer.scheduleWithFixedDelay(queries.expiryTrackers::removeIdleTrackers, 10, 10, TimeUnit.SECONDS);
    }

    public static ChangeFeed createFeed(ClusterConfig config, Path dataDirectory) {
        return new ChangeFeed(new FeedOptions(
                dataDirectory.resolve(DIRECTORY_NAME),
                config.clusterId(),
                InventorySchema::new,
                Math.min(
                        config.getSetting(Setting.FEED_RETENTION_MIB) << 20,
                        Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES_PER_RETAINED_BYTE),
                config.getSetting(Setting.FEED_MAX_DISK_MIB) << 20,
                Duration.ofDays(config.getSetting(Setting.FEED_RETENTION_DAYS))));
    }

    private static ThreadPoolExecutor createFixedPool(String threadName, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(threadName, 0).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private void runPeriodicTasks() {
        replicaThreads.replaceBlockedThreads();
        consumerThreads.replaceBlockedThreads();
        queries.setDiskHung(replicaThreads.isDiskHung() || consumerThreads.isDiskHung());
        wakeStreams();
    }

    private void wakeStreams() {
        consumerStreams.wakeStreams();
        replicaStreams.wakeStreams();
    }

    public List<GrpcService> listServices() {
        Access access = Access.allowScopes(Scope.FEED);
        return List.of(
                GrpcService.create(new ChangeFeedService(queries, consumerStreams, pageEncoders), access),
                GrpcService.create(ownershipService, access),
                GrpcService.create(
                        new FeedReplicationService(clusterId, queries, replicaStreams),
                        Access.allowScopes(Scope.FEED, Scope.BACKUP)));
    }

    public List<Route> listRoutes() {
        return List.of(new ChangesRoute(queries, runner).createRoute(), ownershipService.createRoute());
    }

    public void registerMetrics(MetricsExporter metrics) {
        metrics.addMetric("feed_subscribers", "Open streams of the change feed", consumerStreams::getStreamCount);
        metrics.addMetric(
                "feed_expired_cursors_total",
                "Requests for changes that this replica no longer retains",
                queries::getExpiredCursorCount);
        metrics.addMetric(
                "feed_retained_micros",
                "How far back this replica has every successful change",
                () -> feed.collectStatistics().retainedMicros());
        metrics.addMetric(
                "feed_undurable_micros",
                "How far back changes are neither on this replica's feed disk nor on enough others",
                () -> feed.collectStatistics().undurableMicros());
        metrics.addMetric(
                "feed_disk_bytes",
                "The size of the feed's segments and indexes",
                () -> feed.collectStatistics().diskBytes());
        metrics.addMetric(
                "feed_max_disk_bytes",
                "The size at which the feed deletes its oldest changes",
                () -> feed.collectStatistics().maxDiskBytes());
        metrics.addMetric(
                "feed_gaps",
                "Ranges of changes that this replica should have, and lacks",
                () -> feed.collectStatistics().gapCount());
        metrics.addMetric(
                "feed_write_failing",
                "1 while the feed cannot be written",
                () -> feed.getWriteFailure() == null ? 0 : 1);
    }

    /** Ends the streams with UNAVAILABLE. */
    @Override
    public void close() {
        queries.stopServing();
        wakeStreams();
        timer.shutdownNow();
        replicaThreads.close();
        consumerThreads.close();
        historyScanners.shutdown();
        pageEncoders.shutdown();
    }
}
