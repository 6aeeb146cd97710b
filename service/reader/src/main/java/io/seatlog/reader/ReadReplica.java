package io.seatlog.reader;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.api.readers.ReaderStatus;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.config.ClusterConfig;
import io.seatlog.server.FrontEnd;
import io.seatlog.server.Release;
import io.seatlog.server.catalog.ThreadLaneRunner;
import io.seatlog.server.catalog.ViewReader;
import io.seatlog.server.catalog.ViewRoutes;
import io.seatlog.server.catalog.ViewService;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.feed.CursorCodec;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.http.Route;
import io.seatlog.server.map.SeatMapReader;
import io.seatlog.server.map.SeatMapRoute;
import io.seatlog.server.map.SeatMapService;
import io.seatlog.server.memory.HeapShares;
import io.seatlog.server.memory.MemoryAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A process that serves stale reads from its own copy of the state, and forwards everything else. It never votes. */
public final class ReadReplica implements AutoCloseable {
    /** With more cores, the follower has one without an event loop. */
    private static final int MAX_CORES_WITHOUT_SPARE = 4;

    private static final int MAX_EVENT_LOOP_COUNT = 16;

    private final Closer resources;
    private final FrontEnd frontEnd;
    private final FeedFollower follower;
    private final FutureTask<@Nullable Void> following;

