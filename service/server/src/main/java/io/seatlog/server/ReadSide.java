package io.seatlog.server;

import io.grpc.ServerInterceptors;
import io.seatlog.api.ResponseSizeHeader;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.CommandLog;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.replica.Replica;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.catalog.ReplicaStateClock;
import io.seatlog.server.catalog.SalesMetrics;
import io.seatlog.server.catalog.ViewReader;
import io.seatlog.server.catalog.ViewRoutes;
import io.seatlog.server.catalog.ViewService;
import io.seatlog.server.feed.CursorCodec;
import io.seatlog.server.feed.ExecutionProgress;
import io.seatlog.server.feed.FeedGate;
import io.seatlog.server.feed.FeedPeers;
import io.seatlog.server.feed.FeedServices;
import io.seatlog.server.feed.ReplicaFeedHost;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.http.Route;
import io.seatlog.server.map.SeatMapReader;
import io.seatlog.server.map.SeatMapRoute;
import io.seatlog.server.map.SeatMapService;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.server.page.Overview;
import io.seatlog.server.page.PageFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a replica serves from its own state, without the log: maps, events, the change feed and the live page. */
final class ReadSide implements AutoCloseable {
    private final ClusterConfig config;
    private final String name;
    private final int replicaCount;
    private final ExecutionProgress progress;
    private final ChangeFeed feed;
    private final FeedServices feedServices;
    private final FeedPeers feedPeers;
    private final SeatMapReader mapReader;
    private final ViewReader catalogReader;
    private final SalesMetrics salesMetrics;
    private final Overview overview;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("overview-sampler").factory());
    /** The ports open before {@link #startSampling}, and until then the replica may be in any state. */
    private volatile Supplier<@Nullable LogStatus> getStatus = () -> null;

    /** The state before the warm-up's gate, which also reports STARTING. */
    private volatile Supplier<@Nullable LogStatus> getUngatedStatus = () -> null;

    private volatile LongSupplier readClusterMicros = () -> System.currentTimeMillis() * 1000;

    ReadSide(ClusterConfig config, String name, Path dataDirectory, Inventory inventory) {
        this.config = config;
        this.name = name;
        replicaCount = config.replicas().size();
        progress = new ExecutionProgress(replicaCount);
        feed = FeedServices.createFeed(config, dataDirectory);
        feedServices = new FeedServices(
                config,
                feed,
                new ReplicaFeedHost(
                        () -> getStatus.get(), progress::getWatermarkMicros, () -> readClusterMicros.getAsLong()));
        feedPeers = new FeedPeers(config, feed);
        var cursors = new CursorCodec(config.clusterId());
        mapReader = new SeatMapReader(
                inventory.getSeats(),
                progress::getWatermarkMicros,
                () -> readClusterMicros.getAsLong(),
                cursors,
                () -> getUngatedStatus.get());
        catalogReader = new ViewReader(
                inventory.getCatalog(),
                new ReplicaStateClock(
                        () -> getUngatedStatus.get(),
                        progress::getWatermarkMicros,
                        () -> readClusterMicros.getAsLong()));
        salesMetrics = new SalesMetrics(config.getReplicaIndex(name), System.currentTimeMillis() * 1000);
        overview = new Overview(name, config.getReplicaNames(), config.getSeatCount());
    }

    ExecutionListener getListener() {
        return ExecutionListener.combineListeners(progress, salesMetrics);
    }

    /** Returns the log through which the front end must submit. */
    CommandLog guardLog(CommandLog log) {
        return new FeedGate(log, feed);
    }

    List<GrpcService> listServices() {
        List<GrpcService> services = new ArrayList<>(feedServices.listServices());
        services.add(GrpcService.create(
                () -> ServerInterceptors.intercept(new SeatMapService(mapReader), new ResponseSizeHeader()),
                Access.allowScopes(Scope.READ)));
        services.add(new ViewService(catalogReader).createService());
        return services;
    }

    List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>(PageFiles.listRoutes());
        routes.add(new SeatMapRoute(mapReader).createRoute());
        routes.add(overview.createRoute());
        routes.addAll(feedServices.listRoutes());
        routes.addAll(new ViewRoutes(catalogReader).listRoutes());
        return routes;
    }

    void registerMetrics(MetricsExporter metrics) {
        feedServices.registerMetrics(metrics);
        metrics.addCollector(salesMetrics);
    }

    void startSampling(CommandLog log, Replica replica, FrontEnd frontEnd) {
        readClusterMicros = replica::readClusterMicros;
        getUngatedStatus = replica::getStatus;
        getStatus = log::getStatus;
        feedPeers.connectPeers(
                config.replicas().stream()
                        .filter(peer -> !peer.name().equals(name))
                        .toList(),
                config.thresholds().maxFailures());
        var _ = sampler.scheduleWithFixedDelay(
                () -> takeSample(log, frontEnd), 0, Overview.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void takeSample(CommandLog log, FrontEnd frontEnd) {
        LogStatus status = log.getStatus();
        if (status.hasDiverged()) {
            feed.markDiverged();
        }
        var reading = new Overview.Reading(
                System.currentTimeMillis(),
                System.nanoTime(),
                status,
                IntStream.range(0, replicaCount)
                        .mapToObj(progress::getCommandCount)
                        .toList(),
                frontEnd.collectExecutedLatencies());
        overview.addReading(reading);
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        feedServices.close();
        feedPeers.close();
        feed.close();
        mapReader.close();
    }
}
