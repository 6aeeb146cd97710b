package io.seatlog.reader;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.config.ClusterConfig;
import io.seatlog.server.FrontEnd;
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
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A process that serves stale reads from its own copy of the state, and forwards everything else. It never votes. */
public final class ReadReplica implements AutoCloseable {
    private final Closer resources;
    private final FrontEnd frontEnd;
    private final FutureTask<Void> following;

    private ReadReplica(Closer resources, FrontEnd frontEnd, FeedFollower follower) {
        this.resources = resources;
        this.frontEnd = frontEnd;
        following = new FutureTask<>(() -> {
            try {
                follower.followVoters();
            } catch (InterruptedException _) {
                // Closed.
            }
            return null;
        });
        Thread thread = Thread.ofPlatform().daemon().name("feed-follower").start(following);
        resources.register(() -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        });
    }

    /**
     * Returns once the reader listens. It serves stale reads later, when it has loaded the state.
     *
     * @throws IOException if an address, the data directory or a credential file is unavailable
     */
    public static ReadReplica start(ClusterConfig config, ReaderOptions options, CredentialSource credentials)
            throws IOException {
        config.requireSecurityBeyondLoopback();
        Closer resources = Closer.create();
        try {
            var backups = new BackupCache(options.dataDirectory());
            resources.register(backups::close);
            var inventory = new Inventory(config.getSeatCount(), config.getCatalogSeats());
            var clock = new ReaderClock(
                    options.defaultMaxStaleness().toMillis(), System::currentTimeMillis, System::nanoTime);
            var maps = new SeatMapReader(
                    inventory.getSeats(), clock::getStateMicros, clock, new CursorCodec(config.clusterId()));
            resources.register(maps::close);
            var log = new ForwardingLog(config.replicas(), credentials, clock);
            resources.register(log::close);
            FrontEnd frontEnd =
                    startFrontEnd(config, options, log, new ViewReader(inventory.getCatalog(), clock), maps);
            resources.register(() -> {
                log.close();
                frontEnd.close();
            });
            var follower = new FeedFollower(
                    config, inventory, clock, new VoterSelector(config.replicas(), credentials), backups);
            follower.registerMetrics(frontEnd.getMetrics());
            return new ReadReplica(resources, frontEnd, follower);
        } catch (IOException | RuntimeException exception) {
            resources.close();
            throw exception;
        }
    }

    private static FrontEnd startFrontEnd(
            ClusterConfig config, ReaderOptions options, ForwardingLog log, ViewReader views, SeatMapReader maps)
            throws IOException {
        var voterOnlyApis = new VoterOnlyApis(config.replicas());
        List<GrpcService> services = new ArrayList<>(voterOnlyApis.listServices());
        services.add(new ViewService(views).createService());
        services.add(new SeatMapService(maps).createService());
        List<Route> routes = new ArrayList<>(new ViewRoutes(views).listRoutes());
        routes.add(new SeatMapRoute(maps).createRoute());
        routes.addAll(voterOnlyApis.listRoutes());
        ClientSecurity security = config.security().isPresent()
                ? new ClientSecurity(config.security().get(), options.name())
                : null;
        return FrontEnd.start(
                log,
                new FrontEndOptions(
                        options.name(),
                        config.getReplicaNames(),
                        config.getSeatCount(),
                        options.grpcAddress(),
                        options.httpAddress(),
                        services,
                        security,
                        config.clusterId()),
                routes);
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
