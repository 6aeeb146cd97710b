package io.seatlog.server;

import io.grpc.ServerInterceptors;
import io.seatlog.api.ResponseSizeHeader;
import io.seatlog.command.CommandLog;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.Setting;
import io.seatlog.replica.Replica;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.feed.ChangeFeedService;
import io.seatlog.server.feed.CursorCodec;
import io.seatlog.server.feed.ExecutionLog;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.http.Route;
import io.seatlog.server.map.SeatMapReader;
import io.seatlog.server.map.SeatMapRoute;
import io.seatlog.server.map.SeatMapService;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.server.page.Overview;
import io.seatlog.server.page.PageFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a replica serves from its own state, without the log: the seat map, the change feed and the live page. */
final class ReadSide implements AutoCloseable {
    private static final int MIN_HEAP_BYTES_PER_RETAINED_BYTE = 8;

    private final int replicaCount;
    private final ExecutionLog executionLog;
    private final ChangeFeedService feedService;
    private final SeatMapReader mapReader;
    private final Overview overview;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("overview-sampler").factory());
    /** The ports open before {@link #startSampling}, and until then the replica may be in any state. */
    private volatile Supplier<@Nullable LogStatus> getStatus = () -> null;

    /** The state before the warm-up's gate, which also reports STARTING. */
    private volatile Supplier<@Nullable LogStatus> getUngatedStatus = () -> null;

    private volatile LongSupplier readClusterMicros = () -> System.currentTimeMillis() * 1000;

    ReadSide(ClusterConfig config, String name, SeatInventory inventory) {
        replicaCount = config.replicas().size();
        long retentionBytes = Math.min(
                config.getSetting(Setting.FEED_RETENTION_MIB) << 20,
                Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES_PER_RETAINED_BYTE);
        executionLog = new ExecutionLog(replicaCount, retentionBytes);
        var cursors = new CursorCodec(config.clusterId());
        feedService = new ChangeFeedService(
                executionLog, cursors, () -> getStatus.get(), () -> readClusterMicros.getAsLong());
        mapReader = new SeatMapReader(
                inventory,
                executionLog::getWatermarkMicros,
                () -> readClusterMicros.getAsLong(),
                cursors,
                () -> getUngatedStatus.get());
        overview = new Overview(name, config.getReplicaNames(), config.getSeatCount());
    }

    ExecutionListener getListener() {
        return executionLog;
    }

    List<GrpcService> listServices() {
        return List.of(
                GrpcService.create(feedService, Access.allowScopes(Scope.FEED)),
                GrpcService.create(
                        () -> ServerInterceptors.intercept(new SeatMapService(mapReader), new ResponseSizeHeader()),
                        Access.allowScopes(Scope.READ)));
    }

    List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>(PageFiles.listRoutes());
        routes.add(new SeatMapRoute(mapReader).createRoute());
        routes.add(overview.createRoute());
        return routes;
    }

    void registerMetrics(MetricsExporter metrics) {
        metrics.addMetric("feed_subscribers", "Open streams of the change feed", feedService::getSubscriberCount);
        metrics.addMetric(
                "feed_expired_cursors_total",
                "Feed streams that ended because their cursor had expired",
                feedService::getExpiredCursorCount);
        metrics.addMetric(
                "feed_retained_micros",
                "How far the oldest cursor that is served lies behind the executed watermark",
                executionLog::getRetainedMicros);
    }

    void startSampling(CommandLog log, Replica replica, FrontEnd frontEnd) {
        readClusterMicros = replica::readClusterMicros;
        getUngatedStatus = replica::getStatus;
        getStatus = log::getStatus;
        var _ = sampler.scheduleWithFixedDelay(
                () -> takeSample(log, frontEnd), 0, Overview.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void takeSample(CommandLog log, FrontEnd frontEnd) {
        var reading = new Overview.Reading(
                System.currentTimeMillis(),
                System.nanoTime(),
                log.getStatus(),
                IntStream.range(0, replicaCount)
                        .mapToObj(executionLog::getCommandCount)
                        .toList(),
                frontEnd.collectExecutedLatencies());
        overview.addReading(reading);
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        feedService.close();
        mapReader.close();
    }
}
