package io.seatlog.cli;

import static io.seatlog.cli.Programs.requireInstalled;
import static io.seatlog.cli.Programs.requirePrograms;
import static io.seatlog.cli.Programs.runScript;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static io.seatlog.client.RequestIds.createRequestId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.cluster.PortLayout;
import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the same cases with the Java, Node.js and Python clients at once, on one real cluster. */
@Timeout(400)
@Tag("slow")
class ClientConformanceTest {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(90);

    private record Library(String name, ClientDriver driver, List<String> changedSeats) {}

    private interface Step {
        void runStep(Library library, int seat) throws Exception;
    }

    @TempDir
    static Path nodeDirectory;

    private final Closer closer = Closer.create();
    private final List<Library> libraries = new ArrayList<>();
    private int nextSeat;

    @TempDir
    Path directory;

    /** Another test can build into the client's own directory meanwhile. */
    @BeforeAll
    static void buildNodeClient() throws Exception {
        requirePrograms("node", "npm", "python3");
        Path source = Manual.ROOT.resolve("clients/node");
        requireInstalled(Files.isDirectory(source.resolve("node_modules")), "run 'npm install' in clients/node");
        Files.copy(source.resolve("package.json"), nodeDirectory.resolve("package.json"));
        runScript(
                nodeDirectory, Map.of(), "npm run --prefix '" + source + "' build -- --outDir '" + nodeDirectory + "'");
    }

    @AfterEach
    void closeResources() throws IOException {
        closer.close();
    }

    @Test
    void reportOutcomesAndFailOver() throws Exception {
        LocalCluster cluster = LocalCluster.open(
                directory.resolve("data"),
                LocalClusterOptions.DEFAULTS
                        .withReplicaCount(3)
                        .withWan(LocalClusterOptions.NO_WAN)
                        .withSetting(Setting.SEAT_COUNT, 1000)
                        .withSetting(Setting.WARMUP_MS, 0));
        closer.register(cluster::close);
        List<String> names = cluster.getConfig().getReplicaNames();
        connectLibraries(cluster.getConfig().replicas());
        checkCommandsReadsAndFeed();
        runEverywhere((library, seat) -> {
            ClientDriver driver = library.driver();
            assertThat(driver.holdSeat(seat, 0, createRequestId())).isEqualTo("invalid");
            UUID requestId = createRequestId();
            assertThat(holdUntilExecuted(library, seat, 1, requestId)).isEqualTo("executed OK");
            assertThat(holdUntilExecuted(library, seat, 1, requestId)).isEqualTo("executed OK");
            assertThat(holdUntilExecuted(library, seat, 2, createRequestId())).isEqualTo("executed SEAT_UNAVAILABLE");
            assertThat(waitUntil(
                            library, () -> driver.holdSeat(seat, 2, requestId), answer -> answer.contains("CONFLICT")))
                    .isEqualTo("unknown REQUEST_ID_CONFLICT");
        });

        // Clients still reach the replica that is cut off.
        cluster.applyFault(Fault.of(Fault.Action.PARTITION, names.get(0)));
        assertThat(cluster.awaitFaultsDelivered(STEP_TIMEOUT)).isTrue();
        checkCommandsReadsAndFeed();
        cluster.applyFault(Fault.of(Fault.Action.HEAL, names.get(0)));
        cluster.awaitReady(names);

        cluster.applyFault(Fault.of(Fault.Action.PAUSE, names.get(1)));
        checkCommandsReadsAndFeed();

        cluster.applyFault(Fault.of(Fault.Action.KILL, names.toArray(String[]::new)));
        // A command on a connection that has not been seen to close yet is unknown.
        runEverywhere((library, seat) -> assertThat(waitUntil(
                        library,
                        () -> library.driver().holdSeat(seat, 1, createRequestId()),
                        answer -> !answer.startsWith("unknown")))
                .isEqualTo("refused NO_QUORUM"));
        runEverywhere(
                (library, seat) -> assertThat(library.driver().readState(seat)).isEqualTo("unavailable"));
    }

    /** The clients are idle during the change, so only removed members can tell them of it. */
    @Test
    void followTheReplacementOfAllTheirEndpoints() throws Exception {
        var deployment = TestDeployment.createPlaintext(directory);
        closer.register(deployment::close);
        deployment.initializeReplicas();
        deployment.startReplicas();
        List<ReplicaConfig> free = PortLayout.assignFreePorts(List.of("dead", "osaka", "lima"));
        connectLibraries(List.of(
                free.getFirst(), deployment.config.getReplica("sydney"), deployment.config.getReplica("tokyo")));
        checkCommandsReadsAndFeed();

        replaceMember(deployment, "sydney", free.get(1));
        replaceMember(deployment, "tokyo", free.get(2));
        checkCommandsReadsAndFeed();

        TestDeployment.NAMES.forEach(deployment::stopReplica);
        checkCommandsReadsAndFeed();
    }

