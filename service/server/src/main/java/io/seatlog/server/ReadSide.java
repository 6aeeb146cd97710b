package io.seatlog.server;

import com.google.common.collect.Maps;
import io.seatlog.api.readers.ReaderStatus;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.replica.Replica;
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
import io.seatlog.server.membership.MemberDirectory;
import io.seatlog.server.membership.ReplayedMembers;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.server.page.BusyEvents;
import io.seatlog.server.page.Overview;
import io.seatlog.server.page.PageFiles;
import io.seatlog.server.readers.ReadersService;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a replica serves from its own state, without the log: maps, events, the change feed and the live page. */
final class ReadSide implements AutoCloseable {
    private final int memberId;
    private final ExecutionProgress progress;
    private final ChangeFeed feed;
    private final FeedServices feedServices;
    private final FeedPeers feedPeers;
    private final ReplayedMembers replayedMembers;
    private final ReadersService readers;
    private final SeatMapReader mapReader;
    private final ViewReader catalogReader;
    private final SalesMetrics salesMetrics;
    private final Overview overview;
    private final BusyEvents busyEvents = new BusyEvents();
    private final ScheduledExecutorService sampler = new SupervisedScheduler("overview-sampler");
    /** The ports open before {@link #startSampling}, and until then the replica may be in any state. */
    private volatile Supplier<@Nullable LogStatus> getStatus = () -> null;

    /** The state before the warm-up's gate, which also reports STARTING. */
    private volatile Supplier<@Nullable LogStatus> getUngatedStatus = () -> null;

    private volatile LongSupplier readClusterMicros = () -> System.currentTimeMillis() * 1000;

    private volatile LongSupplier readPresentMicros = readClusterMicros;

    private volatile LongSupplier getFirstVersionEndMicros = () -> Long.MAX_VALUE;

    /** The epoch for which the feed is connected. Only the sampler uses it. */
    private long epochNumber;

    /** Those to which the feed is connected before that. Only the sampler uses it. */
    private ReplayedMembers.@Nullable Voters replayPeers;

