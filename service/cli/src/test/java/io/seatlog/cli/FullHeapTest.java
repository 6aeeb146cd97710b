package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.client.CatalogClient;
import io.seatlog.client.CatalogOutcome;
import io.seatlog.client.CatalogOutcome.Executed;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.RequestIds;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.Fault.Action;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.model.ExtremeCommands;
import io.seatlog.model.ExtremeCommands.Shape;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Fills the small heaps of three processes with bursts of extreme commands. {@code -Dseed} selects other ones. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class FullHeapTest {
    private static final int BURST_SIZE = 500;

    private final ExtremeCommands commands = new ExtremeCommands(Long.getLong("seed", 1));
    private LocalCluster cluster;
    private List<String> names;
    private CatalogClient client;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.open(
                directory,
                LocalClusterOptions.DEFAULTS
                        .withReplicaCount(3)
                        .withSetting(Setting.SEAT_COUNT, 100)
                        .withSetting(Setting.WARMUP_MS, 0)
                        .withSetting(Setting.FEED_RETENTION_MIB, 16)
                        .withJvmOptions(List.of("-Xmx400m")));
        names = cluster.getConfig().getReplicaNames();
        client = new CatalogClient(new ClientOptions(cluster.getConfig().replicas().stream()
                        .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                        .toList())
                .withMaxAttempts(3));
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void fullCatalogSurvivesRestartsAndTransfersSellsItsHoldsAndShrinksByArchiving() throws Exception {
        requireSuccess(commands.createEvents());
        while (!isCatalogFull()) {
            submitBurst(commands.drawShape());
        }
        for (Shape shape : Shape.values()) {
            submitBurst(shape);
        }
        restartReplicas(Action.KILL, names);
        endHolds(2);
        restartReplicas(Action.WIPE, names.subList(0, 1));
        while (!isCatalogFull()) {
            submitBurst(commands.drawShape());
        }
        endHolds(1);

        executeCommands(commands.archiveEvents());
        requireSuccess(List.of(
                new CreateEvent(Long.MAX_VALUE, Collections.nCopies(10, Section.createSeated(1_000_000, 100)))));
        restartReplicas(Action.KILL, names);
        requireSuccess(List.of(new Hold(Long.MAX_VALUE, 1, 1, List.of(Item.ofCount(Long.MAX_VALUE, 0, 1)))));
        assertThat(names).allMatch(cluster::isRunning);
    }

    @Test
    void retryOverHttpGetsItsResultFromAFullCatalog() throws Exception {
        // The event is larger than the margin within which retries are proposed.
        String body = """
                {"requestId": "%s", "eventId": 3, "state": "OPEN", "sections": [%s]}""".formatted(RequestIds.createRequestId(), String.join(",", Collections.nCopies(9, """
                                {"kind": "SEATED", "capacity": 1000000, "rowLength": 100}""")));
        String firstResponse = postEvent(body);
        assertThat(firstResponse).contains("\"OK\"");
        fillChannels();

        assertThat(postEvent(body)).isEqualTo(firstResponse);
        assertThat(postEvent(body.replaceFirst(
                        "[-0-9a-f]{36}", RequestIds.createRequestId().toString())))
                .contains("OVERLOADED");
    }

    @Test
    void capacityRefusesOnlyAChangeThatLeavesTheCatalogLessRoom() throws Exception {
        requireSuccess(List.of(new CreateEvent(2, Collections.nCopies(5, Section.createSeated(1_000_000, 100)))));
        for (int channel = 0; !isCatalogFull(); ) {
            var block = new CatalogCommand.Block(2, 0, "c" + channel, List.of(Item.ofSeats(2, 0, channel, 1)));
            channel += client.submit(RequestMapper.toRequest(block)).join() instanceof Executed ? 1 : 0;
        }

        CliResult result = CliResult.runCommand("capacity", "seat_count=300000", "--config", cluster.getConfigFile());
        assertThat(result.errors()).contains("for the state beyond its reserve", "raise -Xmx");
        TestDeployment.requireSuccess(
                CliResult.runCommand("capacity", "catalog_seats=12500000", "--config", cluster.getConfigFile()));
        requireSuccess(List.of(new CreateEvent(3, Collections.nCopies(5, Section.createSeated(1_000_000, 100)))));
    }

    private void fillChannels() {
        // The first notice can be for a replica that lacks the event, and so assumes the largest channel.
        int fullCount = 0;
        for (long eventId = 100; fullCount < 4; eventId++) {
            fullCount += isCatalogFull() ? 1 : 0;
            List<CatalogCommand> burst = new ArrayList<>();
            burst.add(new CreateEvent(eventId, Collections.nCopies(4_096, Section.createGeneral(1))));
            for (int channel = 0; channel < 63; channel++) {
                burst.add(new CatalogCommand.Block(
                        eventId, 0, "c" + channel, List.of(Item.ofCount(eventId, channel, 1))));
            }
            List<CatalogRequest> requests =
                    burst.stream().map(RequestMapper::toRequest).toList();
            submitRequests(requests.subList(0, 1));
            submitRequests(requests.subList(1, requests.size()));
        }
    }

    private String postEvent(String body) throws Exception {
        int port = cluster.getConfig().replicas().getFirst().httpPort();
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/events"));
            return http.send(request.POST(BodyPublishers.ofString(body)).build(), BodyHandlers.ofString())
                    .body();
        }
    }

    private boolean isCatalogFull() {
        assertThat(names).allMatch(cluster::isRunning);
        return names.stream()
                .flatMap(name -> cluster.fetchStatus(name).stream())
                .flatMap(status -> status.getNoticesList().stream())
                .anyMatch(notice -> notice.startsWith("Refuses new carts"));
    }

    private void submitBurst(Shape shape) {
        List<CatalogCommand> burst = Stream.generate(() -> commands.drawGrowingCommand(shape))
                .limit(shape == Shape.EVENTS || shape == Shape.IMPORTS ? BURST_SIZE / 10 : BURST_SIZE)
                .toList();
        List<CatalogOutcome> outcomes =
                submitRequests(burst.stream().map(RequestMapper::toRequest).toList());
        for (int index = 0; index < burst.size(); index++) {
            if (outcomes.get(index) instanceof Executed executed && executed.isSuccessful()) {
                commands.recordSuccess(burst.get(index));
            }
        }
    }

    private List<CatalogOutcome> submitRequests(List<CatalogRequest> requests) {
        return requests.stream().map(client::submit).toList().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private void endHolds(int interval) {
        List<List<CatalogCommand>> sequences = commands.endHolds(interval);
        requireSuccess(sequences.stream().map(List::getFirst).toList());
        requireSuccess(sequences.stream()
                .flatMap(sequence -> sequence.stream().skip(1))
                .toList());
    }

    private void requireSuccess(List<CatalogCommand> allCommands) {
        assertThat(executeCommands(allCommands)).isSubsetOf(Status.OK);
    }

    /** Repeats each command until it has executed: under a new request ID if it was refused, and otherwise under its own. */
    private List<Status> executeCommands(List<CatalogCommand> allCommands) {
        List<Status> statuses = new ArrayList<>();
        for (List<CatalogCommand> burst : Lists.partition(allCommands, BURST_SIZE)) {
            List<CatalogRequest> pending =
                    burst.stream().map(RequestMapper::toRequest).toList();
            while (!pending.isEmpty()) {
                assertThat(names).allMatch(cluster::isRunning);
                List<CatalogRequest> remaining = new ArrayList<>();
                List<CatalogOutcome> outcomes = submitRequests(pending);
                for (int index = 0; index < pending.size(); index++) {
                    switch (outcomes.get(index)) {
                        case Executed executed -> statuses.add(executed.getStatus());
                        case CatalogOutcome.Refused _ -> remaining.add(pending.get(index));
                        case CatalogOutcome.Unknown unknown -> remaining.add(unknown.request());
                    }
                }
                pending = remaining;
            }
        }
        return statuses;
    }

    private void restartReplicas(Action action, List<String> targets) throws Exception {
        cluster.applyFault(new Fault(0, action, targets, 0));
        cluster.applyFault(new Fault(0, Action.RESTART, targets, 0));
        while (!targets.stream()
                .allMatch(name -> cluster.fetchStatus(name)
                        .filter(status -> status.getReady())
                        .isPresent())) {
            assertThat(names).allMatch(cluster::isRunning);
            Thread.sleep(100);
        }
    }
}
