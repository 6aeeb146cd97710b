package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.api.Operation;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.internal.ReplicaSet;
import io.seatlog.client.internal.SeatClientCore;
import io.seatlog.client.internal.TaskScheduler;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The client library in one region, with its default options, in virtual time. */
final class SimulatedClient {
    private record VirtualScheduler(Scheduler scheduler) implements TaskScheduler {
        @Override
        public long getTimeNanos() {
            return TimeUnit.MICROSECONDS.toNanos(scheduler.getTime());
        }

        @Override
        public void executeTask(Runnable task) {
            scheduler.schedule(0, task);
        }

        @Override
        public void scheduleTask(long delayNanos, Runnable task) {
            scheduler.schedule(Math.ceilDiv(delayNanos, 1_000), task);
        }
    }

    private static final long FLUSH_DELAY_MICROS = MILLISECOND;

    private final Scheduler scheduler;
    private final SeatClientCore core;
    private boolean isFlushScheduled;

    SimulatedClient(
            Context context, int region, List<SimulatedServer> servers, Isolation isolation, ResultHandler handler) {
        scheduler = context.scheduler();
        List<Integer> replicas = Regions.listNearestFirst(region);
        // The endpoints only name the replicas in log messages.
        List<Endpoint> endpoints = replicas.stream()
                .map(replica -> new Endpoint(Regions.NAMES.get(replica), 1))
                .toList();
        List<SimulatedChannel> channels = replicas.stream()
                .map(replica -> new SimulatedChannel(
                        scheduler,
                        servers.get(replica),
                        () -> Regions.getOneWayMicros(region, replica)
                                + isolation.computeWaitMicros(region, replica, scheduler.getTime())))
                .toList();
        core = new SeatClientCore(
                new ClientOptions(endpoints),
                ReplicaSet.Order.LISTED,
                new VirtualScheduler(scheduler),
                new SplittableRandom(context.random().drawLong()),
                channels,
                handler);
    }

    void submitCommand(long tag, SaleWorkload.Command command) {
        Request request = command.request();
        core.submitCommand(
                tag,
                request.id.getMostSignificantBits(),
                request.id.getLeastSignificantBits(),
                Operation.valueOf(command.operation().name()),
                Arrays.stream(request.seats).mapToInt(Math::toIntExact).toArray(),
                request.seats.length,
                command.owner(),
                command.ttlMillis());
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            scheduler.schedule(FLUSH_DELAY_MICROS, () -> {
                isFlushScheduled = false;
                core.flushCommands();
            });
        }
    }
}
