package io.seatlog.cli;

import static io.seatlog.cli.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.Change;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A consumer is away while real replicas restart, lose power and lose disks under load. */
@Timeout(300)
@Tag("slow")
class FeedDurabilityTest {
    private static final int SEAT_COUNT = 50;
    private static final Comparator<SeatResult> BY_REQUEST_ID = Comparator.comparing(SeatResult::requestId);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private volatile boolean isLoadStopped;

    @Test
    void absentConsumerGetsEverySuccessfulChangeOnceAndInOrder() throws Exception {
        var options = LocalClusterOptions.DEFAULTS
                .withWan(LocalClusterOptions.NO_WAN)
                .withSetting(Setting.SEAT_COUNT, SEAT_COUNT + 1)
                .withSetting(Setting.RETRY_WINDOW_MS, 600_000)
                .withSetting(Setting.WARMUP_MS, 0);
        try (var cluster = LocalCluster.open(directory, options);
                var client = new SeatClient(
                        createOptions(cluster, cluster.getConfig().getReplicaNames())
                                .withRequestTimeout(Duration.ofSeconds(200))
                                .withMaxAttempts(100))) {
            List<String> names = cluster.getConfig().getReplicaNames();
            String cursor = client.getSeatMap(0).join().getCursor();
            var load = new FutureTask<>(() -> runLoad(client));
            Thread.ofPlatform().daemon().start(load);

            // Afterwards no log has the first commands.
            for (String name : names) {
                while (readMetric(cluster, name, "snapshots_saved_total") == 0) {
                    Thread.sleep(100);
                }
            }
            cluster.applyFault(Fault.of(Fault.Action.ROLLING_RESTART));
            restartAfterFault(cluster, Fault.Action.POWER_LOSS, names);
            List<String> wipedNames = names.subList(0, 2);
            restartAfterFault(cluster, Fault.Action.WIPE, wipedNames);
            isLoadStopped = true;
            List<SeatResult> results = load.get();
            assertThat(results).allMatch(SeatResult.Executed.class::isInstance);
            results.add(client.hold(1, Duration.ofHours(1), SEAT_COUNT).join());

            for (String name : List.of(names.get(0), names.get(1), names.get(4))) {
                List<Change> changes = readChanges(createOptions(cluster, List.of(name)), cursor, results.getLast());
                assertThat(changes.stream().<SeatResult>map(Change::result).sorted(BY_REQUEST_ID))
                        .as(name)
                        .isEqualTo(results.stream()
                                .filter(result -> ((SeatResult.Executed) result).isSuccessful())
                                .sorted(BY_REQUEST_ID)
                                .toList());
                assertSeatsAlternate(changes);
            }
            for (String name : wipedNames) {
                assertThat(readMetric(cluster, name, "snapshots_installed_total"))
                        .isPositive();
            }
        }
    }

    private static ClientOptions createOptions(LocalCluster cluster, List<String> names) {
        return new ClientOptions(names.stream()
                .map(cluster.getConfig()::getReplica)
                .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                .toList());
    }

    private static long readMetric(LocalCluster cluster, String name, String metric) {
        return cluster.fetchStatus(name)
                .map(status -> status.getMetricsOrDefault(metric, 0))
                .orElse(0L);
    }

    private static void restartAfterFault(LocalCluster cluster, Fault.Action action, List<String> names)
            throws Exception {
        cluster.applyFault(new Fault(0, action, names, 0));
        cluster.applyFault(new Fault(0, Fault.Action.RESTART, names, 0));
        cluster.awaitReady(names);
    }

    private List<SeatResult> runLoad(SeatClient client) throws InterruptedException {
        var random = new Random(1);
        List<SeatResult> results = new ArrayList<>();
        while (!isLoadStopped) {
            List<CompletableFuture<SeatResult>> round = new ArrayList<>();
            while (round.size() < 20) {
                int seat = random.nextInt(SEAT_COUNT - 1);
                long owner = 1L + random.nextInt(2);
                round.add(client.submit(
                        random.nextInt(3) == 0
                                ? SeatCommand.hold(owner, Duration.ofHours(1), seat, seat + 1)
                                : SeatCommand.release(owner, seat + random.nextInt(2))));
            }
            round.forEach(result -> results.add(result.join()));
            Thread.sleep(50);
        }
        return results;
    }

    /** Reads somewhat beyond {@code lastResult}, since commands on other seats can follow it. */
    private static List<Change> readChanges(ClientOptions options, String cursor, SeatResult lastResult)
            throws Exception {
        List<Change> changes = new ArrayList<>();
        try (var feed =
                new FeedSubscription(options, FeedQuery.startAfter(cursor).withoutFailedCommands())) {
            int remainingPollCount = 5;
            while (remainingPollCount > 0) {
                changes.addAll(feed.pollChanges(TIMEOUT).orElseThrow().listChanges());
                remainingPollCount -=
                        changes.stream().anyMatch(change -> change.result().equals(lastResult)) ? 1 : 0;
            }
        }
        return changes;
    }

    private static void assertSeatsAlternate(List<Change> changes) {
        Map<Integer, Long> ownersBySeat = new HashMap<>();
        for (Change change : changes) {
            SeatCommand command = change.command();
            boolean isHold = !command.ttl().isZero();
            for (int seat : command.seats()) {
                assertThat(ownersBySeat.getOrDefault(seat, 0L))
                        .as("%s", change)
                        .isEqualTo(isHold ? 0 : command.owner());
                ownersBySeat.put(seat, isHold ? command.owner() : 0);
            }
        }
    }
}