    private ReadReplica(Closer resources, FrontEnd frontEnd, FeedFollower follower) {
        this.resources = resources;
        this.frontEnd = frontEnd;
        this.follower = follower;
        following = new FutureTask<>(this::followUntilClosed, null);
        Thread thread = Thread.ofPlatform().daemon().name("feed-follower").start(following);
        resources.register(() -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        });
    }

    private void followUntilClosed() {
        try {
            follower.followVoters();
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    /**
     * Returns once the reader listens. It serves stale reads later, when it has loaded the state.
     *
     * @throws IOException if an address, the data directory or a credential file is unavailable, or the heap is too small
     */
    public static ReadReplica start(ClusterConfig config, ReaderOptions options, CredentialSource credentials)
            throws IOException {
        return start(config, options, credentials, Runtime.getRuntime().maxMemory());
    }

    static ReadReplica start(ClusterConfig config, ReaderOptions options, CredentialSource credentials, long heapBytes)
            throws IOException {
        config.requireSecurityBeyondLoopback();
        Closer resources = Closer.create();
        try {
            var backups = new BackupCache(options.dataDirectory());
            resources.register(backups::close);
            var inventory = new Inventory(config.getSeatCount(), config.getCatalogSeats());
            inventory.getCatalog().setLaneRunner(new ThreadLaneRunner());
            var clock = new ReaderClock(
                    options.defaultMaxStaleness().toMillis(), System::currentTimeMillis, System::nanoTime);
            var maps = new SeatMapReader(
                    inventory.getSeats(), clock::getStateMicros, clock, new CursorCodec(config.clusterId()));
            resources.register(maps::close);
            // The copies of an earlier cluster stay, since they may be the last of its history.
            Path directory = Files.createDirectories(
                    options.dataDirectory().resolve(config.clusterId().toString()));
            var voters = new VoterDirectory(config, directory.resolve("members"));
            ReaderFeed feed =
                    options.servesFeed() ? new ReaderFeed(config, directory, clock, voters, credentials) : null;
            if (feed != null) {
                resources.register(feed::close);
                voters.addListener(feed::setVoters);
            }
            long feedBytes = feed == null ? 0 : feed.getMaxRetainedBytes();
            var memory =
                    new MemoryAccount(inventory, () -> HeapShares.computeReaderShares(inventory, heapBytes, feedBytes));
            resources.register(memory::close);
            memory.checkCapacity(config.getCatalogSeats());
            var log = new ForwardingLog(voters.getVoters(), credentials, clock);
            resources.register(log::close);
            voters.addListener(log::setVoters);
            var views = new ViewReader(inventory.getCatalog(), clock);
            var voterOnlyApis = new VoterOnlyApis(voters::getVoters, feed != null);
            List<GrpcService> services = new ArrayList<>(voterOnlyApis.listServices());
            services.add(new ViewService(views).createService());
            services.add(new SeatMapService(maps).createService());
            List<Route> routes = new ArrayList<>(new ViewRoutes(views).listRoutes());
            routes.add(new SeatMapRoute(maps).createRoute());
            routes.addAll(voterOnlyApis.listRoutes());
            if (feed != null) {
                services.addAll(feed.getServices().listServices());
                routes.addAll(feed.getServices().listRoutes());
            }
            FrontEnd frontEnd =
                    startFrontEnd(log, createFrontEndOptions(config, options, services, voters::getSeatCount), routes);
            resources.register(() -> {
                log.close();
                if (feed != null) {
                    feed.getServices().close();
                }
                frontEnd.close();
            });
            if (feed != null) {
                feed.getServices().registerMetrics(frontEnd.getMetrics());
            }
            var verifier = new ChangeVerifier(
                    voters::getVoters,
                    feed == null ? _ -> {} : feed::addConfirmedBlock,
                    clock::setDisputed,
                    System::nanoTime);
            String address = HostAndPort.fromParts(options.httpAddress().getHostString(), frontEnd.getHttpPort())
                    .toString();
            var poller = new VoterPoller(
                    voters,
                    clock,
                    verifier,
                    credentials,
                    () -> describeReader(options.name(), address, clock),
                    log::reloadCredentials);
            resources.register(poller::close);
            voters.addListener(poller::setVoters);
            var follower = new FeedFollower(
                    config,
                    inventory,
                    voters,
                    clock,
                    poller,
                    credentials,
                    options.upstreamReader(),
                    verifier,
                    backups,
                    memory);
            follower.registerMetrics(frontEnd.getMetrics());
            return new ReadReplica(resources, frontEnd, follower);
        } catch (IOException | RuntimeException exception) {
            resources.close();
            throw exception;
        }
    }

    private static FrontEnd startFrontEnd(ForwardingLog log, FrontEndOptions options, List<Route> routes)
            throws IOException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int loopCount = coreCount > MAX_CORES_WITHOUT_SPARE ? Math.min(coreCount - 1, MAX_EVENT_LOOP_COUNT) : coreCount;
        return FrontEnd.start(log, options, routes, loopCount);
    }

    private static FrontEndOptions createFrontEndOptions(
            ClusterConfig config, ReaderOptions options, List<GrpcService> services, IntSupplier getSeatCount)
            throws IOException {
        return new FrontEndOptions(
                options.name(),
                config.getReplicaNames(),
                getSeatCount,
                options.grpcAddress(),
                options.httpAddress(),
                services,
                config.security().isPresent()
                        ? new ClientSecurity(config.security().get(), options.name())
                        : null,
                config.clusterId());
    }

    private static ReaderStatus describeReader(String name, String address, ReaderClock clock) {
        LogStatus status = clock.getStatus();
        ReaderStatus.Builder reader = ReaderStatus.newBuilder()
                .setName(name)
                .setAddress(address)
                .setMaxClusterVersion(Release.getMaxClusterVersion())
                .setState(status.state().name())
                .setSource(clock.getSourceName());
        Long lagMicros = status.metrics().get(Metric.EXECUTION_LAG_MICROS);
        return (lagMicros == null ? reader : reader.setStalenessMs(lagMicros / 1000)).build();
    }

    /** Returns the size of the backup in a reader's directory, which grows during its first download. */
    public static long countBackupBytes(Path dataDirectory) {
        return BackupCache.countBytes(dataDirectory);
    }

    public int getGrpcPort() {
        return frontEnd.getGrpcPort();
    }

    public int getHttpPort() {
        return frontEnd.getHttpPort();
    }

    /** @throws ExecutionException if the reader has stopped following for an error that it cannot retry */
    public void awaitTermination() throws InterruptedException, ExecutionException {
        following.get();
    }

    @Override
    public synchronized void close() throws IOException {
        resources.close();
    }
}