    /** A client takes an endpoint for a proxy unless the member there has its address. */
    @Test
    void membersKeepTheirHostWhateverTheyListenOn() throws Exception {
        var program = new ReplicaProgram(
                ReplicaProgram.SEATLOG.mainClass(), List.of("init"), List.of("server", "--listen", "localhost"));
        try (var cluster = LocalCluster.open(
                directory.resolve("data"),
                LocalClusterOptions.DEFAULTS
                        .withReplicaCount(1)
                        .withSetting(Setting.SEAT_COUNT, 1000)
                        .withSetting(Setting.WARMUP_MS, 0)
                        .withProgram(program))) {
            int port = cluster.getConfig().replicas().getFirst().httpPort();
            try (var members = URI.create("http://127.0.0.1:" + port + "/v1/members")
                    .toURL()
                    .openStream()) {
                assertThat(members)
                        .asString(UTF_8)
                        .contains("\"host\":\"127.0.0.1\"")
                        .doesNotContain("localhost");
            }
        }
    }

    private void replaceMember(TestDeployment deployment, String name, ReplicaConfig successor) throws Exception {
        requireSuccess(runCommand(
                deployment,
                "member",
                "add",
                successor.name() + "=127.0.0.1",
                "--replace",
                name,
                "--base-port",
                successor.httpPort()));
        ClusterConfig config = ConfigFile.loadConfig(deployment.configFile);
        SeatServer server = SeatServer.start(config, successor.name(), directory.resolve(successor.name()));
        closer.register(server::close);
        while (!runCommand(deployment, "member", "list")
                .output()
                .matches("(?s).*%s +\\S+ +SERVING +\\d +voter +complete.*".formatted(successor.name()))) {
            Thread.sleep(100);
        }
    }

    private static CliResult runCommand(TestDeployment deployment, Object... arguments) {
        return CliResult.runCommand(
                ObjectArrays.concat(arguments, new Object[] {"--config", deployment.configFile}, Object.class));
    }

    private void connectLibraries(List<ReplicaConfig> endpoints) throws IOException {
        addLibrary("Java", new ClientDriver.JavaDriver(endpoints));
        addLibrary(
                "Node.js", new ClientDriver.ProcessDriver("node", nodeDirectory.resolve("test/driver.js"), endpoints));
        addLibrary(
                "Python",
                new ClientDriver.ProcessDriver(
                        "python3", Manual.ROOT.resolve("clients/python/tests/driver.py"), endpoints));
    }

    private void addLibrary(String name, ClientDriver driver) {
        libraries.add(new Library(name, closer.register(driver), new ArrayList<>()));
    }

    /** Each library holds and reads a seat, and then receives the changes of all libraries once. */
    private void checkCommandsReadsAndFeed() throws Exception {
        List<String> expectedSeats = IntStream.range(nextSeat, nextSeat + libraries.size())
                .mapToObj(String::valueOf)
                .toList();
        runEverywhere((library, seat) -> {
            assertThat(holdUntilExecuted(library, seat, 1, createRequestId())).isEqualTo("executed OK");
            assertThat(waitUntil(
                            library, () -> library.driver().readState(seat), state -> !state.equals("unavailable")))
                    .isEqualTo("HELD");
            waitUntil(library, library.driver()::pollSeats, seats -> {
                if (!seats.equals("unavailable")) {
                    library.changedSeats()
                            .addAll(Splitter.on(' ').omitEmptyStrings().splitToList(seats));
                }
                return library.changedSeats().containsAll(expectedSeats);
            });
            assertThat(library.changedSeats()).as(library.name()).doesNotHaveDuplicates();
        });
    }

    private static String holdUntilExecuted(Library library, int seat, long owner, UUID requestId) throws Exception {
        return waitUntil(
                library,
                () -> library.driver().holdSeat(seat, owner, requestId),
                answer -> answer.startsWith("executed"));
    }

    private static String waitUntil(Library library, Callable<String> call, Predicate<String> isFinal)
            throws Exception {
        long startNanos = System.nanoTime();
        while (true) {
            String answer = call.call();
            if (isFinal.test(answer)) {
                return answer;
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("%s last answered \"%s\"", library.name(), answer)
                    .isLessThan(STEP_TIMEOUT);
            Thread.sleep(50);
        }
    }

    /** Each library gets a new seat. */
    private void runEverywhere(Step step) throws Exception {
        try (var executor = Executors.newCachedThreadPool()) {
            List<Future<?>> runs = new ArrayList<>();
            for (Library library : libraries) {
                int seat = nextSeat++;
                runs.add(executor.submit(() -> {
                    step.runStep(library, seat);
                    return null;
                }));
            }
            for (Future<?> run : runs) {
                run.get();
            }
        }
    }
}