    ReadSide(ClusterConfig config, String name, Path dataDirectory, Inventory inventory) {
        memberId = config.getMemberId(name);
        progress = new ExecutionProgress(ClusterConfig.MAX_REPLICA_COUNT);
        feed = FeedServices.createFeed(config, dataDirectory);
        var feedHost = new ReplicaFeedHost(
                () -> getStatus.get(),
                progress::getWatermarkMicros,
                () -> readClusterMicros.getAsLong(),
                () -> readPresentMicros.getAsLong(),
                () -> getFirstVersionEndMicros.getAsLong());
        feedServices = new FeedServices(config, feed, feedHost, inventory.getSeats()::getSeatCount);
        readers = new ReadersService(feed, feedHost);
        feedPeers = new FeedPeers(config, feed);
        replayedMembers = new ReplayedMembers(config);
        var cursors = new CursorCodec(config.clusterId());
        mapReader = new SeatMapReader(
                inventory.getSeats(),
                progress::getWatermarkMicros,
                () -> readPresentMicros.getAsLong(),
                cursors,
                () -> getUngatedStatus.get());
        catalogReader = new ViewReader(
                inventory.getCatalog(),
                new ReplicaStateClock(
                        () -> getUngatedStatus.get(),
                        progress::getWatermarkMicros,
                        () -> readPresentMicros.getAsLong()));
        salesMetrics = new SalesMetrics(memberId, System.currentTimeMillis() * 1000);
        overview = new Overview(name, config.getReplicasById(), inventory.getSeats()::getSeatCount);
        var _ = sampler.scheduleWithFixedDelay(
                this::connectPeersAfterWriteFailure,
                Overview.SAMPLE_INTERVAL_MILLIS,
                Overview.SAMPLE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** A log that is executed before the start needs the peers' feeds instead of a failed disk. */
    private void connectPeersAfterWriteFailure() {
        ReplayedMembers.Voters voters = replayedMembers.getVoters();
        if (epochNumber == 0
                && feed.getWriteFailure() != null
                && voters.replicas().size() > 1
                && !voters.equals(replayPeers)) {
            replayPeers = voters;
            connectPeers(voters.replicas(), voters.maxFailures());
        }
    }

    private void connectPeers(SortedMap<Integer, ReplicaConfig> replicas, int maxFailures) {
        feedPeers.connectPeers(
                List.copyOf(Maps.filterKeys(replicas, id -> id != memberId).values()), maxFailures);
    }

    ExecutionListener getListener() {
        return ExecutionListener.combineListeners(
                ExecutionListener.combineListeners(progress, feed),
                ExecutionListener.combineListeners(
                        replayedMembers, ExecutionListener.combineListeners(salesMetrics, busyEvents)));
    }

    /** Returns the log through which the front end must submit. */
    CommandLog guardLog(CommandLog log) {
        return new FeedGate(log, feed);
    }

    List<GrpcService> listServices() {
        List<GrpcService> services = new ArrayList<>(feedServices.listServices());
        services.add(new SeatMapService(mapReader).createService());
        services.add(new ViewService(catalogReader).createService());
        services.add(readers.createService());
        return services;
    }

    List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>(PageFiles.listRoutes());
        routes.add(new SeatMapRoute(mapReader).createRoute());
        routes.add(overview.createRoute());
        routes.addAll(feedServices.listRoutes());
        routes.addAll(new ViewRoutes(catalogReader).listRoutes());
        routes.add(readers.createRoute());
        return routes;
    }

    void registerMetrics(MetricsExporter metrics) {
        feedServices.registerMetrics(metrics);
        metrics.addCollector(salesMetrics);
    }

    void startSampling(CommandLog log, Replica replica, MemberDirectory members, FrontEnd frontEnd) {
        readClusterMicros = replica::readClusterMicros;
        readPresentMicros = replica::readPresentMicros;
        getFirstVersionEndMicros = () -> {
            Epoch epoch = replica.getEpoch();
            return epoch.clusterVersion() < Epoch.SECOND_CLUSTER_VERSION ? Long.MAX_VALUE : epoch.startMicros();
        };
        getUngatedStatus = replica::getStatus;
        getStatus = log::getStatus;
        feed.startFeed();
        var _ = sampler.scheduleWithFixedDelay(
                () -> takeSample(log, followEpoch(replica.getEpoch(), members), frontEnd),
                0,
                Overview.SAMPLE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    List<ReaderStatus> listReaders() {
        return readers.listReaders();
    }

    /** Returns the time through which the disk has the whole feed, or 0. Does not block. */
    long getCompleteFeedMicros() {
        return feed.getCompleteThroughMicros();
    }

    /** See {@link ChangeFeed#prepareRemoval}. */
    void prepareRemoval() {
        feed.prepareRemoval();
    }

    /** Returns the number of members. */
    private int followEpoch(Epoch epoch, MemberDirectory members) {
        if (epoch.number() != epochNumber && epoch.hasReplica(memberId)) {
            epochNumber = epoch.number();
            SortedMap<Integer, ReplicaConfig> replicas = members.getReplicas(epoch);
            overview.setEpoch(epochNumber, epoch.clusterVersion(), replicas);
            // A learner can leave at any time, so its feed counts as no copy.
            connectPeers(Maps.filterKeys(replicas, epoch::hasMember), epoch.maxFailures());
        }
        return epoch.members().size();
    }

    private void takeSample(CommandLog log, int replicaCount, FrontEnd frontEnd) {
        LogStatus status = log.getStatus();
        if (status.hasDiverged()) {
            feed.markDiverged();
        }
        feed.setDisputed(status.hasDisputedResults());
        var reading = new Overview.Reading(
                System.currentTimeMillis(),
                System.nanoTime(),
                status,
                IntStream.range(0, replicaCount)
                        .mapToObj(progress::getCommandCount)
                        .toList(),
                frontEnd.collectExecutedLatencies(),
                busyEvents.endInterval());
        overview.addReading(reading);
    }

    /** Must precede the stop of the replica, whose executor may be waiting for the feed. */
    void prepareStop() {
        feed.prepareStop();
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        feedServices.close();
        readers.close();
        feedPeers.close();
        feed.close();
        mapReader.close();
    }
}
